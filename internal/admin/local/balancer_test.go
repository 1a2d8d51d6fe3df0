package local_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt/receipt"
)

// balanced is a cluster of two logs behind nginx, as deploy/nginx.conf sets it up.
type balanced struct {
	*rig
	nginx string
	web   *pki.Authority // stands for a public one
	front string         // the URL of the nginx that now runs
	stop  func()         // ends the nginx that now runs
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// startNginx returns the URL of a new one, on another port than any before.
func (b *balanced) startNginx() (url string, stop func()) {
	dir, logs := b.TempDir(), b.Layout().Logs
	address := must(local.ReserveAddress(dir))
	site := strings.NewReplacer(
		"old-a.internal:8443", logs[0].Replicas()[0].Public, "old-b.internal:8443", logs[0].Replicas()[1].Public,
		"new-a.internal:8443", logs[1].Replicas()[0].Public, "new-b.internal:8443", logs[1].Replicas()[1].Public,
		"registrar.internal:8443", b.Layout().Registrar.Public,
		"listen 443", "listen "+address, "keys.example", "localhost", "/etc/keyferry", dir,
	).Replace(string(must(os.ReadFile("../../../deploy/nginx.conf"))))
	var account, temporary string
	if os.Geteuid() == 0 { // nginx would otherwise look for the account that it was built with, which may not exist
		account = fmt.Sprintf("user %s %s; ", must(user.LookupId("0")).Username, must(user.LookupGroupId(fmt.Sprint(os.Getgid()))).Name)
	}
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		temporary += fmt.Sprintf("%s_temp_path %s;\n", kind, dir)
	}
	for name, content := range map[string]string{
		"nginx.conf":      fmt.Sprintf("%sdaemon off; master_process off; pid %s/pid; events {}\nhttp { access_log off;\n%s%s}", account, dir, temporary, site),
		"web.pem":         string(must(b.web.Issue(layout.Identity{Name: "balancer"}, "localhost"))),
		"authorities.pem": must(deploy.ReadPublic(filepath.Join(b.Dir, deploy.PublicFile))).Authorities,
	} {
		b.must(os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	cmd := exec.Command(b.nginx, "-p", dir, "-e", "stderr", "-c", filepath.Join(dir, "nginx.conf"))
	cmd.Stderr = b.Output()
	b.must(cmd.Start())
	stop = sync.OnceFunc(func() { cmd.Process.Kill(); cmd.Wait() })
	b.Cleanup(stop)
	b.eventually("nginx listens", func() bool {
		_, err := os.Stat(filepath.Join(dir, "pid"))
		return err == nil
	})
	return strings.Replace(address, "127.0.0.1", "https://localhost", 1), stop
}

// relocate gives every log that has replicas, and the registrar, a new URL. The old ones stop answering.
func (b *balanced) relocate() {
	front, stop := b.startNginx()
	b.must(b.Change(func(s *deploy.Spec) {
		s.Registrar.URL = front + "/registrar"
		for _, l := range s.Logs {
			l.URLs = []string{front + "/" + l.Name + "/"}
		}
	}))
	b.awaitRevision()
	if b.stop != nil {
		b.stop()
	}
	b.front, b.stop = front, stop
}

// awaitRevision is settle for a cluster in which some nodes must stay stopped.
func (b *balanced) awaitRevision() {
	must(b.Reload())
	for _, n := range b.Layout().Nodes() {
		b.eventually(n.Name+" reloads", func() bool {
			usage, err := b.vitals(n.Name)
			return b.PID(n.Name) == 0 || err == nil && usage.Revision == b.Revision()
		})
	}
}

// app starts from a public.json. It trusts only the balancer's authority, so it cannot reach a node directly.
func (b *balanced) app(bundle []byte, storage client.Storage) *client.Client {
	parsed := must(client.ParseBundle(bundle))
	*parsed.Roots = *x509.NewCertPool()
	parsed.Roots.AppendCertsFromPEM(b.web.Certificate())
	o := parsed.Options
	o.Storage, o.Tokens, o.ReadPatience, o.WritePatience = storage, b.ClientOptions().Tokens, time.Minute, time.Minute
	return must(client.New(o))
}

func (b *balanced) expect(phone *client.Client, log int) {
	b.Helper()
	found, err := phone.Lookup(b.Context(), []byte("alice"))
	b.must(err)
	if string(found.Value) != fmt.Sprint(b.updates) || found.Log.Index != log {
		b.Fatalf("got %q from log %d", found.Value, found.Log.Index)
	}
}

// survivesEachReplicasTrouble asks nginx itself, since a phone would hide a failure by asking again.
func (b *balanced) survivesEachReplicasTrouble() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(b.web.Certificate())
	direct := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}, Timeout: 30 * time.Second}
	defer direct.CloseIdleConnections()
	answers := func(while string) {
		for range 4 { // so that each replica is the first choice
			response, err := direct.Post(b.front+"/old/v1/head", "", strings.NewReader("\x00"))
			b.must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				b.Errorf("while %s, nginx answered %s", while, response.Status)
			}
		}
	}
	replicas := []string{"old-b-1", "old-a-1"}
	for _, name := range replicas {
		b.must(b.Pause(name))
		time.AfterFunc(1500*time.Millisecond, func() { b.Resume(name) })
	}
	answers("both were slow")
	b.must(b.WaitReady(b.Context(), replicas...))
	for _, name := range replicas {
		b.must(syscall.Kill(b.PID(name), syscall.SIGSTOP))
		answers(name + " was frozen")
		b.must(b.Kill(name))
		answers(name + " was down")
		b.must(b.Start(b.Context()))
		b.must(b.WaitReady(b.Context()))
	}
}

