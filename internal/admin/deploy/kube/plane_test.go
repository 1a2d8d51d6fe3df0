package kube_test

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/local"
)

const (
	namespace = "keyferry"
	podsPath  = "/api/v1/namespaces/" + namespace + "/pods"
	zoneLabel = "topology.kubernetes.io/zone"
)

// plane is a real Kubernetes control plane on loopback. Its machines and volumes are only records.
type plane struct {
	*testing.T
	dir, url, token string
	http            *http.Client
}

func startPlane(t *testing.T) *plane {
	p := &plane{T: t, dir: t.TempDir(), token: rand.Text()}
	etcd, port := "http://127.0.0.1:"+p.freePort(), p.freePort()
	p.url = "https://127.0.0.1:" + port
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	p.must(err)
	accounts := p.write("accounts.pem", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	authority := filepath.Join(p.dir, "apiserver.crt")
	config := p.write("kubeconfig", fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: c,
  clusters: [{name: c, cluster: {server: %q, certificate-authority: %q}}], users: [{name: c, user: {token: %q}}],
  contexts: [{name: c, context: {cluster: c, user: c, namespace: %s}}]}`, p.url, authority, p.token, namespace))
	t.Setenv("KUBECONFIG", config)
	t.Setenv("KUBECACHEDIR", filepath.Join(p.dir, "cache"))

	p.start("etcd", "--data-dir="+filepath.Join(p.dir, "etcd"), "--unsafe-no-fsync", "--listen-client-urls="+etcd, "--advertise-client-urls="+etcd,
		"--listen-peer-urls=http://127.0.0.1:"+p.freePort())
	p.start("kube-apiserver", "--etcd-servers="+etcd, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--secure-port="+port,
		"--endpoint-reconciler-type=none", "--cert-dir="+p.dir, "--token-auth-file="+p.write("tokens", p.token+",test,1,system:masters\n"),
		"--service-account-issuer=test", "--service-account-key-file="+accounts, "--service-account-signing-key-file="+accounts,
		"--service-cluster-ip-range=10.0.0.0/24", "--disable-admission-plugins=TaintNodesByCondition")
	p.await("the API server", func() bool {
		certificate, _ := os.ReadFile(authority)
		roots := x509.NewCertPool()
		p.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
		return roots.AppendCertsFromPEM(certificate) && p.call(http.MethodGet, "/readyz", "", nil) == nil
	})
	common := []string{"--kubeconfig=" + config, "--secure-port=0", "--leader-elect=false", "--kube-api-qps=500"}
	p.start("kube-scheduler", common...)
	p.start("kube-controller-manager", append(common, "--controllers=statefulset,disruption,serviceaccount,persistentvolume-binder")...)
	p.furnish()
	return p
}

// furnish adds a namespace under the strictest of the standard policies, three zones of three machines, and volumes.
func (p *plane) furnish() {
	p.must(p.call(http.MethodPost, "/api/v1/namespaces",
		fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}`, namespace), nil))
	for i := range 9 {
		// The first zone is the emptiest, so it would draw most pods if nothing spread them.
		name, size := fmt.Sprintf("zone%d-%d", i/3, i%3), 64<<(6-i/3*3)
		p.must(p.call(http.MethodPost, "/api/v1/nodes", fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"kubernetes.io/hostname": %[1]q, %q: %q}},
			"status": {"capacity": {"pods": "100", "cpu": "%d", "memory": "%[4]dGi", "ephemeral-storage": "1Ti"}}}`, name, zoneLabel, zoneOf(name), size), nil))
	}
	for i := range 20 {
		p.must(p.call(http.MethodPost, "/api/v1/persistentvolumes", fmt.Sprintf(`{"metadata": {"name": "v%d"}, "spec": {"capacity": {"storage": "1Ti"},
			"accessModes": ["ReadWriteOncePod"], "csi": {"driver": "test", "volumeHandle": "v%[1]d"}}}`, i), nil))
	}
}

func zoneOf(machine string) string { return strings.Split(machine, "-")[0] }

func (p *plane) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

// freePort returns a port that is reserved for a cluster which never starts. Any other test could take one that the system chose.
func (p *plane) freePort() string {
	draft := must(local.Prepare(p.TempDir(), local.Shape{Logs: 1, Sequencers: 1, Cells: 1}))
	defer draft.Close()
	_, port, err := net.SplitHostPort(draft.Layout().Nodes()[0].Address)
	p.must(err)
	return port
}

func (p *plane) write(name, content string) string {
	path := filepath.Join(p.dir, name)
	p.must(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (p *plane) start(program string, args ...string) {
	var log bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = &log, &log
	p.must(cmd.Start())
	p.Cleanup(func() {
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); p.Failed() {
			p.Logf("%s ended with:\n%s", program, log.Bytes()[max(log.Len()-1000, 0):])
		}
	})
}

// run returns a program's standard output.
func (p *plane) run(input, program string, args ...string) string {
	p.Helper()
	var messages strings.Builder
	cmd := exec.CommandContext(p.Context(), program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &messages
	out, err := cmd.Output()
	if err != nil || strings.Contains(messages.String(), "Warning") {
		p.Fatalf("%s %q: %v\n%s%s", program, args, err, out, &messages)
	}
	return string(out)
}

func (p *plane) await(what string, done func() bool) {
	p.Helper()
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			p.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (p *plane) call(method, path, body string, answer any) error {
	request, err := http.NewRequest(method, p.url+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+p.token)
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := p.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode >= 300:
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	case err != nil || answer == nil:
		return err
	}
	return json.Unmarshal(text, answer)
}
