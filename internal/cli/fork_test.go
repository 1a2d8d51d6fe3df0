package cli_test

import (
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"keyferry.example/keyferry/internal/admin/deploy"
)

// front is "front APP NAMED ANONYMOUS": it makes APP a folder whose devices reach the first log through a
// proxy. That sends requests with a token to the cluster NAMED, and the rest to the cluster ANONYMOUS.
func front(ts *testscript.TestScript, _ bool, args []string) {
	open := func(dir string) (replica string, folder *deploy.Folder) {
		folder, err := deploy.Open(ts.MkAbs(dir))
		ts.Check(err)
		ts.Defer(func() { folder.Close() })
		return folder.Layout().Logs[0].Replicas()[0].Public, folder
	}
	named, folder := open(args[1])
	anonymous, _ := open(args[2])
	proxy := httptest.NewTLSServer(&httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: folder.Credentials().Roots()}},
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "https", named
			if r.In.Header.Get("Authorization") == "" {
				r.Out.URL.Host = anonymous
			}
		},
	})
	ts.Defer(proxy.Close)

	config := filepath.Join(ts.MkAbs(args[0]), "config")
	ts.Check(os.CopyFS(config, os.DirFS(filepath.Join(folder.Dir, "config"))))
	manifest, authorities := filepath.Join(config, "cluster.json"), filepath.Join(config, "authorities.pem")
	var fields map[string]json.RawMessage
	ts.Check(json.Unmarshal([]byte(strings.ReplaceAll(ts.ReadFile(manifest), named, proxy.Listener.Addr().String())), &fields))
	delete(fields, "digest") // an edited file passes only as one of a release that wrote neither
	delete(fields, "authorities")
	edited, err := json.Marshal(fields)
	ts.Check(errors.Join(err, os.WriteFile(manifest, edited, 0o600)))
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	ts.Check(os.WriteFile(authorities, append([]byte(ts.ReadFile(authorities)), certificate...), 0o600))
}
