package drill

import (
	"bytes"
	"os"
	"runtime/pprof"
	"slices"
	"strings"

	"github.com/google/pprof/profile"

	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// startProfile begins a CPU profile of the generator. The function that it returns ends the profile, saves it if that was asked
// for, and returns the edge's share of it. A process can have only one, so a second run in a test gets a share of zero.
func (s *Session) startProfile() (end func() (edgeShare float64, _ error)) {
	var recorded bytes.Buffer
	if err := pprof.StartCPUProfile(&recorded); err != nil {
		return func() (float64, error) { return 0, nil }
	}
	return func() (float64, error) {
		pprof.StopCPUProfile()
		parsed, err := profile.ParseData(recorded.Bytes())
		if err != nil {
			return 0, err
		}
		if s.Profile != "" {
			err = os.WriteFile(s.Profile, recorded.Bytes(), 0o644)
		}
		return edgeShare(parsed), err
	}
}

// edgeShare returns the edge's part of the samples. It leaves out those of the scheduler and the collector, and so divides their time in proportion.
func edgeShare(p *profile.Profile) float64 {
	inProgram := func(l *profile.Location) bool {
		return slices.ContainsFunc(l.Line, func(line profile.Line) bool { return strings.HasPrefix(line.Function.Name, "keyferry") })
	}
	var edge, all int64
	for _, sample := range p.Sample {
		if sample.Label[site.EdgeLabel] != nil {
			edge += sample.Value[0]
		} else if !slices.ContainsFunc(sample.Location, inProgram) {
			continue
		}
		all += sample.Value[0]
	}
	return float64(edge) / float64(max(all, 1))
}
