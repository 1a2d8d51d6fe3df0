package deploy

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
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

// tiny has addresses at which a call is refused at once.
const tiny = `[[log]]
name = "old"
sequencers = [{ name = "seq", address = "127.0.0.1:1" }]
cell = [{ name = "a", replicas = [{ name = "a-1", address = "127.0.0.1:2", public = "127.0.0.1:3" }] }]
`

// block makes each attempt to save a file fail. The folder that is in the way is not empty, or it would be removed.
func block(path string) (unblock func()) {
	os.MkdirAll(filepath.Join(path+".new", "obstacle"), 0o700)
	return func() { os.RemoveAll(path + ".new") }
}

// interrupt has a command fail at each file that it changes, in a copy of a folder each, and checks what is left.
func interrupt(t *testing.T, name, start string, command func(dir string) error, check func(t *testing.T, dir, path string)) {
	whole, before := copied(t, start), files(start)
	if err := command(whole); err != nil {
		t.Fatal(err)
	}
	for path, content := range files(whole) {
		if content == before[path] || strings.Contains(path, "/data/entries-") { // made in place
			continue
		}
		dir := copied(t, start)
		t.Run(name+" at "+path, func(t *testing.T) {
			t.Parallel()
			unblock := block(filepath.Join(dir, path))
			wantError(t, command(dir), filepath.Base(path)+".new")
			unblock()
			check(t, dir, path)
		})
	}
}

func TestAnInterruptedInitIsFinished(t *testing.T) {
	run := func(dir string) error { return initText(dir, Options{}, small, tiny+successor) }
	for name, start := range map[string]string{"a first run": t.TempDir(), "adding a log": deployed(t, small, tiny)} {
		interrupt(t, name, start, run, func(t *testing.T, dir, _ string) {
			if err := run(dir); err != nil {
				t.Fatal(err)
			}
			for _, log := range open(t, dir).Layout().Logs {
				if id, _ := sequencer.Identify(host.Dir(Data(NodeFolder(dir, log.Sequencers[0].Name)))); id != log.ID() {
					t.Errorf("log %s was never created", log.Name)
				}
			}
		})
	}
}

