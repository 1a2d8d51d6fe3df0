package deploy

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestInitRefusesARecutThatAReplicaHasNoRoomFor(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	text := strings.NewReplacer("a:1", listener.Addr().String(), "a:3", "127.0.0.1:3", "s:1", "127.0.0.1:1", "b:1", "127.0.0.1:2").Replace(small)
	dir, mux := deployed(t, small, text), new(rpc.Mux)
	var free atomic.Int64
	store.RoomCall.Handle(mux, func(_ context.Context, q *store.Recut) (*store.Room, error) {
		if !q.Reordered || q.Given.First == 0 {
			t.Errorf("a-1 was asked about %+v", q)
		}
		return &store.Room{Free: free.Load(), Needed: 3 << 20}, nil
	})
	node := open(t, Bundle(dir, "a-1"))
	go (&rpc.Server{Mux: mux, Credentials: node.Credentials, Node: node.Node, Logger: slog.New(slog.DiscardHandler)}).Serve(t.Context(), listener)

	lines, before := strings.Split(text, "\n"), files(dir)
	lines[8], lines[9] = lines[9], lines[8]
	swap := func() error { return initText(dir, Options{AskNodes: true}, small, strings.Join(lines, "\n")) }
	if wantError(t, swap(), "a-1 has 0 MiB free"); !maps.Equal(files(dir), before) {
		t.Error("the folder changed")
	}
	free.Store(3 << 20)
	if err := swap(); err != nil {
		t.Error(err)
	}
}
