package operator

import (
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Heads do not need a voter that falls behind a move, until another voter of its partitions fails. No update is then saved
// before it has applied all that it lacks. So a move lets it catch up. See journal/a-move-waits-for-a-straggler.md.

// A voter straggles once it is a period and mostVoterLag behind. Past hopelessLag it has some fault other than load, and counts as failed.
const mostVoterLag, hopelessLag = 4 * time.Second, time.Minute

// Stragglers finds, in a run of surveys, the voters that are far behind and still apply epochs. Its zero value has seen none.
type Stragglers struct {
	lateAt map[string]kt.Size // the size that each late voter had when it was first seen to be late
}

// Find says why a move should slow down for a voter of some logs, or is empty.
func (g *Stragglers) Find(s Survey, logs ...*layout.Log) (cause string) {
	lateAt := map[string]kt.Size{}
	for _, log := range logs {
		latest := s.Latest(log)
		for _, n := range layout.ReplicasOf(log.VotingCells()) {
			voter := s[n.Name]
			if !voter.Lags(latest) || voter.State.Phase != protocol.Serving && voter.State.Phase != protocol.CatchingUp {
				continue
			}
			size, lag := voter.State.Head.Size, voter.lag(latest)
			first, known := g.lateAt[n.Name]
			if !known {
				first = size
			}
			if lateAt[n.Name] = first; size > first && lag > mostVoterLag+log.Period && lag <= hopelessLag {
				cause = n.Name + " is far behind its log, and heads would wait for it if another voter failed"
			}
		}
	}
	g.lateAt = lateAt
	return cause
}
