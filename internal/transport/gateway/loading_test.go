package gateway

import (
	"testing"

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
	read := must(r.openPipe(new(connection), "", string(api.OpSearch), func() {}))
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
