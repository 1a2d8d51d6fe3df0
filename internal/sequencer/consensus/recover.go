package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/retry"
)

// A node cannot tell that its disk is old. So after every start it asks enough peers to meet
// every majority that it was part of, and takes their highest term and their best log.
//
// That covers what was decided. It does not cover a peer that stayed silent, and that may still
// be counting a vote or an acknowledgement which this node has forgotten. So unless every peer
// answers, the others are first made to leave all such terms behind.
//
// Nor can a node tell that its predecessor has stopped. So each peer refuses that process before it answers,
// and passes the refusal on with every message. See package incarnation.

const (
	// termLeap outruns any term in which a silent peer can be counting votes, since a pre-vote is granted for at most half as far.
	termLeap   = 1000
	retryPause = 100 * time.Millisecond
	fetchLimit = 10 * time.Second
	// A peer flushes its disk before it answers a survey, and that disk may be slow. So each attempt doubles the limit.
	// After surveyLimits attempts it starts again from the least, since the peer may instead be down.
	surveyLimits = 4
	// leapPause comes before each leap. A leap deposes the leader, and a node may be restarting in a loop.
	leapPause = 2 * time.Second
)

var (
	errTooFew    = errors.New("too few sequencers with a log have answered")
	errNeedsAll  = errors.New("sequencers that start together need an answer from every other; start one that is gone for good with an empty data folder")
	errUnsettled = errors.New("the sequencers have yet to agree on which of their processes count")
)

// surveyAnswer is a peer's answer to a survey.
type surveyAnswer struct {
	*peer
	position
}

func (n *Node[Result]) recover(ctx context.Context) error {
	const attemptsPerWarning = 50
	consult := func(leap bool) (verdict, error) {
		return retry.Do(ctx, n.env.Host, retry.Policy{Pause: retryPause, If: func(error) bool { return n.roster.Err() == nil }}, func(attempt int) (verdict, error) {
			v, err := n.consultPeers(ctx, leap, callLimit<<(attempt%surveyLimits))
			if err != nil && (attempt+1)%attemptsPerWarning == 0 {
				n.env.Logger.Warn("still recovering", "cause", err)
			}
			return v, err
		})
	}
	v, err := consult(false)
	if err == nil && !v.binding {
		// A node that cannot start must find that out before it deposes anybody.
		if err = n.wal.Rehearse(v.log); err == nil {
			v, err = consult(true)
		}
	}
	if err != nil {
		return cmp.Or(n.roster.Err(), err)
	}
	return n.adopt(v.log, v.term)
}

// verdict is the best log and the highest term among enough peers.
type verdict struct {
	log  *wal.Log
	term uint64
	// binding says that they honour every promise that this node has ever made. That takes every peer, or a leap.
	binding bool
}

// consultPeers makes the peers leap if that is needed and allowed. The limit is on each survey.
func (n *Node[Result]) consultPeers(ctx context.Context, leap bool, limit time.Duration) (v verdict, err error) {
	if leap {
		if err := host.Sleep(ctx, n.env.Host, leapPause); err != nil {
			return v, err
		}
	}
	if n.surveyed.Load() { // the claim may now fail, and its predecessor must not take it for dead
		n.env.Host.Go(func() { n.roster.Announce(ctx) })
	}
	if err := n.roster.Claim(ctx); err != nil {
		return v, err
	}
	attempt, finish := context.WithCancel(ctx)
	defer finish()
	n.env.Host.Go(func() { n.roster.StayHeard(attempt) })
	answers, err := n.surveyPeers(ctx, n.peers, 0, limit)
	v.binding = leap || len(answers) == len(n.peers)
	if err == nil && leap && len(answers) < len(n.peers) {
		var reachable []*peer
		for _, s := range answers {
			reachable = append(reachable, s.peer)
		}
		answers, err = n.surveyPeers(ctx, reachable, n.highestTerm(answers)+termLeap, limit)
	}
	if err != nil {
		return v, err
	}
	v.log, v.term = n.found, n.highestTerm(answers)
	if len(answers) > 0 {
		best := slices.MaxFunc(answers, func(a, b surveyAnswer) int { return a.last.Compare(b.last) })
		v.log, err = n.fetchLog(ctx, best)
	}
	return v, err
}