func TestAnOldBackupDoesNotOverwriteLaterNodeFolders(t *testing.T) {
	for name, change := range map[string]func(string) error{
		"a new log":  func(dir string) error { return initText(dir, Options{}, addSuccessor...) },
		"a rotation": func(dir string) error { return asking.RotateTokenKey(dir, Add) },
	} {
		dir := deployed(t)
		backup := files(dir)
		if err := change(dir); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{secretsFile, manifestFile} {
			durable.Save(filepath.Join(dir, path), []byte(backup[path]))
		}
		before := files(dir)
		wantError(t, initText(dir, Options{}, addSuccessor...), "out of date")
		if wantError(t, asking.RenewCertificates(dir), "out of date"); !maps.Equal(files(dir), before) {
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

func serveVitals(t *testing.T, f *Folder, l net.Listener) {
	mux := new(rpc.Mux)
	Vitals.Handle(mux, func(context.Context, *rpc.None) (*Usage, error) { return &Usage{Revision: f.Revision()}, nil })
	go (&rpc.Server{Mux: mux, Credentials: f.Credentials, Node: f.Node, Logger: slog.New(slog.DiscardHandler)}).Serve(t.Context(), l)
}

func TestAFolderFromBeforeTheAuthorityWasReplacedIsRefused(t *testing.T) {
	ahead, behind := &gate{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}, &gate{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	dir := deployed(t, small, strings.NewReplacer(`127.0.0.1:1"`, ahead.Addr().String()+`"`, `127.0.0.1:2"`, behind.Addr().String()+`"`).Replace(tiny))
	backup := copied(t, dir)
	behind.opened.Store(true)
	serveVitals(t, open(t, NodeFolder(backup, "a-1")), behind)
	node := open(t, NodeFolder(dir, "seq"))
	serveVitals(t, node, ahead)
	rotated(t, dir, Options{}.RotateAuthority, Add, Switch, Drop)
	must(node.Reload())
	ahead.opened.Store(true)
	wantError(t, open(t, backup).CheckCurrent(t.Context(), AnyNodes), "an authority that replaced")
	if err := open(t, dir).CheckCurrent(t.Context(), AnyNodes); err != nil {
		t.Errorf("with a node that missed the rotation, the latest folder gave %v", err)
	}
}

func TestACommandThatAnInitOvertookIsToldToRunAgain(t *testing.T) {
	dir := deployed(t, small, tiny)
	running := open(t, dir)
	must(0, asking.RenewCertificates(dir))
	wantError(t, running.CheckCurrent(t.Context(), AnyNodes), "while this command ran")
	must(0, open(t, dir).CheckCurrent(t.Context(), AnyNodes))
}

func TestASequencersFolderCanTellThatItIsOutdated(t *testing.T) {
	replica := &gate{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	dir := deployed(t, small, strings.Replace(tiny, "127.0.0.1:2", replica.Addr().String(), 1))
	backup := copied(t, NodeFolder(dir, "seq"))
	node := open(t, NodeFolder(dir, "a-1"))
	serveVitals(t, node, replica)
	rotated(t, dir, asking.RotateTokenKey, Add)
	must(node.Reload())
	replica.opened.Store(true)
	wantError(t, open(t, backup).CheckCurrent(t.Context(), AnyNodes), "the running node a-1 has revision 2")
	if err := open(t, NodeFolder(dir, "seq")).CheckCurrent(t.Context(), AnyNodes); err != nil {
		t.Error(err)
	}
}

func TestOnlyMostSequencersConfirmAFolder(t *testing.T) {
	t.Parallel()
	gates := map[string]*gate{}
	text := strings.Replace(tiny, `"127.0.0.1:1" }`, `"s:1" }, { name = "seq-2", address = "s:2" }, { name = "seq-3", address = "s:3" }`, 1)
	for name, address := range map[string]string{"seq": "s:1", "seq-2": "s:2", "seq-3": "s:3", "a-1": "127.0.0.1:2"} {
		gates[name] = &gate{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
		text = strings.Replace(text, address+`"`, gates[name].Addr().String()+`"`, 1)
	}
	dir := deployed(t, small, text)
	for name, g := range gates {
		g.opened.Store(name == "seq" || name == "a-1")
		serveVitals(t, open(t, NodeFolder(dir, name)), g)
	}
	must(0, open(t, dir).CheckCurrent(t.Context(), AnyNodes))
	if err := open(t, dir).CheckCurrent(t.Context(), MostSequencers); !api.Is(err, api.Unavailable) {
		t.Errorf("with one sequencer of three, the folder gave %v", err)
	}
	gates["seq-2"].opened.Store(true)
	must(0, open(t, dir).CheckCurrent(t.Context(), MostSequencers))
}

func TestInitAsksTheRunningNodes(t *testing.T) {
	gates, text := map[string]*gate{}, small+successor
	for name, address := range map[string]string{"seq": "s:1", "a-1": "a:1", "a-2": "a:3", "b-1": "b:1", "new-seq": "n:1", "new-a": "n:2"} {
		gates[name] = &gate{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
		text = strings.Replace(text, address, gates[name].Addr().String(), 1)
	}
	first, _, _ := strings.Cut(text, "\n[[log]]")
	dir := deployed(t, small, first)
	backup := copied(t, dir)
	if err := initText(dir, Options{}, small, text); err != nil {
		t.Fatal(err)
	}
	for name, g := range gates {
		serveVitals(t, open(t, NodeFolder(dir, name)), g)
	}
	before := files(backup)
	gates["new-a"].opened.Store(true)
	wantError(t, initText(backup, onWord, small, text), `log "new" is already running, with new-a`)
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
	f := open(t, NodeFolder(dir, "a-1"))
	durable.Save(filepath.Join(f.Dir, manifestFile), []byte(files(backup)[manifestFile]))
	f.stamp = ""
	_, err := f.Reload()
	wantError(t, err, `give log "new" other keys`)
}
