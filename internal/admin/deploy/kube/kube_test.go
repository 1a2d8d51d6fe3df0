package kube_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/deploy/kube"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki/pkitest"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/signer/signertest"
)

func TestMain(m *testing.M) {
	local.RunIfNode()
	os.Exit(m.Run())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// initialise makes an operator's folder whose nodes have free ports on a host's name.
func initialise(t *testing.T, shape local.Shape, edits ...func(*deploy.Spec)) *deploy.Folder {
	draft := must(local.Prepare(t.TempDir(), shape))
	defer draft.Close()
	spec, dir := shape.Spec(), t.TempDir()
	for _, m := range spec.Members() {
		n, named := draft.Node(m.Name), strings.NewReplacer("127.0.0.1", "localhost").Replace
		m.Address, m.Public, m.Metrics = named(n.Address), named(n.Public), named(n.Metrics)
	}
	for _, edit := range edits {
		edit(spec)
	}
	if err := deploy.Init(dir, spec, deploy.Options{}); err != nil {
		t.Fatal(err)
	}
	f := must(deploy.Open(dir))
	t.Cleanup(f.Close)
	return f
}

func wantRefusal(t *testing.T, err error, cause string) {
	if t.Helper(); err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want a refusal with %q", err, cause)
	}
}

func TestWitnessesAreLeftOutUnlessNamed(t *testing.T) {
	f := initialise(t, local.Shape{})
	if names := layout.Names(must(kube.Select(f, nil))); len(names) != len(f.Layout().Nodes())-2 || slices.Contains(names, "old-witness-1") {
		t.Errorf("selected %v", names)
	}
	if nodes := must(kube.Select(f, []string{"old-witness-1", "old-witness-1"})); len(nodes) != 1 {
		t.Errorf("selected %v", layout.Names(nodes))
	}
	_, err := kube.Select(f, []string{"nobody"})
	wantRefusal(t, err, "no node called")
}

// initialiseWithSigner gives the new log a signer at some path.
func initialiseWithSigner(t *testing.T, path string) *deploy.Folder {
	socket := signertest.Socket(t)
	signertest.Serve(t, socket, new(signertest.Service))
	var spec *deploy.Spec
	f := initialise(t, local.Shape{Lookups: 1, NewSigner: socket}, func(s *deploy.Spec) { spec = s })
	spec.Logs[1].Signer = path
	must(0, deploy.Init(f.Dir, spec, deploy.Options{}))
	must(f.Reload())
	return f
}

func TestOnlyPodsThatUseALogsKeysGetItsSigner(t *testing.T) {
	f := initialiseWithSigner(t, "/run/keyferry/new.sock")
	var given []string
	for _, n := range must(kube.Describe(f, f.Layout().Nodes())).Nodes {
		if slices.Equal(n.Signers, []string{"new"}) {
			given = append(given, n.Name)
		}
	}
	if slices.Sort(given); strings.Join(given, " ") != "lookup-1 new-a-1 new-b-1 new-c-1 new-seq-1 new-seq-2 new-seq-3" {
		t.Errorf("%v have the signer", given)
	}
	f = initialiseWithSigner(t, "signer.sock")
	_, err := kube.Describe(f, f.Layout().Nodes())
	wantRefusal(t, err, `signer = "/run/keyferry/new.sock"`)
}

func TestNodesThatCannotRunInAPodAreRefused(t *testing.T) {
	for cause, edit := range map[string]func(*deploy.NodeSpec){
		"probes need metrics": func(n *deploy.NodeSpec) { n.Metrics = "" },
		"cannot listen":       func(n *deploy.NodeSpec) { n.Address = "127.0.0.2:7000" },
		"have the port":       func(n *deploy.NodeSpec) { n.Address, n.Public = "a.example:7000", "b.example:7000" },
		"start with a letter": func(n *deploy.NodeSpec) { n.Name = "1st" },
	} {
		f := initialise(t, local.Shape{Logs: 1}, func(s *deploy.Spec) { edit(s.Registrar) })
		_, err := kube.Describe(f, f.Layout().Nodes())
		wantRefusal(t, err, cause)
	}
}

