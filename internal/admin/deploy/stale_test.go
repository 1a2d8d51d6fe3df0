package deploy

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var addSuccessor = []string{`"b:2"`, `"b:2"` + successor}

func copied(t *testing.T, dir string) string {
	to := t.TempDir()
	if err := os.CopyFS(to, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	return to
}

// Each file that init saves is made to fail in turn, on a first run and on one that adds a log.
func TestAnInterruptedInitIsFinishedOrRefused(t *testing.T) {
	paths := slices.Sorted(maps.Keys(files(deployed(t, addSuccessor...))))
	for _, start := range []string{t.TempDir(), deployed(t)} {
		for _, path := range paths {
			dir := copied(t, start)
			obstacle := filepath.Join(dir, path+".new")
			os.MkdirAll(obstacle, 0o700)
			if initText(dir, Options{}, addSuccessor...) == nil {
				continue // this run does not save that file
			}
			os.Remove(obstacle)
			if err := initText(dir, Options{}, addSuccessor...); err != nil {
				if wantError(t, err, "the first init did not finish"); Exists(start) || strings.Contains(path, "/data/") {
					t.Errorf("after a failure at %s, init could have finished", path)
				}
				continue
			}
			for _, log := range open(t, dir).Layout().Logs {
				if id, _ := sequencer.Identify(host.Dir(Data(Bundle(dir, log.Sequencers[0].Name)))); id != log.ID() {
					t.Errorf("after a failure at %s, log %s was never created", path, log.Name)
				}
			}
		}
	}
}

func TestAnOldBackupDoesNotOverwriteLaterBundles(t *testing.T) {
	for name, change := range map[string]func(string) error{
		"a new log":  func(dir string) error { return initText(dir, Options{}, addSuccessor...) },
		"a rotation": func(dir string) error { return RotateTokenKey(dir, Add) },
	} {
		dir := deployed(t)
		backup := files(dir)
		if err := change(dir); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{secretsFile, manifestFile} {
			Save(filepath.Join(dir, path), []byte(backup[path]))
		}
		before := files(dir)
		wantError(t, initText(dir, Options{}, addSuccessor...), "out of date")
		if wantError(t, RenewCertificates(dir), "out of date"); !maps.Equal(files(dir), before) {
			t.Errorf("after %s, the folder changed", name)
		}
	}
}

// gate is a listener that hangs up on every caller until it is opened.
type gate struct {
	net.Listener
	opened atomic.Bool
}

func (g *gate) Accept() (net.Conn, error) {
	for {
		conn, err := g.Listener.Accept()
		if err != nil || g.opened.Load() {
			return conn, err
		}
		conn.Close()
	}
}

func TestInitAsksTheRunningNodes(t *testing.T) {
	gates, text := map[string]*gate{}, small+successor
	for name, address := range map[string]string{"seq": "s:1", "a-1": "a:1", "a-2": "a:3", "b-1": "b:1", "new-seq": "n:1", "new-a": "n:2"} {
		gates[name] = &gate{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
		text = strings.Replace(text, address, gates[name].Addr().String(), 1)
	}
	first, _, _ := strings.Cut(text, "\n[[log]]")
	dir := deployed(t, small, first)
	backup, asking := copied(t, dir), Options{AskNodes: true}
	if err := initText(dir, Options{}, small, text); err != nil {
		t.Fatal(err)
	}
	for name, g := range gates {
		f, mux := open(t, Bundle(dir, name)), new(rpc.Mux)
		Vitals.Handle(mux, func(context.Context, *rpc.None) (*Usage, error) { return &Usage{Revision: f.Revision()}, nil })
		go (&rpc.Server{Mux: mux, Credentials: f.Credentials, Node: f.Node, Logger: slog.New(slog.DiscardHandler)}).Serve(t.Context(), g)
	}
	before := files(backup)
	gates["new-a"].opened.Store(true)
	wantError(t, initText(backup, asking, small, text), `log "new" is already running, with new-a`)
	wantError(t, initText(t.TempDir(), asking, small, text), `log "new" is already running`)
	gates["b-1"].opened.Store(true)
	wantError(t, initText(backup, asking, small, first), "the running node b-1 has revision 2")
	if err := initText(dir, asking, small, text); err != nil || !maps.Equal(files(backup), before) {
		t.Errorf("the latest folder gave %v, or the backup changed", err)
	}
}

// With every node out of reach init cannot know, so the nodes must refuse what it writes.
func TestANodeRefusesOtherKeysForALogThatItKnows(t *testing.T) {
	dir := deployed(t)
	backup := copied(t, dir)
	for _, folder := range []string{dir, backup} {
		if err := initText(folder, Options{}, addSuccessor...); err != nil {
			t.Fatal(err)
		}
	}
	f := open(t, Bundle(dir, "a-1"))
	Save(filepath.Join(f.Dir, manifestFile), []byte(files(backup)[manifestFile]))
	f.stamp = ""
	_, err := f.Reload()
	wantError(t, err, `give log "new" other keys`)
}
