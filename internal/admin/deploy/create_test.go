package deploy

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sequencer/wal"
)

func TestARemovedSequencersFolderCannotStartItsLogAfresh(t *testing.T) {
	const one, three = `sequencers = [{ name = "seq", address = "s:1" }]`,
		`sequencers = [{ name = "unused", address = "s:1" }, { name = "used", address = "s:2" }, { name = "damaged", address = "s:3" }]`
	dir := deployed(t, `"b:2"`, `"b:2"`+successor, one, three)
	data := func(node string) host.Disk { return host.Dir(Data(NodeFolder(dir, node))) }
	w := wal.NewWriter(data("used"))
	must(0, w.SetTerm(2))
	w.Close()
	must(0, data("damaged").Remove("term"))
	must(0, initText(dir, Options{}, `"b:2"`, `"b:2"`+successor, one, "sealed = true"))

	staying := open(t, dir).Layout().Logs[1].Sequencers[0].Name
	for node, want := range map[string]error{"unused": sequencer.ErrNoLog, "used": nil, "damaged": sequencer.ErrDamaged, staying: nil} {
		if _, err := sequencer.Check(data(node)); !errors.Is(err, want) {
			t.Errorf("the folder of %s gives %v, want %v", node, err, want)
		}
	}
}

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
	survivor := open(t, copied(t, NodeFolder(dir, "seq-0")))
	first := copied(t, Data(NodeFolder(dir, "seq-0")))
	must(0, initText(dir, Options{}, with("sealed = true")...))
	wantError(t, initText(dir, Options{}, earlier...), "none of its sequencers runs")
	for i := range 3 { // as an earlier release left them
		must(0, os.CopyFS(Data(NodeFolder(dir, fmt.Sprint("seq-", i))), os.DirFS(first)))
	}
	before := files(dir)

	wantError(t, initText(dir, Options{}, earlier...), "none of its sequencers runs")
	serveVitals(t, survivor, sockets[0])
	wantError(t, initText(dir, Options{}, earlier...), "would fork it") // the other two are a majority
	if !maps.Equal(files(dir), before) {
		t.Error("a refusal changed the folder")
	}
	must(0, os.RemoveAll(Data(NodeFolder(dir, "seq-1"))))
	must(0, os.RemoveAll(Data(NodeFolder(dir, "seq-2"))))
	must(0, initText(dir, Options{}, earlier...))
}