func TestEachSecretHasOnlyItsNodesConfig(t *testing.T) {
	f := initialise(t, local.Shape{Logs: 1})
	nodes := f.Layout().Nodes()
	for i, secret := range must(kube.Secrets(f, nodes)).Items {
		config := filepath.Join(deploy.NodeFolder(f.Dir, nodes[i].Name), "config")
		if len(secret.Data) != len(must(os.ReadDir(config))) {
			t.Errorf("%s has %d files", secret.Metadata.Name, len(secret.Data))
		}
		for name, content := range secret.Data {
			if !bytes.Equal(content, must(os.ReadFile(filepath.Join(config, name)))) {
				t.Errorf("%s has another %s", secret.Metadata.Name, name)
			}
		}
	}
	_ = os.RemoveAll(deploy.NodeFolder(f.Dir, "registrar"))
	_, err := kube.Secrets(f, nodes)
	wantRefusal(t, err, "keyferry init")
}

func TestNoSecretCarriesAnExpiredWebCertificate(t *testing.T) {
	f := initialise(t, local.Shape{Logs: 1})
	pkitest.SaveWeb(t, filepath.Join(deploy.NodeFolder(f.Dir, "old-a-1"), "config", "web.pem"), time.Now().Add(-2*time.Hour), time.Hour)
	_, err := kube.Secrets(f, f.Layout().Nodes())
	wantRefusal(t, err, "web.pem: expired on")
}

func TestAPermitIsIssuedOnce(t *testing.T) {
	f, now := initialise(t, local.Shape{}), time.Now()
	must(kube.Permit(t.Context(), f, "old", now, false))
	_, err := kube.Permit(t.Context(), f, "old", now, false)
	wantRefusal(t, err, "has had its first start")
	must(kube.Permit(t.Context(), f, "old", now, true))

	_ = os.RemoveAll(deploy.Data(deploy.NodeFolder(f.Dir, "new-seq-2")))
	_, err = kube.Permit(t.Context(), f, "new", now, true)
	wantRefusal(t, err, "may have run before")
}

func TestARunningLogGetsNoPermit(t *testing.T) {
	c := must(local.Up(t.Context(), t.TempDir(), local.Shape{Logs: 1, Sequencers: 1, Cells: 1, PartitionBits: 1}))
	defer c.Close()
	defer c.Down(t.Context())
	copied := t.TempDir() // as the operator's folder is when the node folders were copied elsewhere to run
	config, data := filepath.Join(copied, "config"), deploy.Data(deploy.NodeFolder(copied, "old-seq-1"))
	err := errors.Join(os.CopyFS(config, os.DirFS(filepath.Join(c.Dir, "config"))), os.MkdirAll(data, 0o700),
		sequencer.Init(host.Dir(data), sequencer.Genesis{Log: c.Layout().Log("old")}))
	f := must(deploy.Open(must(copied, err)))
	defer f.Close()
	_, err = kube.Permit(t.Context(), f, "old", time.Now(), true)
	wantRefusal(t, err, "would fork it")
}

func TestOnlyAGoodPermitWritesTheEmptyLog(t *testing.T) {
	f, now := initialise(t, local.Shape{}), time.Now()
	old, path, data := f.Layout().Log("old"), filepath.Join(t.TempDir(), "permit.json"), t.TempDir()
	use := func(log *layout.Log, at time.Time, want string, holdsLog bool) {
		t.Helper()
		said := must(kube.UsePermit(path, data, log, at))
		if _, err := sequencer.Check(host.Dir(data)); !strings.Contains(said, want) || (err == nil) != holdsLog {
			t.Errorf("it said %q, want %q, and the folder's check gave %v", said, want, err)
		}
	}
	use(old, now, "no permit", false)
	_ = os.WriteFile(path, must(kube.Permit(t.Context(), f, "old", now, false)).Data["permit.json"], 0o600)
	use(f.Layout().Log("new"), now, "other keys", false)
	use(old, now.Add(kube.PermitLife+time.Second), "expired", false)
	use(old, now, "Wrote", true)
	use(old, now, "already", true)
}
