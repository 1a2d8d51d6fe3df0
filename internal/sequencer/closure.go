package sequencer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A recovery closes the log that it abandons at the witnesses. If that log still runs, it must stop answering as well
// as signing, since the next log may replace any of its values. Every sequencer watches for a closure, so that
// a new leader knows of it at once. The leader of a closed log ends no epoch, admits no write and grants no lease.
// Once most witnesses hold it closed for good, the leader halts it, which no restart or emptied witness undoes.

// closurePause is the time between a sequencer's questions to the witnesses.
const closurePause = time.Second

var errUnpolled = errors.New("the leader has yet to ask the witnesses whether a recovery has closed the log")

// closure is what a sequencer has heard of its log's end.
type closure struct {
	at      []string // the witnesses that hold the log closed
	forGood []string // those of them at which no cancellation can open it
	final   bool     // whether those are most of the witnesses
	// outvoted has what some witnesses held when the others last outvoted them. The others' silence does not bring that back.
	outvoted map[string]protocol.Closure
	stamps   map[string]uint64 // the last ClosureStamp that this process has heard from each witness
}

func (s *sequencer) watchClosure(ctx context.Context) error {
	kept := s.loadClosure()
	var hidden []string
	for known := kept; ; {
		heard, silent := s.pollWithRelays(ctx, hidden)
		known, hidden = heard.closure(known, s.machine.view().Panel), silent
		s.closure.Store(new(known))
		switch l, now := s.leading.Load(), s.machine.view(); {
		case l == nil || now.halted != "" || now.Sealed():
		case known.final:
			_ = l.halt(ctx, "a recovery has closed the log for good, and sent phones to a later one: stop its nodes") // the next poll tries again
		case len(known.at) > 0: // it may have missed a cancellation, and a follower that reaches most witnesses knows
			l.yieldIfCutFromWitnesses(ctx, heard)
		}
		kept = s.keepClosure(kept, known)
		if err := host.Sleep(ctx, s.env.Host, closurePause); err != nil {
			return err
		}
	}
}

// closure adds a poll to what was known before. Silence opens nothing.
//
// Most witnesses outvote the others, which have then missed a cancellation. No cancellation explains a closure for good, and a witness
// that has restarted may have lost one with its disk. So the open witnesses outvote that only if they are a quorum of the panel, or no witness
// is left out. In the second case the log still signs nothing until the operator vouches.
func (p poll) closure(before closure, panel state.Panel) closure {
	open := p.seats(func(a answer) bool { return a.state != nil && a.state.Closure == protocol.Open })
	handOver := &state.Appoint{Seats: panel.Seating(p.names(func(answer) bool { return true }), open)}
	now, held, news := closure{stamps: p.stamps(before.stamps)}, map[string]protocol.Closure{}, false
	for _, a := range p.answers {
		switch {
		case slices.Contains(before.forGood, a.name): // no honest witness takes that back
			held[a.name] = protocol.ClosedForGood
		case a.state != nil:
			held[a.name] = a.state.Closure
		case slices.Contains(before.at, a.name):
			held[a.name] = protocol.Closed
		default:
			held[a.name] = before.outvoted[a.name]
		}
		stamp, heardBefore := before.stamps[a.name]
		closedAgain := heardBefore && a.state != nil && a.state.ClosureStamp != 0 && a.state.ClosureStamp != stamp
		if news = news || closedAgain || held[a.name] > before.outvoted[a.name]; held[a.name] != protocol.Open {
			now.at = append(now.at, a.name)
		}
		if held[a.name] == protocol.ClosedForGood {
			now.forGood = append(now.forGood, a.name)
		}
	}
	now.final = isMajority(len(now.forGood), len(p.answers))
	outvote := isMajority(len(open), len(p.answers)) && (len(now.forGood) == 0 || len(open) == len(p.answers) || panel.After(handOver).Quorum(open))
	if !now.final && (outvote || !news) {
		return closure{outvoted: held, stamps: now.stamps}
	}
	return now
}

// stamps returns the stamps that were heard before, with those of the witnesses that answered brought up to date.
func (p poll) stamps(before map[string]uint64) map[string]uint64 {
	stamps := map[string]uint64{}
	maps.Copy(stamps, before)
	for _, a := range p.answers {
		if a.state != nil {
			stamps[a.name] = a.state.ClosureStamp
		}
	}
	return stamps
}

// lacksClosure reports whether a poll shows a closure that this sequencer has yet to act on, so that it would grant leases if it led.
func (s *sequencer) lacksClosure(heard poll) bool {
	known := s.closure.Load()
	return known != nil && len(known.at) == 0 && len(heard.closure(*known, s.machine.view().Panel).at) > 0
}

// closed returns an error while a recovery has closed the log, or this sequencer has yet to ask.
func (s *sequencer) closed() error {
	known := s.closure.Load()
	if known == nil {
		return errUnpolled
	}
	if len(known.forGood) > 0 {
		return fmt.Errorf("a recovery has closed the log for good at %s: stop the log's nodes. If no recovery was made, restart those witnesses with empty data folders",
			strings.Join(known.forGood, ", "))
	}
	return errClosedAt(known.at)
}

// revocation is the refusal at which a closed log's servers give up their leases. It is nil unless the log is known to be closed.
func (s *sequencer) revocation() error {
	if known := s.closure.Load(); known != nil && len(known.at) > 0 {
		return api.Errorf(api.Halted, "a recovery has closed this log")
	}
	return nil
}

// errClosedAt is nil if no witness is named.
func errClosedAt(witnesses []string) error {
	if len(witnesses) == 0 {
		return nil
	}
	return fmt.Errorf("a recovery has closed the log at %s; finish it, or run `keyferry recover --cancel`", strings.Join(witnesses, ", "))
}
