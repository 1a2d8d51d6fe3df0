package gateway

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// engrossed is a host whose processor gives the gate no round until it is freed.
type engrossed struct {
	host.OS
	freed chan struct{}
}

func (h engrossed) Yield() { <-h.freed }

type unwatched struct{}

func (unwatched) Wake() {}

func TestALoadingMountKeepsNoLongQueue(t *testing.T) {
	h := engrossed{freed: make(chan struct{})}
	defer close(h.freed)
	loading := true
	r := newRigOf(t, h, 1, 1<<30, mirror, func(c *Config) { c.Mount(Address{}).Loading = func() bool { return loading } })
	read := r.openPipe(new(connection), "", "", nil, func() {})
	if _, err := read(r.searchPayload("q")); err != nil {
		t.Errorf("with no queue, a lookup got %v", err)
	}
	for range 200 {
		r.scheduler.Queue(new(admission.Place), admission.Lookup, nil, unwatched{})
	}
	if _, err := read(r.searchPayload("q")); !api.Is(err, api.Overloaded) {
		t.Errorf("behind a queue, a lookup got %v", err)
	}
	loading = false
	if _, err := read(r.searchPayload("q")); err != nil {
		t.Errorf("once the mount had loaded, a lookup got %v", err)
	}
}

// The gate gets no round, so each lookup is refused in the class in which it has waited.
func TestOnlyAConnectionsFirstLookupIsUrgent(t *testing.T) {
	h := engrossed{freed: make(chan struct{})}
	defer close(h.freed)
	r, metrics := newRigOf(t, h, 1, 1<<30, mirror), prometheus.NewRegistry()
	r.scheduler.Register(metrics)
	conn := r.dial()
	for range 200 {
		r.scheduler.Queue(new(admission.Place), admission.Lookup, nil, unwatched{})
	}
	replies := bufio.NewReader(conn)
	for _, class := range []admission.Class{admission.Urgent, admission.Lookup} {
		must(fmt.Fprintf(conn, "POST %s%s HTTP/1.1\r\nHost: log\r\nContent-Length: 0\r\n\r\n", api.PathPrefix, api.OpSearch))
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
		if refused := refusals(metrics, class); refused != 1 {
			t.Errorf("%v requests were refused as %v", refused, class)
		}
	}
}

func refusals(metrics *prometheus.Registry, class admission.Class) float64 {
	for _, family := range must(metrics.Gather()) {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "keyferry_admission_refusals_total" && metric.GetLabel()[0].GetValue() == class.String() {
				return metric.GetCounter().GetValue()
			}
		}
	}
	return 0
}

// A restarted server knows no token. An owner's opens the pipeline, and other owners' take all the guests' places.
func TestAnEdgesTokenIsSoonVerifiedOnAPipelineFullOfGuests(t *testing.T) {
	h := engrossed{freed: make(chan struct{})}
	defer close(h.freed)
	r := newRigOf(t, h, 1, 32<<20, mirror)
	read := r.openPipe(new(connection), "", "", nil, func() {})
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
