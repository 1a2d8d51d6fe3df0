package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// witnessLimit leaves room for a new connection to a witness on another continent, and for its disk.
const witnessLimit = 2 * time.Second

// errUnwitnessed marks a wait that the operator's word would end.
var errUnwitnessed = errors.New("too few witnesses have run without a break to know how far the log had come")

// poll is what the witnesses in the layout last said. Every decision about them is a pure function of a poll and the committed state.
type poll struct {
	answers  []answer
	wanted   protocol.Checkpoint // the head that they are asked to reserve, if any
	complete bool                // whether each has had the time to answer once
}

// answer is what one witness last said.
type answer struct {
	name    string
	state   *protocol.WitnessState // nil if it is silent
	willing bool                   // whether it took the last reservation that it was sent
}

func (a answer) holds(head protocol.Checkpoint) bool { return a.state != nil && a.state.Holds(head) }

func (a answer) seat() state.Seat {
	if a.state == nil {
		return state.Seat{Name: a.name}
	}
	return state.Seat{Name: a.name, Incarnation: a.state.Incarnation}
}

// standing compares what a witness holds with what the sequencers have committed.
func (a answer) standing(now *state.Snapshot) protocol.Standing {
	if a.state == nil {
		return protocol.Silent
	}
	latest := a.state.Latest()
	foreign, _ := now.Judge(kt.SignedRoot{TreeHead: kt.TreeHead{Size: latest.Size}, Root: latest.Root})
	switch {
	case a.state.Closure != protocol.Open:
		return protocol.Closing
	case latest.Size > now.Horizon(), foreign && latest.Size <= now.Frontier.Size:
		return protocol.Conflicting
	case a.state.Incarnation == 0 || !now.Panel.Counts(a.seat()):
		return protocol.Unseated
	}
	return protocol.Seated
}

func (p poll) seats(chosen func(answer) bool) (seats []state.Seat) {
	for _, a := range p.answers {
		if chosen(a) {
			seats = append(seats, a.seat())
		}
	}
	return seats
}

func (p poll) names(chosen func(answer) bool) (names []string) {
	for _, seat := range p.seats(chosen) {
		names = append(names, seat.Name)
	}
	return names
}

func standing(now *state.Snapshot, among ...protocol.Standing) func(answer) bool {
	return func(a answer) bool { return slices.Contains(among, a.standing(now)) }
}

func (p poll) mostAnswer() bool {
	return isMajority(len(p.seats(func(a answer) bool { return a.state != nil })), len(p.answers))
}

// decide reports whether the wanted head may be signed, or returns a change of the panel to commit first.
// It makes only a change that the willing witnesses can carry through, so a change never stops a log that works.
func (p poll) decide(now *state.Snapshot, vouched bool) (consent bool, change *state.Appoint) {
	panel, willing := now.Panel, p.seats(func(a answer) bool { return a.willing })
	seats := panel.Seating(p.names(func(answer) bool { return true }), willing)
	if len(seats) == 0 && len(panel.Seats) == 0 {
		return true, nil
	}
	handOver, succeed := &state.Appoint{Seats: seats}, &state.Appoint{Seats: seats, Vouched: true}
	// A first panel waits for the slower witnesses. One that it left out could be seated only with all the others' help.
	switch possible := panel.After(handOver).Quorum(willing); {
	case possible && !slices.Equal(seats, panel.Seats) && (p.complete || len(panel.Seats) > 0):
		return false, handOver
	case !possible && vouched && p.complete && p.objection(now) == nil && panel.After(succeed).Quorum(willing):
		return false, succeed
	}
	return panel.Quorum(p.seats(func(a answer) bool { return a.holds(p.wanted) })), nil
}

