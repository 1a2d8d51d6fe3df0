package status

import (
	"math"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
)

func TestAFootprintAgreesWithTheForecastOfAMove(t *testing.T) {
	for _, labels := range []int64{80_000, 40e6} {
		m := machineInAMove{usage: deploy.Usage{UsableMemory: 33e9, MirrorInMemory: true}, labels: labels, percent: 100, limit: 40_000}
		forecast := m.forecast().Memory[0]
		from, to := Footprint{Labels: labels, Versions: 5 * labels, ValueBytes: 100}.Moved()
		if planned := from.LookupCache(2, 16) + to.LookupCache(2, 16); math.Abs(float64(planned)/float64(forecast.Mirror+forecast.Files)-1) > 1e-6 {
			t.Errorf("a plan has %d bytes where the forecast has %+v", planned, forecast)
		}
	}
}