func (n *Node[Result]) highestTerm(answers []surveyAnswer) uint64 {
	term := n.saved.Load()
	for _, s := range answers {
		term = max(term, s.term)
	}
	return term
}

// surveyPeers returns the answers of the peers, if they are enough. A superseded process counts as silent.
func (n *Node[Result]) surveyPeers(ctx context.Context, peers []*peer, floor uint64, limit time.Duration) ([]surveyAnswer, error) {
	answers, q := make([]surveyAnswer, len(peers)), &question{floor, n.roster.Stamp()}
	silence := host.Each(n.env.Host, len(peers), len(peers), func(i int) error {
		answer, err := survey.Call(ctx, n.env.Net, peers[i].name, q, limit)
		if err == nil && answer.stamp.ID.Legacy() {
			return errOutdated(peers[i].name)
		} else if err == nil {
			n.surveyed.Store(true)
			answers[i] = surveyAnswer{peers[i], *answer}
			n.roster.Learn(answer.stamp.Known)
		}
		return err
	})
	known := n.ofSequencers(n.roster.Stamp().Known)
	if known.Supersedes(n.env.Self.Name, q.stamp.ID) {
		return nil, errUnsettled
	}
	answers = slices.DeleteFunc(answers, func(s surveyAnswer) bool {
		if s.peer == nil {
			return true
		}
		refusal := n.roster.Admit(s.name, s.stamp.ID)
		silence = cmp.Or(silence, refusal)
		return refusal != nil
	})
	if err := checkSurvey(n.size, known, answers); err != nil {
		return nil, errors.Join(err, silence)
	}
	return answers, n.roster.Sync(ctx)
}

// checkSurvey decides whether a member of a group may start from some answers, given the incarnations that it knows.
// It needs three logs in a group of five, and two in a group of three.
func checkSurvey(size int, known incarnation.Table, answers []surveyAnswer) error {
	var stamps []incarnation.Stamp
	logs, settled := 0, true
	for _, s := range answers {
		if stamps = append(stamps, s.stamp); s.hasLog() {
			logs++
		}
		// A peer that had not heard of some start may since have taken entries from the process before that one.
		names := slices.Collect(maps.Keys(known))
		settled = settled && maps.Equal(s.stamp.Known.Only(names...), known)
	}
	switch needed := min(size-1, size-size/2); {
	case logs < needed:
		return fmt.Errorf("%w (%d of the %d needed)", errTooFew, logs, needed)
	case !incarnation.Enough(size, stamps):
		return errNeedsAll
	case !settled:
		return errUnsettled
	}
	return nil
}

// fetchLog returns the node's own log if it is as good as the peer's was, and otherwise the peer's.
func (n *Node[Result]) fetchLog(ctx context.Context, from surveyAnswer) (*wal.Log, error) {
	log := &wal.Log{}
	if n.found != nil {
		log = &wal.Log{Snapshot: n.found.Snapshot, Entries: slices.Clone(n.found.Entries)}
	}
	for log.Last().Compare(from.last) < 0 {
		page, err := fetch.Call(ctx, n.env.Net, from.name, new(log.Last()), fetchLimit)
		switch {
		case err != nil:
			return nil, err
		case page.Snapshot.ID != log.Last():
			log = page
		case len(page.Entries) == 0:
			return nil, fmt.Errorf("the log of %s has been cut back since it answered", from.name)
		default:
			log.Entries = append(log.Entries, page.Entries...)
		}
	}
	return log, nil
}

// adopt writes the log afresh, even if it is the one that was read, and starts Raft.
// A crash in between leaves the old log, and the node recovers again.
func (n *Node[Result]) adopt(log *wal.Log, term uint64) (err error) {
	if err := n.machine.Restore(log.Snapshot.Data); err != nil {
		return err
	}
	// The peer may have gone on to a later term between its answer and the last page of its log.
	term = max(term, log.Last().Term)
	if err := n.saveTerm(term); err != nil {
		return err
	}
	if err := n.wal.Replace(log); err != nil {
		return err
	}
	n.found = nil
	n.drive(func() {
		err = n.start(log)
		n.roster.Join()
	})
	n.env.Logger.Info("recovered", "term", term, "index", log.Last().Index)
	return err
}
