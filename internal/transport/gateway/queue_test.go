package gateway

import (
	"bufio"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// engrossed is a host whose poll of the network lasts until it is freed.
type engrossed struct {
	host.OS
	freed chan struct{}
}

func (h engrossed) Yield() { <-h.freed }

type unwatched struct{}

func (unwatched) Run() {}

// engross takes the only core of a rig on an engrossed host, and queues some lookups.
func (r *rig) engross(lookups int) {
	r.scheduler.Pay(admission.Background, nil, 0)
	for range lookups {
		r.scheduler.Open(admission.Lookup, nil).Submit(unwatched{})
	}
}

func TestALoadingMountKeepsNoLongQueue(t *testing.T) {
	h := engrossed{freed: make(chan struct{})}
	defer close(h.freed)
	loading := true
	r := newRigOf(t, h, 1, 1<<30, mirror, func(c *Config) { c.Mount(Address{}).Loading = func() bool { return loading } })
	read := r.openPipe(new(connection), "", "", false, func() {})
	if _, err := read(r.searchPayload("q")); err != nil {
		t.Errorf("with no queue, a lookup got %v", err)
	}
	r.engross(200)
	if _, err := read(r.searchPayload("q")); !api.Is(err, api.Overloaded) {
		t.Errorf("behind a queue, a lookup got %v", err)
	}
	loading = false
	if _, err := read(r.searchPayload("q")); err != nil {
		t.Errorf("once the mount had loaded, a lookup got %v", err)
	}
}

func TestOnlyAConnectionsFirstLookupGoesAheadOfItsQueue(t *testing.T) {
	var done atomic.Int64
	r := newRig(t, 1<<30, mirror)
	conn, own := r.dial(), r.minter.Lookup(time.Hour, 0)
	must(r.config.Verifier().Verify([]byte(own), time.Now()))
	replies := bufio.NewReader(conn)
	for _, ahead := range []bool{true, false} {
		const queue = 300
		done.Store(0)
		for range queue {
			if ticket, work := r.scheduler.Open(admission.Lookup, nil), (sleeper{&done}); ticket.Submit(work) {
				go func() { work.Run(); ticket.Leave() }()
			}
		}
		must(fmt.Fprintf(conn, "POST %s%s HTTP/1.1\r\nHost: log\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n", api.PathPrefix, api.OpSearch, own))
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			t.Fatal(err)
		}
		if reply.Body.Close(); reply.StatusCode != http.StatusOK || (done.Load() < queue) != ahead {
			t.Errorf("a lookup that should be ahead: %t, got %s after %d others", ahead, reply.Status, done.Load())
		}
		until(func() bool { return done.Load() == queue })
	}
}

type sleeper struct{ done *atomic.Int64 }

func (s sleeper) Run() {
	time.Sleep(2 * time.Millisecond)
	s.done.Add(1)
}

// A restarted server knows no token. An owner's opens the pipeline, and other owners' take all the guests' places.
func TestAnEdgesTokenIsSoonVerifiedOnAPipelineFullOfGuests(t *testing.T) {
	h := engrossed{freed: make(chan struct{})}
	defer close(h.freed)
	r := newRigOf(t, h, 1, 32<<20, mirror)
	read := r.openPipe(new(connection), "", "", false, func() {})
	search := func(token string) error {
		_, err := read((&api.PipedRequest{Op: api.OpSearch, Token: []byte(token)}).Append(nil))
		return err
	}
	for life := time.Hour; search(r.minter.Lookup(life, 0)) == nil; {
		life += time.Minute
	}
	own, refused := r.greedyToken(), 0
	for range 200 {
		if search(own) != nil {
			refused++
		}
	}
	if refused >= guestSample {
		t.Errorf("%d of the edge's 200 lookups were refused", refused)
	}
}
