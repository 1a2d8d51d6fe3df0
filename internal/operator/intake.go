package operator

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// surveyLife is how long an import relies on a survey, unless it has used up the room that was found.
	surveyLife = 5 * time.Second
	// valueUnit is how many bytes of a value count as one more version.
	valueUnit = 256
)

// Intake is an import that waits while a log that takes its labels cannot answer, or has a lookup
// server that is nearly full. It is safe for concurrent use.
type Intake struct {
	Operator Operator
	// Waiting is told again and again of what the import is waiting for.
	Waiting func(obstacle string)
	// Left has the logs that the folder's latest notice ends.
	Left []chain.End

	begun    atomic.Bool  // some batch has been saved
	underWay atomic.Int64 // versions that no survey can have counted

	mu      sync.Mutex // held while waiting, so that every batch does
	room    int64      // in versions
	logs    []*layout.Log
	expires time.Duration
}

// Import is Operator.Import, but passes over a log that a recovery has left.
// A log that cannot answer before anything is saved is refused, not waited for.
func (in *Intake) Import(ctx context.Context, items []protocol.Item) (all []protocol.Outcome, _ error) {
	for len(items) > 0 {
		logs, n, versions, err := in.admit(ctx, items)
		if err != nil {
			return nil, err
		}
		outcomes, err := in.Operator.importInto(ctx, logs, items[:n])
		in.underWay.Add(-versions)
		if err != nil {
			return nil, err
		}
		in.begun.Store(true)
		all, items = append(all, outcomes...), items[n:]
	}
	return all, nil
}

// admit returns the logs to write to, and how many of the items there is room for, once there is for any.
func (in *Intake) admit(ctx context.Context, items []protocol.Item) (_ []*layout.Log, n int, versions int64, _ error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	h := in.Operator.Host
	for in.room <= 0 || h.Uptime() >= in.expires {
		underWay := in.underWay.Load()
		silence := in.findLogs(ctx)
		room, outage, full := in.survey(ctx)
		if silence != "" {
			room, outage = 0, cmp.Or(outage, silence)
		}
		in.room, in.expires = int64(room)-underWay, h.Uptime()+surveyLife
		if obstacle := cmp.Or(outage, full); obstacle != "" {
			in.Waiting(obstacle)
		}
		if outage != "" && !in.begun.Load() {
			return nil, 0, 0, api.Errorf(api.Unavailable, "%s", outage)
		}
		if in.room > 0 {
			break
		}
		if err := host.Sleep(ctx, h, Pause); err != nil {
			return nil, 0, 0, err
		}
	}
	for ; n < len(items) && versions < in.room; n++ {
		versions += int64(1 + len(items[n].Value)/valueUnit)
	}
	in.room -= versions
	in.underWay.Add(versions)
	return in.logs, n, versions, nil
}

// findLogs leaves out the logs that have ended, or that a recovery has left. It asks the later logs too, since the folder may be a colleague's
// from before the recovery. If one is silent, it may have taken over, and findLogs returns that as an obstacle.
func (in *Intake) findLogs(ctx context.Context) (silence string) {
	in.logs = slices.DeleteFunc(in.Operator.standing(), func(log *layout.Log) bool {
		if slices.ContainsFunc(in.Left, func(end chain.End) bool { return end.Log == log.ID() }) {
			return true
		}
		ending, err := in.Operator.Ending(ctx, log, in.Operator.Layout().After(log.Name))
		if ending == Unended && err != nil {
			silence = fmt.Sprintf("a later log may have taken over from %q, so start it or take it out of the cluster file: %v", log.Name, err)
		}
		return ending != Unended
	})
	return silence
}

// survey looks at the first log that is not sealed, and at the next if labels are moving there.
func (in *Intake) survey(ctx context.Context) (room uint64, outage, full string) {
	room = math.MaxUint32
	for _, log := range in.logs {
		s := in.Operator.Survey(ctx, log)
		some := func(has func(*protocol.ReplicaState) bool) bool {
			return slices.ContainsFunc(log.Replicas(), func(n *layout.Node) bool { return s[n.Name].State != nil && has(s[n.Name].State) })
		}
		if some(func(state *protocol.ReplicaState) bool { return state.Sealed }) {
			continue
		}
		fits, full := s.LookupRoom(log)
		if outage := s.Outage(log); outage != "" {
			return 0, InLog(log, outage), full
		} else if full != "" {
			return 0, "", full
		}
		room = min(room, fits)
		if !some(func(state *protocol.ReplicaState) bool { return state.Marks.Fenced > 0 }) {
			break
		}
	}
	return room, "", ""
}
