package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Callers share labels and give up at any time, and the leader refuses a third of the calls.
func TestABulkBatchIsConfirmedOnlyOnceItsOwnWritesAreSent(t *testing.T) {
	w, r := sim.New(t, 1), rand.New(rand.NewPCG(1, 1))
	q, sentAt, calls, confirmed := newBulkQueue(w.Operator.Host), map[epoch.LabelHash]kt.Size{}, kt.Size(0), 0
	send := func(writes protocol.Writes) (kt.Size, error) {
		if size := len(wire.Append(nil, &writes)); size > protocol.MaxSubmit {
			t.Errorf("a call has %d bytes", size)
		}
		if w.Sleep(w.Between(0, 50*time.Millisecond)); r.IntN(3) == 0 {
			return 0, []error{errHeldBack, api.Errorf(api.Unavailable, "no leader")}[r.IntN(2)]
		}
		calls++
		for i := range writes {
			sentAt[writes[i].Hash] = calls
		}
		return calls, nil
	}
	const callers = 250
	_ = host.Each(w.Operator.Host, callers, callers, func(i int) error {
		w.Sleep(w.Between(0, 5*time.Second))
		own, values := epoch.LabelHash{1, byte(i)}, []epoch.OpenedValue{{Value: make([]byte, r.IntN(protocol.MaxSubmit/4))}}
		writes := protocol.Writes{{Hash: epoch.LabelHash{0, byte(r.IntN(4))}}, {Hash: own, Values: values}}
		shown, err := q.submit(t.Context(), writes, w.Operator.Host.Uptime()+w.Between(0, time.Second), send)
		if at, sent := sentAt[own]; err == nil && (!sent || shown < at) {
			t.Errorf("a batch that call %d carried was confirmed for %d", at, shown)
		} else if err == nil {
			confirmed++
		}
		return nil
	})
	if confirmed <= int(calls) || len(q.waiting) > 0 || len(q.labels) > 0 {
		t.Errorf("%d calls confirmed %d batches, and left %d with %d labels", calls, confirmed, len(q.waiting), len(q.labels))
	}
}
