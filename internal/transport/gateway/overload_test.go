package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
)

// until waits for something that must come about. If it does not, the panic's stack says what it was.
func until(done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			panic("gave up waiting")
		}
	}
}

// greedyToken is one that the rig's other requests do not share.
func (r *rig) greedyToken() string { return r.minter.Lookup(2*time.Hour, 1e8) }

// begin sends a request's header and some of its body on a new connection, and reads nothing.
func (r *rig) begin(op api.Op, token string, declared int, body string) net.Conn {
	conn := r.dial()
	must(fmt.Fprintf(conn, "POST %s%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", api.PathPrefix, op, token, declared, body))
	return conn
}

func TestStalledUploadsHoldOnlyWhatHasArrived(t *testing.T) {
	const uploads, sent = 281, 9000
	r := newRig(t, 128<<20, mirror)
	greedy := r.greedyToken()
	for range uploads {
		r.begin(api.OpUpdate, greedy, api.MaxRequest, strings.Repeat("x", sent))
	}
	until(func() bool { return r.scheduler.Held() >= uploads*(admission.RequestCost+sent) })
	if held := r.scheduler.Held(); held > uploads*(admission.RequestCost+2*sent) {
		t.Errorf("the uploads hold %d bytes", held)
	}
	must(r.send(api.Request{Op: api.OpUpdate, Body: make([]byte, api.MaxRequest)}))
}

func TestIdleConnectionsMakeRoomForNewOnes(t *testing.T) {
	const limit = 16
	r, hold, release := heldRig(t, 2*limit*connectionCost)
	inProgress := hold(1) // on the oldest connection
	var idle []net.Conn
	for range 4 * limit {
		idle = append(idle, r.dial())
	}
	must(r.send(api.Request{Op: api.OpSearch}))
	if open := r.connections.count(); open > limit {
		t.Errorf("%d connections are open", open)
	}
	_, _ = io.Copy(io.Discard, idle[0]) // it returns once the gateway has closed it
	release()
	must(0, <-inProgress)
}

func TestUnreadRepliesTakeOnlyTheirTokensShare(t *testing.T) {
	const memory, reply, requests = 128 << 20, 12 << 20, 12
	r := newRig(t, memory, func(_ context.Context, q *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: append(out, make([]byte, len(q.Body)*reply)...)}, nil
	})
	greedy, refused := r.greedyToken(), 0
	var conns []net.Conn
	for range requests {
		conns = append(conns, r.begin(api.OpSearch, greedy, 1, "x"))
	}
	for _, conn := range conns {
		status := make([]byte, len("HTTP/1.1 200"))
		must(io.ReadFull(conn, status))
		if !strings.HasSuffix(string(status), "200") {
			refused++
		}
	}
	if held := r.scheduler.Held(); held > r.scheduler.Memory()/2 || refused == 0 || refused == requests {
		t.Errorf("%d bytes wait for the caller, and %d of its requests were refused", held, refused)
	}
	must(r.send(api.Request{Op: api.OpSearch}))
}

func TestSearchesInProgressAreBoundedForEachToken(t *testing.T) {
	r, held, release := stalledRig(t, 2<<20)
	greedy := api.Request{Op: api.OpSearch, Token: r.greedyToken(), Body: []byte("slow")}
	results, waiting := make(chan error), 0
	var refusal error
	for refusal == nil {
		go func() { _, err := r.send(greedy); results <- err }()
		select {
		case <-held:
			waiting++
		case refusal = <-results:
		}
	}
	if !api.Is(refusal, api.Overloaded) || int64(waiting)*admission.RequestCost > r.scheduler.Memory()/2 || waiting == 0 {
		t.Errorf("after %d searches, one got %v", waiting, refusal)
	}
	must(r.send(api.Request{Op: api.OpSearch}))
	release()
	for range waiting {
		must(0, <-results)
	}
	r.awaitRest()
}

func TestAPipelineThatDoesNotReadIsClosedForTheOthersSake(t *testing.T) {
	const memory, reply = 4 << 20, 12 << 10
	r := newRig(t, memory, func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
		return api.Reply{Body: make([]byte, reply)}, nil
	}).piped(false)
	searches := slices.Repeat(frame(request, 1, r.searchPayload("q")), 16)
	// The kernel may take some of the backlog late, and so end an excess before any connection need be closed.
	for attempt := 0; r.connections.evictions.Load() == 0; attempt++ {
		if attempt == 10 {
			t.Fatal("no connection was closed")
		}
		for r.pipes.Unsent() <= r.allUnsent() {
			var conn *tls.Conn
			var err error
			until(func() bool { conn, err = r.tryPipe(greeting); return err == nil }) // this flood may have it refuse a handshake
			for ; err == nil; _, err = conn.Write(searches) {
				conn.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			}
		}
		until(func() bool { return <-r.search("") == nil && r.pipes.Unsent() <= r.allUnsent() })
	}
}

func TestABatchTakesOnlyTheMemoryOfBulkWork(t *testing.T) {
	r := newRig(t, 4<<20, mirror)
	search := api.Request{Op: api.OpSearch}
	batch := api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{search, search})}
	r.occupy(admission.Monitor, r.scheduler.Memory()/8*3)
	if _, err := r.send(api.Request{Op: api.OpContactMonitor}); !api.Is(err, api.Overloaded) {
		t.Errorf("with its share full, monitoring got %v", err)
	}
	must(r.send(batch))
	r.occupy(admission.Sync, r.scheduler.Memory()/16)
	if _, err := r.send(batch); !api.Is(err, api.Overloaded) {
		t.Errorf("with its share full, a batch got %v", err)
	}
	must(r.send(search))
}
