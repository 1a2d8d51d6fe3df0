package deploy

import (
	"maps"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
)

// asking is how the commands change a folder.
var asking = Options{AskNodes: true}

// onWord is the same with --nodes-down, which a copy of a folder needs while no node runs.
var onWord = Options{AskNodes: true, NodesDown: true}

func TestNoRevisionIsMadeWhileNodesMayBeRunningUnheard(t *testing.T) {
	t.Parallel()
	stalled := must(net.Listen("tcp", "127.0.0.1:0"))
	defer stalled.Close()
	text := strings.Replace(tiny, "127.0.0.1:1", stalled.Addr().String(), 1)
	colleague := copied(t, deployed(t, small, text))
	before := files(colleague)
	var all sync.WaitGroup
	all.Go(func() { wantError(t, open(t, colleague).CheckCurrent(t.Context(), RunningNodes), "--nodes-down") })
	wantError(t, initText(colleague, asking, small, text+successor), "seq may be running")
	if all.Wait(); !maps.Equal(files(colleague), before) {
		t.Error("the folder changed")
	}
	must(0, initText(colleague, onWord, small, text+successor))
}

func TestAStepOfARotationWaitsForTheOneBefore(t *testing.T) {
	t.Parallel()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	dir := deployed(t, small, strings.Replace(tiny, "127.0.0.1:1", l.Addr().String(), 1))
	node := open(t, NodeFolder(dir, "seq"))
	serveVitals(t, node, l)
	must(0, asking.RotateAuthority(dir, Add))
	for _, step := range []Step{Switch, Drop} {
		wantError(t, asking.RotateAuthority(dir, step), "first give seq")
		must(node.Reload())
		must(0, asking.RotateAuthority(dir, step))
	}
}

func TestAnOutdatedFolderMakesNoKeysWhileEveryNodeIsStopped(t *testing.T) {
	dir := deployed(t, small, tiny)
	colleague, both := copied(t, dir), tiny+strings.ReplaceAll(successor, `"n:`, `"127.0.0.1:1`)
	must(0, initText(dir, Options{}, small, both))
	if initText(colleague, asking, small, both) == nil {
		t.Error("the outdated folder made other keys for the new log")
	}
	wantError(t, asking.RotateTokenKey(colleague, Add), "--nodes-down")
	must(0, initText(colleague, asking, small, tiny)) // which makes no revision
	must(0, initText(colleague, onWord, small, both))
}

// hangUp listens as a tunnel does whose far end is out of reach.
func hangUp(t *testing.T) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			conn.Close()
		}
	}()
	return l.Addr().String()
}

func TestOnlyItsMachineCanSayThatANodeIsStopped(t *testing.T) {
	stranger := httptest.NewServer(nil) // as when a name server answers for every name
	t.Cleanup(stranger.Close)
	for name, address := range map[string]string{"unknown name": "seq.test:1", "tunnel": hangUp(t), "stranger": stranger.Listener.Addr().String()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := strings.ReplaceAll(strings.Replace(tiny, "127.0.0.1:1", "SEQ", 1), "127.0.0.1", "a-1.test")
			colleague := copied(t, deployed(t, small, strings.Replace(text, "SEQ", address, 1)))
			wantError(t, open(t, colleague).CheckCurrent(t.Context(), RunningNodes), "seq may be running")
		})
	}
}

func TestAStepOfARotationWaitsForANodeThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	dir := copied(t, deployed(t, small, strings.Replace(strings.ReplaceAll(tiny, "127.0.0.1", "a-1.test"), "a-1.test:1", l.Addr().String(), 1)))
	node := open(t, NodeFolder(dir, "seq"))
	serveVitals(t, node, l)
	must(0, asking.RotateAuthority(dir, Add))
	must(node.Reload())
	wantError(t, asking.RotateAuthority(dir, Switch), "--nodes-down")
	must(0, onWord.RotateAuthority(dir, Switch))
}

func TestATokenKeyIsNotDroppedUntilEveryRunningNodeSaysSo(t *testing.T) {
	t.Parallel()
	l, stalled := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	dir := deployed(t, small, strings.NewReplacer("127.0.0.1:1", l.Addr().String(), "127.0.0.1:2", stalled.Addr().String()).Replace(tiny))
	node := open(t, NodeFolder(dir, "seq"))
	serveVitals(t, node, l)
	rotated(t, dir, Options{}.RotateTokenKey, Add, Switch)
	must(node.Reload())
	wantError(t, asking.RotateTokenKey(dir, Drop), "first give seq the config/ of revision 4")
	must(node.Reload())
	colleague := copied(t, dir)
	wantError(t, asking.RotateTokenKey(colleague, Drop), "a-1 did not answer")
	stalled.Close()
	must(0, asking.RotateTokenKey(colleague, Drop))
	if revision := open(t, colleague).Revision(); revision != 4 {
		t.Errorf("the repeats made revision %d", revision)
	}
}
