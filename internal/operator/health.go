package operator

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// This file is the one test of whether a log can answer and save. The movers, the seal and `status` all ask it.

const (
	// stallSlack is how much longer than two periods a log may go without a head. It allows for the asking.
	stallSlack = time.Second

	stalled = "it has not been seen to sign a head lately, so no update is being saved"
)

// Health judges a log by a run of surveys. Servers go on answering when their log has lost its leader, has halted or
// waits after a cold start, so only a new head shows that it can save. Its zero value has seen none.
type Health struct {
	size    kt.Size
	grownAt time.Duration // by this machine's uptime, so that no two clocks are compared
	grown   bool
}

// HasSeenHead reports whether any survey so far has shown a head.
func (h *Health) HasSeenHead() bool { return h.size > 0 }

// Outage says why a log cannot answer lookups or save updates, or is empty. Faults that it is built to bear are no outage.
func (h *Health) Outage(s Survey, log *layout.Log, now time.Duration) string {
	latest := s.Latest(log)
	if size := latest.Head.Size; size > h.size {
		*h = Health{size, now, h.size > 0}
	}
	if outage := s.Outage(log); outage != "" || hasEnded(log, latest) || h.grown && now-h.grownAt <= 2*log.Period+stallSlack {
		return outage
	}
	return stalled + s.missingVote(log)
}

// missingVote reads on from stalled, if resharding may be what leaves some partition short of votes. Otherwise it is empty.
// A replica that is gaining partitions stays ready, so a count of the ready ones does not show this.
func (s Survey) missingVote(log *layout.Log) string {
	voters := log.VotingCells()
	gains := func(replica string) bool {
		return s[replica].Ready() && s[replica].State.Resharding != "" && !s[replica].State.Voting && !s[replica].State.Borrowing
	}
	names := layout.Names(layout.ReplicasOf(voters))
	first := slices.IndexFunc(names, gains)
	if first < 0 || Fewest(log, voters, func(replica string) bool { return s[replica].Ready() && !gains(replica) }) > len(voters)/2 {
		return ""
	}
	return ": " + names[first] + " has no vote on the partitions that it is gaining, and too few other voting cells are ready"
}

// hasEnded reports that a log is not meant to save any more.
func hasEnded(log *layout.Log, latest protocol.ReplicaState) bool {
	return latest.Sealed || len(log.Sequencers) == 0
}

// Latest returns the state of the replica that is furthest on.
func (s Survey) Latest(log *layout.Log) (latest protocol.ReplicaState) {
	for _, n := range log.Replicas() {
		if state := s[n.Name].State; state != nil && state.Head.Size >= latest.Head.Size {
			latest = *state
		}
	}
	return latest
}

// Outage is the part of the test that one look at a log's servers can tell.
func (s Survey) Outage(log *layout.Log) string { return s.outage(log, Server.Ready) }

// Outage counts only the servers that pass a test.
func (s Survey) outage(log *layout.Log, counts func(Server) bool) string {
	latest, voters := s.Latest(log), log.VotingCells()
	ready := func(server string) bool { return counts(s[server]) }
	current := func(server string) bool { return ready(server) && s[server].lag(latest) <= mostLag+log.Period }
	unaudited := func(replica string) bool {
		state := s[replica].State
		return state != nil && state.Phase == protocol.Serving && state.Head.Size > 0 && state.Unaudited
	}
	borrows := func(replica string) bool { return s[replica].State != nil && s[replica].State.Borrowing }
	switch copies := Fewest(log, log.Cells, ready); {
	case copies == 0 && Fewest(log, log.Cells, func(replica string) bool { return ready(replica) || unaudited(replica) }) > 0:
		return "its auditor is too far behind for phones to accept any answer"
	case copies == 0:
		return "some of its labels have no ready replica"
	case len(log.Lookups) > 0 && !slices.ContainsFunc(layout.Names(log.Lookups), current):
		return "none of its lookup servers is ready, and phones are sent to those"
	case len(log.Lookups) == 0 && len(log.LookupCells()) > 0 && Fewest(log, log.LookupCells(), current) == 0:
		return "some of its labels have no ready replica in a lookup cell, and phones are sent to those"
	case hasEnded(log, latest):
		return ""
	case Fewest(log, voters, func(replica string) bool { return borrows(replica) || ready(replica) }) <= len(voters)/2:
		return "too few of its voting cells are ready to save updates"
	case Fewest(log, voters, func(replica string) bool { return borrows(replica) || ready(replica) && s[replica].State.Waiting == "" }) <= len(voters)/2:
		return "too few of its voting cells have earned their vote since they started"
	}
	return ""
}

// Fewest returns the number of cells whose holder passes a test, for the partition with the fewest.
func Fewest(log *layout.Log, cells []*layout.Cell, test func(replica string) bool) int {
	holders := make([]int, log.PartitionBits.All().Len())
	for _, n := range layout.ReplicasOf(cells) {
		if test(n.Name) {
			for p := n.Partitions.First; p < n.Partitions.End; p++ {
				holders[p]++
			}
		}
	}
	return slices.Min(holders)
}

// Judge says why a log cannot answer lookups or save updates, or is empty. It starts from a survey, and returns the one
// that its verdict rests on. Unless too many servers are down or loading, it watches for a period and the given patience,
// until the log has a new head and enough ready servers. On a busy machine a sound server is unready between two leases,
// so one look at its readiness is no verdict.
func (o Operator) Judge(ctx context.Context, log *layout.Log, s Survey, patience time.Duration) (string, Survey) {
	if s.outage(log, Server.Answers) != "" {
		return s.Outage(log), s
	}
	var h Health
	for began := o.Host.Uptime(); ; s = o.Survey(ctx, log) {
		outage := h.Outage(s, log, o.Host.Uptime())
		if outage == "" || o.Host.Uptime()-began > patience+log.Period || host.Sleep(ctx, o.Host, min(Pause, log.Period/2)) != nil {
			return outage, s
		}
	}
}

// awaitHealth returns once a log is seen to work.
func (o Operator) awaitHealth(ctx context.Context, log *layout.Log) error {
	_, err := insist(ctx, o, func() (none struct{}, _ error) {
		if outage, _ := o.Judge(ctx, log, o.Survey(ctx, log), patience); outage != "" {
			return none, api.Errorf(api.Unavailable, "every phone would then depend on log %q, but %s", log.Name, outage)
		}
		return none, nil
	})
	return err
}
