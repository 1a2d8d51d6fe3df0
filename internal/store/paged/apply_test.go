package paged

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

func TestAnEpochIsAppliedOnTheSchedulersCores(t *testing.T) {
	m := newModel(t, 1, 4).grow(2, 10)
	config, metrics := m.config(), prometheus.NewRegistry()
	config.Scheduler = admission.New(host.OS{}, 2, admission.Unlimited)
	config.Scheduler.Register(metrics)
	s := must(m.load(config))
	epochs := func() float64 {
		for _, family := range must(metrics.Gather()) {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "keyferry_admission_turn_seconds_total" && metric.GetLabel()[0].GetValue() == admission.Epoch.String() {
					return metric.GetCounter().GetValue()
				}
			}
		}
		return 0
	}
	before := epochs()
	e, head := m.commit(m.writes(10)...)
	if err := m.follow(s, e, head); err != nil || epochs() <= before {
		t.Errorf("the epoch was charged %v s, and ended with %v", epochs()-before, err)
	}
}

// The same few labels are asked for again and again, while their pages fill and their shards are swept.
func TestARememberedTrailIsNeverOutOfDate(t *testing.T) {
	for _, memory := range []int64{1 << 16, 1 << 20, 1 << 24} {
		m := newModel(t, 4, 0).grow(9, 30)
		config := m.config()
		config.Memory = memory
		s := must(m.load(config))
		loaded := m.frontier.Size
		for range 50 {
			size := m.frontier.Size
			e, head := m.commit(m.writes(12)...)
			must(0, s.Apply(new(s.config.Share.Of(*e))))
			for i := range 24 {
				m.compareLabel(s, i/3, max(loaded, size-kt.Size(m.IntN(lag))))
			}
			must(0, s.Confirm(head))
		}
	}
}
