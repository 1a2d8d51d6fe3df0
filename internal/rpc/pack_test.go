package rpc

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/recent"
)

func TestOnlyBusyConnectionsHaveTablesAndOnlyWithinTheBudget(t *testing.T) {
	desk := &Desk{Tables: recent.TableBytes}
	first, second := &conversation{stream: new(stream), desk: desk}, &conversation{stream: new(stream), desk: desk}
	expect := func(c *conversation, beats int, bytes int64, packs bool) {
		t.Helper()
		for range beats {
			c.wanted.Add(bytes)
			c.reviewPacking()
		}
		if (c.table.Load() != nil) != packs {
			t.Fatalf("after %d beats of %d bytes, packing is %t", beats, bytes, !packs)
		}
	}
	expect(first, busyBeats-1, 100*busyBytes, false)
	expect(first, 3*busyBeats, busyBytes-1, false)
	expect(first, busyBeats, busyBytes, true)
	expect(second, 3*busyBeats, busyBytes, false)
	expect(first, 3*busyBeats, busyBytes/2, true)
	expect(first, busyBeats, 0, false)
	expect(second, 1, busyBytes, true)
}

// Half of the calls are given up, and their answers must still reach the client's table.
func TestPackedAnswersArriveWhole(t *testing.T) {
	r, outlined := newRigWith(t, func(s *Server) { s.Tables = recent.TableBytes }), echo
	outlined.Name, outlined.Outline = "outlined", func(answer []byte, visit func(from, to int)) { visit(3, len(answer)) }
	outlined.Handle(r.server.Mux, func(_ context.Context, b *blob) (*blob, error) { return b, nil })
	c := r.client(r.enrol(mateID))
	var shortened atomic.Int64
	c.Received = func(_ context.Context, bytes int) {
		if bytes < 32<<10 {
			shortened.Add(1)
		}
	}
	host.Each(host.OS{}, 4, 4, func(caller int) error {
		for i := 0; shortened.Load() < 100; i++ {
			request := make(blob, 64<<10)
			rand.NewChaCha8([32]byte{byte(caller), byte(i / 2)}).Read(request)
			if got, err := outlined.Call(t.Context(), c, "server", &request, time.Duration(i%2)*patience); i%2 == 1 && (err != nil || !bytes.Equal(*got, request)) {
				t.Errorf("an answer was changed, or lost: %v", err)
				break
			}
		}
		return nil
	})
	for c.Close(); r.server.desk.tables.Load() != 0; {
		time.Sleep(time.Millisecond)
	}
}
