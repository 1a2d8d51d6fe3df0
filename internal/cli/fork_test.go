package cli_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rogpeppe/go-internal/testscript"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
)

// front is "front APP NAMED ANONYMOUS": it makes APP a folder whose devices reach the first log through a
// proxy. That sends requests with a token to the cluster NAMED, and the rest to the cluster ANONYMOUS.
func front(ts *testscript.TestScript, _ bool, args []string) {
	_, anonymous := firstReplica(ts, args[2])
	interpose(ts, args[0], args[1], func(r *httputil.ProxyRequest) {
		if r.In.Header.Get("Authorization") == "" {
			r.Out.URL.Host = anonymous
		}
	}, nil)
}

// abreast is "abreast APP CLUSTER": it is front for a proxy that holds back the first value which a device offers,
// until another call has offered one too.
func abreast(ts *testscript.TestScript, _ bool, args []string) {
	var first atomic.Pointer[string]
	both := make(chan struct{})
	release := sync.OnceFunc(func() { close(both) })
	ts.Defer(release)
	interpose(ts, args[0], args[1], func(r *httputil.ProxyRequest) {
		if nonce := offerNonce(r.In); nonce != "" {
			if first.CompareAndSwap(nil, &nonce); *first.Load() != nonce {
				release()
			}
			select {
			case <-both:
			case <-r.In.Context().Done():
			}
		}
	}, nil)
}

// deaf is "deaf APP CLUSTER FILE": it is front for a proxy that, while FILE exists, has a value saved and then refuses a copy of
// the request, as after a resend with a token that has just expired.
func deaf(ts *testscript.TestScript, _ bool, args []string) {
	trigger := ts.MkAbs(args[2])
	interpose(ts, args[0], args[1], func(*httputil.ProxyRequest) {}, func(r *http.Response) error {
		if _, err := os.Stat(trigger); err == nil && offerNonce(r.Request) != "" {
			body, _ := json.Marshal(api.Errorf(api.Unauthenticated, "the token has expired"))
			r.Body.Close()
			r.StatusCode, r.Header, r.ContentLength, r.Body = http.StatusUnauthorized, http.Header{}, -1, io.NopCloser(bytes.NewReader(body))
		}
		return nil
	})
}

// mute is "mute APP CLUSTER FILE": it is front for a proxy that, while FILE exists, drops the token from each offer of a value.
func mute(ts *testscript.TestScript, _ bool, args []string) {
	trigger := ts.MkAbs(args[2])
	interpose(ts, args[0], args[1], func(r *httputil.ProxyRequest) {
		if _, err := os.Stat(trigger); err == nil && offerNonce(r.In) != "" {
			r.Out.Header.Del("Authorization")
		}
	}, nil)
}

// offerNonce returns the nonce of a request that offers a value, and otherwise "".
func offerNonce(r *http.Request) string {
	if r.URL.Path != api.PathPrefix+string(api.OpUpdate) {
		return ""
	}
	return r.Header.Get(api.HeaderNonce)
}

func firstReplica(ts *testscript.TestScript, dir string) (*deploy.Folder, string) {
	folder, err := deploy.Open(ts.MkAbs(dir))
	ts.Check(err)
	ts.Defer(func() { folder.Close() })
	return folder, folder.Layout().Logs[0].Replicas()[0].Public
}

// interpose makes app a folder whose devices reach a cluster's first log through a proxy, which shows each request to steer.
func interpose(ts *testscript.TestScript, app, cluster string, steer func(*httputil.ProxyRequest), alter func(*http.Response) error) {
	folder, named := firstReplica(ts, cluster)
	handler := &httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: folder.Credentials().Roots()}},
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "https", named
			steer(r)
		},
		ModifyResponse: alter,
	}
	proxy := httptest.NewTLSServer(handler)
	ts.Defer(proxy.Close)

	config := filepath.Join(ts.MkAbs(app), "config")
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
