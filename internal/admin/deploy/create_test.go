package deploy

import (
	"fmt"
	"maps"
	"net"
	"os"
	"testing"
)

func TestAnEarlierClusterFileGivesAnEndedLogNoEmptyStart(t *testing.T) {
	var (
		sockets []net.Listener
		nodes   []any
	)
	for i := range 3 {
		sockets = append(sockets, must(net.Listen("tcp", "127.0.0.1:0")))
		nodes = append(nodes, fmt.Sprintf(`{ name = "seq-%d", address = %q }`, i, sockets[i].Addr()))
	}
	sockets[1].Close()
	sockets[2].Close()
	with := func(sequencers string) []string {
		return []string{`"b:2"`, `"b:2"` + successor, `sequencers = [{ name = "seq", address = "s:1" }]`, sequencers}
	}
	earlier := with(fmt.Sprintf("sequencers = [%s, %s, %s]", nodes...))
	dir := deployed(t, earlier...)
	survivor := open(t, copied(t, Bundle(dir, "seq-0")))
	must(0, initText(dir, Options{}, with("sealed = true")...))
	before := files(dir)

	wantError(t, initText(dir, Options{}, earlier...), "none of its sequencers runs")
	serveVitals(t, survivor, sockets[0])
	wantError(t, initText(dir, Options{}, earlier...), "would fork it") // the other two are a majority
	if !maps.Equal(files(dir), before) {
		t.Error("a refusal changed the folder")
	}
	must(0, os.RemoveAll(Data(Bundle(dir, "seq-1"))))
	must(0, os.RemoveAll(Data(Bundle(dir, "seq-2"))))
	must(0, initText(dir, Options{}, earlier...))
}
