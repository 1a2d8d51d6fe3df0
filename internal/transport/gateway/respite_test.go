package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

// stepped is a patient host whose uptime only the test advances, and whose gate gets no round until it is freed.
type stepped struct {
	patient
	uptime atomic.Int64
	freed  chan struct{}
}

func (h *stepped) Uptime() time.Duration { return time.Duration(h.uptime.Load()) }

func (h *stepped) Yield() {
	<-h.freed
	h.patient.Yield()
}

func TestAfterABurstNewMonitoringIsPutOffOnEveryWayIn(t *testing.T) {
	search, monitor := api.Request{Op: api.OpSearch}, api.Request{Op: api.OpOwnerMonitor}
	monitoring := []api.Request{monitor, {Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{search, monitor})}}
	for name, piped := range map[string]bool{"HTTP": false, "a pipeline": true} {
		t.Run(name, func(t *testing.T) {
			h := &stepped{freed: make(chan struct{})}
			r := newRigOf(t, h, 1, 1<<30, mirror)
			if piped {
				r.piped(false)
			}
			for r.scheduler.Occupied() == nil { // the lookup that is refused starts a respite
				r.scheduler.Queue(new(admission.Place), admission.Lookup, nil, unwatched{})
			}
			close(h.freed)
			if _, err := r.send(search); err != nil {
				t.Fatalf("in a respite, a search got %v", err)
			}
			for _, q := range monitoring {
				if _, err := r.send(q); !api.Is(err, api.Overloaded) || api.AsError(err).RetryAfter < 2*time.Second {
					t.Errorf("in a respite, %s got %v", q.Op, err)
				}
			}
			if calls := r.calls.Load(); calls != 1 {
				t.Errorf("the backend had %d calls", calls)
			}
			h.uptime.Add(int64(time.Minute))
			for _, q := range monitoring {
				if _, err := r.send(q); err != nil {
					t.Errorf("after the respite, %s got %v", q.Op, err)
				}
			}
		})
	}
}