// obstacle says why the wanted head may not be signed, and what would help.
func (p poll) obstacle(now *state.Snapshot, log string) error {
	if err := p.objection(now); err != nil {
		return err
	}
	listed := p.names(func(answer) bool { return true })
	former := now.Panel.After(&state.Appoint{}).Outgoing
	var dropped []string
	for _, seat := range former {
		if !slices.Contains(listed, seat.Name) {
			dropped = append(dropped, seat.Name)
		}
	}
	if len(dropped) > 0 && !isMajority(len(former)-len(dropped), len(former)) {
		return fmt.Errorf("too many witnesses left before they had handed over: put %s back in the cluster file, with an empty data folder if need be",
			strings.Join(dropped, ", "))
	}
	lacking := strings.Join(p.names(func(a answer) bool { return !a.holds(p.wanted) }), ", ")
	switch _, change := p.decide(now, true); {
	case change == nil || !change.Vouched:
		return fmt.Errorf("too few witnesses have reserved head %d: bring back %s, with an empty data folder if need be", now.Frontier.Size+1, lacking)
	case lacking == "":
		return fmt.Errorf("%w; unless another copy of it runs, %s", errUnwitnessed, vouchAdvice(now, log))
	}
	return fmt.Errorf("%w; bring back %s, or else, unless another copy of the log runs, %s", errUnwitnessed, lacking, vouchAdvice(now, log))
}

// objection returns what the operator's word cannot overrule: a witness that knows better.
func (p poll) objection(now *state.Snapshot) error {
	if err := errClosedAt(p.names(standing(now, protocol.Closing))); err != nil {
		return err
	}
	if names := p.names(standing(now, protocol.Conflicting)); len(names) > 0 {
		return fmt.Errorf("a head that the sequencers lack is reserved at %s, so their disks have gone back: put back their latest disks, or recover the log",
			strings.Join(names, ", "))
	}
	return nil
}

// clears succeeds if the witnesses, or the operator in their place, rule out a head beyond all that is committed.
// A minority that objects withholds only its own votes, since what it holds cannot have been signed.
func (p poll) clears(now *state.Snapshot, log string, vouched bool) error {
	agreeing, silent := p.seats(standing(now, protocol.Seated, protocol.Unseated)), p.names(standing(now, protocol.Silent))
	if now.Panel.Quorum(agreeing) {
		return nil
	}
	if err := p.objection(now); err != nil || vouched {
		return err
	}
	hoped := slices.DeleteFunc(slices.Concat(now.Panel.Seats, now.Panel.Outgoing), func(s state.Seat) bool { return !slices.Contains(silent, s.Name) })
	// A new log asks for the word only once it could sign, since the voucher that gives it is good once.
	if now.Panel.Quorum(append(hoped, agreeing...)) || now.Unused() && len(p.answers) > 0 && !p.mostAnswer() {
		return errSilentWitnesses(silent)
	}
	if now.Unused() {
		return fmt.Errorf("the log is new, so %w; unless it has run before from these node folders, %s", errUnwitnessed, vouchAdvice(now, log))
	}
	return fmt.Errorf("%w; unless it was restored from a backup, %s", errUnwitnessed, vouchAdvice(now, log))
}

// reservedBeyond reports whether some witness has reserved a head that the sequencers have yet to sign.
func (p poll) reservedBeyond(now *state.Snapshot) bool {
	return slices.ContainsFunc(p.answers, func(a answer) bool { return a.state != nil && a.state.Reserved.Size > now.Frontier.Size })
}

func (p poll) describe(now *state.Snapshot) (witnesses []protocol.WitnessStanding) {
	for _, a := range p.answers {
		w := protocol.WitnessStanding{Name: a.name, Standing: a.standing(now)}
		if a.state != nil {
			w.Size = a.state.Latest().Size
		}
		witnesses = append(witnesses, w)
	}
	return witnesses
}

func errSilentWitnesses(names []string) error {
	return fmt.Errorf("too few witnesses have answered: start %s", strings.Join(names, ", "))
}

// vouchAdvice names the witnesses too, since the word lets each of them hand over in its predecessor's place.
func vouchAdvice(now *state.Snapshot, log string) string {
	return fmt.Sprintf("check that no witness runs twice, and run `keyferry vouch %s %d`", log, now.Frontier.Size)
}

// pollWitnesses asks each witness what it holds.
func (s *sequencer) pollWitnesses(ctx context.Context, limit time.Duration) poll {
	witnesses := s.env.Log().Witnesses
	states, _ := askAll(ctx, s.env.Host, s.env.Net, protocol.WitnessStatus, witnesses, limit) // a silent one stays nil
	p := poll{complete: true}
	for i, state := range states {
		p.answers = append(p.answers, answer{name: witnesses[i].Name, state: state})
	}
	return p
}
