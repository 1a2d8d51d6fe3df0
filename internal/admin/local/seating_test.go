package local_test

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
)

// A roll goes by readiness alone, and the next node may stay down for minutes. The period is the default,
// so that seating a witness takes longer than stopping the next.
func TestUpdatesGoOnWhileEachWitnessStopsAsSoonAsTheLastIsReady(t *testing.T) {
	t.Parallel()
	c, err := local.Up(t.Context(), t.TempDir(), local.Shape{Logs: 1, Sequencers: 1, Cells: 1, Witnesses: 3, PartitionBits: 2, Cores: 2})
	r := &rig{T: t, Cluster: c}
	r.must(err)
	t.Cleanup(r.close)
	r.alice = r.phone()
	for _, name := range layout.Names(r.Layout().Logs[0].Witnesses) {
		r.must(r.Stop(r.Context(), name))
		r.update()
		r.must(r.Start(r.Context(), name))
		r.must(r.WaitReady(r.Context(), name))
	}
}