// expectHTTP2 is for browsers. Over HTTP/1.1, requests to one silent log would hold all six of their connections to the balancer.
func (b *balanced) expectHTTP2() {
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost", NextProtos: []string{"h2", "http/1.1"}}}
	dialer.Config.RootCAs.AppendCertsFromPEM(b.web.Certificate())
	conn := must(dialer.DialContext(b.Context(), "tcp", strings.Replace(b.front, "https://localhost", "127.0.0.1", 1)))
	defer conn.Close()
	if spoken := conn.(*tls.Conn).ConnectionState().NegotiatedProtocol; spoken != "h2" {
		b.Errorf("nginx speaks %q to a browser", spoken)
	}
}

func TestBehindNginxWithURLsThatChange(t *testing.T) {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("needs nginx")
	}
	t.Parallel()
	ctx := t.Context()
	cluster := must(local.Up(ctx, t.TempDir(), local.Shape{
		Sequencers: 1, Cells: 1, Followers: 1, PartitionBits: 2, Cores: 2, Period: 100 * time.Millisecond, IdleLease: 500 * time.Millisecond,
	}))
	b := &balanced{rig: &rig{T: t, Cluster: cluster}, nginx: nginx, web: must(pki.ParseAuthority(must(pki.NewAuthority([32]byte{1}))))}
	t.Cleanup(b.close)
	b.relocate()
	b.expectHTTP2()
	shipped := must(os.ReadFile(filepath.Join(b.Dir, deploy.PublicFile)))
	b.alice = b.app(shipped, client.NoStorage)
	b.update()
	sleeper := b.app(shipped, client.NoStorage)
	b.expect(sleeper, 0)

	b.must(b.Kill("old-b-1")) // nginx goes round it
	for range 3 {
		b.update()
		b.expect(b.alice, 0)
	}
	b.must(b.Start(ctx))
	b.must(b.WaitReady(ctx))

	b.survivesEachReplicasTrouble()

	mover := operator.Operator{Host: host.OS{}, Net: b.Net(), Layout: b.Layout}
	b.must(mover.Start(ctx, "old", operator.Pace{}))
	must(mover.Await(ctx, "old", func(operator.Progress) {}))
	b.relocate() // so the old log's record of its successor is now wrong, for good
	b.update()
	b.expect(b.app(shipped, client.NoStorage), 1)

	device := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	retirer := retire.Operator{Host: host.OS{}, Net: b.Net(), Layout: b.Layout, Key: must(b.OperatorKey()), Trial: true}
	must(retirer.Enrol(ctx, "old", "phones", retire.Keys([]receipt.DeviceKey{receipt.DeviceKey(device.Public().(ed25519.PublicKey))})))
	must(mover.Seal(ctx, "old"))
	b.must(retirer.Freeze(ctx, "old"))
	must(b.alice.Monitor(ctx))
	if counted := must(b.alice.Attest(ctx, device)); counted != 1 {
		t.Fatalf("the registrar counted %d statements", counted)
	}
	must(retirer.Record(ctx, "old", t.TempDir()))
	b.must(retirer.Retire(ctx, "old", filepath.Join(b.Dir, deploy.ArchiveDir)))
	for _, n := range b.Layout().Nodes() {
		if n.Log == "old" {
			b.must(b.Stop(ctx, n.Name))
		}
	}
	b.relocate()
	b.expect(sleeper, 1)
	b.expect(b.app(shipped, client.NoStorage), 1)
}
