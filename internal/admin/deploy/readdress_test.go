package deploy

import (
	"net"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestCallsFollowANodeToItsNewAddressWhileTheOldMachineRuns(t *testing.T) {
	former, latter := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	at := func(l net.Listener) string { return strings.Replace(tiny, `127.0.0.1:2"`, l.Addr().String()+`"`, 1) }
	dir := deployed(t, small, at(former))
	caller := open(t, NodeFolder(dir, "seq"))
	revision := func() uint64 {
		return must(Vitals.Call(t.Context(), caller.Net(), "a-1", &rpc.None{}, time.Minute)).Revision
	}
	serveVitals(t, open(t, NodeFolder(dir, "a-1")), former)
	before := revision()
	must(0, initText(dir, Options{}, small, at(latter)))
	serveVitals(t, open(t, NodeFolder(dir, "a-1")), latter)
	if must(caller.Reload()); revision() == before {
		t.Error("the former machine has answered")
	}
}
