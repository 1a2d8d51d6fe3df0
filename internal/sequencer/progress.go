package sequencer

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Each other reason for handing over recognises one fault, and is quicker for it. This one needs no cause: a leader that
// signs nothing passes the lead round the sequencers, so the log resumes if any of them could lead it. The burden of proof
// is reversed here, since the fault may keep the followers' answers from the leader: only one that says it is unfit is passed over.

// A leader has fruitlessLooks, a progressPause apart. Counting looks leaves out the time for which its machine was frozen.
const fruitlessLooks, progressPause = 10, time.Second

const fitnessLimit = 4 * askLimit

// fitnessCall asks a sequencer whether most witnesses answer it, and most voting cells of its own layout, and its signer if it has one.
var fitnessCall = rpc.Method[discounted, reach]{Name: "sequencer-fitness", Callers: []layout.Role{layout.Sequencer}}

// discounted names the replicas whose answers show nothing, since any leader may refuse their ballots.
type discounted struct {
	Doubled []string `json:"doubled"`
	// For, unless it is empty, names the sequencer that is to answer. Any other passes the question on.
	For string `json:"for,omitempty"`
}

func (s *sequencer) serveFitness(ctx context.Context, d *discounted) (*reach, error) {
	if d.For != "" && d.For != s.env.Self.Name {
		return fitnessCall.Call(ctx, s.env.Net, d.For, &discounted{Doubled: d.Doubled}, fitnessLimit)
	}
	signer := s.signer.state()
	return &reach{(signer == nil || signer.Works) && s.reachesCells(ctx, d.Doubled) && s.reachesWitnesses(ctx)}, nil
}

func (s *sequencer) reachesCells(ctx context.Context, doubled []string) bool {
	log := s.env.Log()
	voters := slices.DeleteFunc(votingReplicas(log), func(n *layout.Node) bool { return slices.Contains(doubled, n.Name) })
	states, _ := askAll(ctx, s.env.Host, s.env.Net, protocol.ReplicaStatus, voters, askLimit) // a silent one stays nil
	return inMostCells(log, voters, func(i int) bool { return states[i] != nil })
}

func (s *sequencer) reachesWitnesses(ctx context.Context) bool {
	return len(s.env.Log().Witnesses) == 0 || s.pollWitnesses(ctx, askLimit).mostAnswer()
}

// watchProgress has a leader that should be signing heads, and is not, hand over to the next sequencer in turn.
func (s *sequencer) watchProgress(ctx context.Context) error {
	var (
		last   *leader
		size   kt.Size
		looks  int
		rounds contest
	)
	for host.Sleep(ctx, s.env.Host, progressPause) == nil {
		l, now := s.leading.Load(), s.machine.view()
		if l == nil || l != last || now.Frontier.Size != size || now.halted != "" || now.Sealed() || l.closed() != nil {
			last, size, looks, rounds = l, now.Frontier.Size, 0, contest{}
			continue
		}
		if heirs := rounds.winners(reachRounds); len(heirs) > 0 && s.node.MayHandOver() && l.isReplaceable(ctx, now) {
			l.passOn(ctx, heirs, looks-fruitlessLooks)
		}
		if looks++; looks > fruitlessLooks-reachRounds {
			rounds = s.askFitness(ctx, rounds)
		}
	}
	return ctx.Err()
}

// passOn makes one attempt to hand over, and the next tries the next heir. Once all have been tried, one that is fit
// may be out of this leader's reach. It then stands down, since its successor may reach that one.
func (l *leader) passOn(ctx context.Context, heirs []string, attempt int) {
	_ = l.node.HandOverInTurn(ctx, heirs, attempt) // success ends the reign
	if attempt <= len(heirs) || l.leading.Load() != l {
		return
	}
	if l.hearsOfFitFollower(ctx) {
		l.reign.StandDown()
	}
}

// askFitness plays one more round, which each follower wins unless it says that it is unfit.
func (s *sequencer) askFitness(ctx context.Context, before contest) contest {
	peers, after := layout.Names(s.peers()), contest{wins: map[string]int{}}
	for i, said := range s.fitnessOf(ctx, peers, peers) {
		// One that does not know the call is starting, or runs 0.6.0 and would never pass the lead on.
		if said.fit || said.err != nil && !fitnessCall.Unknown(said.err) {
			after.wins[peers[i]] = before.wins[peers[i]] + 1
		}
	}
	return after
}

// fitFollowers returns what each follower that answers says of its fitness.
func (s *sequencer) fitFollowers(ctx context.Context) map[string]bool {
	peers, fit := layout.Names(s.peers()), map[string]bool{}
	for i, said := range s.fitnessOf(ctx, peers, peers) {
		if said.err == nil {
			fit[peers[i]] = said.fit
		}
	}
	return fit
}

// fitHeirs names the followers that say that they are fit to lead. It names none until the log is warm, or while
// this leader holds the operator's word, since an heir would lack those.
func (s *sequencer) fitHeirs(ctx context.Context) []string {
	l, now := s.leading.Load(), s.machine.view()
	if l == nil || !now.warm || l.rollbackCheck.vouchedFor(now) {
		return nil
	}
	if own := s.signerState(now); own != nil && own.Trouble == "" { // an heir with a slow signer would hand the lead back
		return s.betterSigners(ctx, own)
	}
	fit := s.fitFollowers(ctx)
	return slices.DeleteFunc(layout.Names(s.peers()), func(name string) bool { return !fit[name] })
}

// hearsOfFitFollower reports whether any follower tells another that it is fit.
func (s *sequencer) hearsOfFitFollower(ctx context.Context) bool {
	var subjects, relays []string
	peers := layout.Names(s.peers())
	for _, subject := range peers {
		for _, relay := range peers {
			if relay != subject {
				subjects, relays = append(subjects, subject), append(relays, relay)
			}
		}
	}
	return slices.ContainsFunc(s.fitnessOf(ctx, subjects, relays), func(said fitness) bool { return said.fit })
}

// fitness is a follower's answer to fitnessCall.
type fitness struct {
	fit bool
	err error
}

// fitnessOf asks each of some followers at once, by way of the relay at the same index, which may be that follower itself.
func (s *sequencer) fitnessOf(ctx context.Context, subjects, relays []string) []fitness {
	answers, doubled := make([]fitness, len(subjects)), s.status().Doubled
	_ = host.Each(s.env.Host, len(subjects), len(subjects), func(i int) error { // answers has the errors
		answer, err := fitnessCall.Call(ctx, s.env.Net, relays[i], &discounted{doubled, subjects[i]}, fitnessLimit)
		answers[i] = fitness{err == nil && answer.InTouch, err}
		return nil
	})
	return answers
}

func (s *sequencer) peers() []*layout.Node {
	return slices.DeleteFunc(slices.Clone(s.env.Log().Sequencers), func(n *layout.Node) bool { return n.Name == s.env.Self.Name })
}

// isReplaceable reports whether an heir might gain something, and would lose nothing with this leader's memory. That holds the
// operator's word. It has also passed the rollback check by which lookups go on, which an heir is sure to get only if the log is warm.
func (l *leader) isReplaceable(ctx context.Context, now *view) bool {
	cause, cleared := l.rollbackCheck.pending.Load(), l.rollbackCheck.granted.Load()
	if cause != nil && (cleared || errors.Is(*cause, errUnwitnessed)) && l.reachesWitnesses(ctx) {
		return false // they would tell any leader the same
	}
	return !l.rollbackCheck.vouchedFor(now) && (!cleared || l.warm(ctx))
}
