package sequencer

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Raft keeps a leader for as long as the other sequencers hear it, though the cells may not. A replica that cannot
// reach the leader takes its vote, or its wish for a lease, to the next sequencer. So a follower can tell that
// it would do better.

const (
	// contactMemory covers a replica's round of five sequencers, of which three are silent.
	contactMemory = 2500 * time.Millisecond
	// A leader that has waited stuckAfter compares itself with its followers after each reachPause.
	stuckAfter, reachPause = 1500 * time.Millisecond, 500 * time.Millisecond
	// A follower takes over once it has done better in reachRounds in a row. A slow replica answers one call and
	// misses the next, so one round shows nothing. By the last, what a follower heard while it led no longer counts.
	reachRounds = 4
	// After decisiveRounds the log has been down for far longer than a change of leader takes, so that needs no budget.
	decisiveRounds = 4 * reachRounds
)

// reachCall asks a sequencer whether it is in touch with enough cells to lead.
var reachCall = rpc.Method[rivalry, reach]{Name: "sequencer-reach", Callers: []layout.Role{layout.Sequencer}}

// rivalry names the replicas that the leader is in touch with. They have no reason to call anyone else.
type rivalry struct {
	Heard []string `json:"heard"`
}

type reach struct {
	InTouch bool `json:"in_touch"`
}

// contacts is when each replica last called with something for the leader.
type contacts struct{ uptimes sync.Map }

func (c *contacts) note(caller layout.Identity, now time.Duration) {
	if caller.Role == layout.Replica {
		c.uptimes.Store(caller.Name, now)
	}
}

func (c *contacts) recent(replica string, now time.Duration) bool {
	last, heard := c.uptimes.Load(replica)
	return heard && now-last.(time.Duration) < contactMemory
}

// inTouch names the voting replicas that answer this sequencer's calls, of those that have lately called it and
// some others. It reports whether they are most cells for every partition.
func (s *sequencer) inTouch(ctx context.Context, others []string) (names []string, enough bool) {
	log, now := s.env.Log(), s.env.Host.Uptime()
	callers := slices.DeleteFunc(votingReplicas(log), func(n *layout.Node) bool {
		return !s.contacts.recent(n.Name, now) && !slices.Contains(others, n.Name)
	})
	states, _ := askAll(ctx, s.env.Host, s.env.Net, protocol.ReplicaStatus, callers, askLimit) // a silent one stays nil
	for i, state := range states {
		if state != nil {
			names = append(names, callers[i].Name)
		}
	}
	return names, inMostCells(log, callers, func(i int) bool { return states[i] != nil })
}

func votingReplicas(log *layout.Log) (replicas []*layout.Node) {
	for _, cell := range log.VotingCells() {
		replicas = append(replicas, cell.Replicas...)
	}
	return replicas
}

// inMostCells reports whether, for every partition, the voting replicas that count are in a majority of the cells.
func inMostCells(log *layout.Log, replicas []*layout.Node, counts func(i int) bool) bool {
	cells := make([]int, log.PartitionBits.All().Len()) // by partition
	for i, replica := range replicas {
		for p := replica.Partitions.First; p < replica.Partitions.End && counts(i); p++ {
			cells[p]++
		}
	}
	return isMajority(slices.Min(cells), len(log.VotingCells()))
}

