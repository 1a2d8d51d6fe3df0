package deploy

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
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
	node := open(t, NodeFolder(dir, "a-1"))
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

// unfinishedRecut is a cell in which a-1 lacks room, and every other replica is still being re-cut.
type unfinishedRecut struct{ rpc.Network }

func (unfinishedRecut) Call(_ context.Context, node, _ string, _ []byte, _ time.Duration) ([]byte, error) {
	if node != "a-1" {
		return nil, api.Errorf(api.Unavailable, "this replica has no whole store")
	}
	return json.Marshal(store.Room{Free: 1 << 20, Needed: 3 << 20})
}

func TestTakingBackARecutThatHasNotFinishedIsCheckedToo(t *testing.T) {
	var replicas []*layout.Node
	for _, name := range []string{"a-1", "a-2", "a-3"} {
		replicas = append(replicas, &layout.Node{Identity: layout.Identity{Name: name}})
	}
	err := CheckRoom(t.Context(), host.OS{}, unfinishedRecut{}, &layout.Cell{Replicas: replicas}, &layout.Cell{Replicas: replicas[:2]})
	wantError(t, err, "a-1 has 1 MiB free")
}