// watchReach has a leader that waits for the cells in vain hand over to a follower that is in touch with them.
// It also watches the clocks.
func (s *sequencer) watchReach(ctx context.Context) error {
	type wait struct {
		leader *leader
		size   kt.Size
	}
	var (
		last   wait
		since  time.Duration
		rounds contest
	)
	for host.Sleep(ctx, s.env.Host, reachPause) == nil {
		s.inheritTime(ctx)
		s.confirmTime(ctx, s.machine.view())
		l, now, uptime := s.leading.Load(), s.machine.view(), s.env.Host.Uptime()
		if l != nil {
			s.yieldIfClockIsWrong(ctx, now)
		}
		waits := l != nil && now.halted == "" && !now.Sealed() && (now.Pending != nil || !l.rollbackCheck.granted.Load())
		switch this := (wait{l, now.Frontier.Size}); {
		case !waits:
			last = wait{}
		case this != last:
			last, since, rounds = this, uptime, contest{}
		case uptime-since >= stuckAfter:
			rounds = s.compareReach(ctx, rounds)
			if fit := s.rivals(ctx, rounds); len(fit) > 0 {
				s.env.Logger.Warn("handing over, since the cells are in touch with other sequencers and not with this one", "peers", fit)
				_ = s.node.HandOverTo(ctx, fit) // the next round tries again
			}
		}
	}
	return ctx.Err()
}

// rivals names the followers to which a contest would have the leader hand over now. After many changes of leader, one that
// reaches the witnesses too goes first, or the lead could pass to and fro between two that each lack something.
func (s *sequencer) rivals(ctx context.Context, rounds contest) []string {
	if s.node.MayHandOver() {
		return rounds.winners(reachRounds)
	}
	winners := rounds.winners(decisiveRounds)
	if len(winners) == 0 {
		return nil
	}
	said := s.fitFollowers(ctx)
	both := slices.DeleteFunc(slices.Clone(winners), func(name string) bool { fit, told := said[name]; return told && !fit })
	fit := slices.DeleteFunc(layout.Names(s.peers()), func(name string) bool { return !said[name] })
	switch {
	case len(both) > 0:
		return both
	case len(fit) > 0:
		return fit
	}
	return winners
}

// yieldIfClockIsWrong hands over to a follower that has the log's time, if this leader does not. A node checks
// certificates by its own clock. So this one may be refusing every new connection, while those that are open keep it in office.
func (s *sequencer) yieldIfClockIsWrong(ctx context.Context, now *view) {
	const slack = time.Hour
	own := s.env.Host.Now()
	logTime, err := agreedTime(s.node.Clocks(), len(s.env.Log().Sequencers), own) // which timestamps follow until one is confirmed
	if booted := s.booted.Load(); booted != nil {
		logTime = booted.Add(s.env.Host.Uptime())
	} else if err != nil || logTime.Sub(time.UnixMilli(int64(now.Last().Timestamp))).Abs() > slack {
		return
	}
	if off := own.Sub(logTime); off.Abs() > 2*slack { // so that the heir does not hand back
		if fit := s.node.PeersNear(logTime, slack); len(fit) > 0 {
			s.env.Logger.Warn("handing over, since this machine's clock is wrong", "by", off)
			_ = s.node.HandOverTo(ctx, fit) // the next round tries again
		}
	}
}

// contest is the outcome of the rounds in which a waiting leader has compared its reach with its followers'.
type contest struct {
	heard []string       // the replicas that the leader was in touch with in the last round
	wins  map[string]int // by follower, the rounds in a row in which it was in touch with the cells and the leader was not
}

func (c contest) winners(rounds int) (names []string) {
	for name, wins := range c.wins {
		if wins >= rounds {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// compareReach plays one more round. All the sequencers ask the replicas at once, so that a slow replica fails them alike.
func (s *sequencer) compareReach(ctx context.Context, before contest) contest {
	after, names := contest{wins: map[string]int{}}, layout.Names(s.env.Log().Sequencers)
	self, inTouch := slices.Index(names, s.env.Self.Name), make([]bool, len(names))
	_ = host.Each(s.env.Host, len(names), len(names), func(i int) error { // a silent one is not in touch
		if i == self {
			after.heard, inTouch[i] = s.inTouch(ctx, nil)
			return nil
		}
		answer, err := reachCall.Call(ctx, s.env.Net, names[i], &rivalry{before.heard}, 2*askLimit)
		inTouch[i] = err == nil && answer.InTouch
		return err
	})
	for i, name := range names {
		if self >= 0 && inTouch[i] && !inTouch[self] {
			after.wins[name] = before.wins[name] + 1
		}
	}
	return after
}
