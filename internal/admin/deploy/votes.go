package deploy

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A cell has no vote on a partition until its new holder has it. So a revision that changes the voters is refused if it
// would stop a log that is saving updates now. One that has already stopped is never refused, since the change may be the cure.

func (d *deployment) refuseLossOfVotes(before *layout.Cluster) error {
	if !d.asksLogs() {
		return nil
	}
	voters := func(log *layout.Log) []string { return layout.Names(layout.ReplicasOf(log.VotingCells())) }
	for _, log := range d.manifest.Layout.Logs {
		earlier := before.Log(log.Name)
		if earlier == nil || len(log.Sequencers) == 0 {
			continue
		}
		if err := d.checkHandOver(earlier, log); err != nil {
			return err
		}
		if !slices.Equal(voters(earlier), voters(log)) {
			if err := checkVotes(d.running.operator().SurveyNodes(context.Background(), earlier.Replicas()), earlier, log); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkVotes(survey operator.Survey, before, after *layout.Log) error {
	able := func(n *layout.Node) bool {
		s := survey[n.Name]
		return s.Ready() && !s.State.Sealed && s.State.Waiting == "" && s.State.Serves != nil && s.State.Serves.Covers(n.Partitions)
	}
	saves := func(log *layout.Log) bool {
		cells := log.VotingCells()
		unable := layout.Names(slices.DeleteFunc(layout.ReplicasOf(cells), able))
		return 2*operator.Fewest(log, cells, func(replica string) bool { return !slices.Contains(unable, replica) }) > len(cells)
	}
	awaited := slices.DeleteFunc(layout.ReplicasOf(after.VotingCells()), func(n *layout.Node) bool {
		return able(n) || !slices.ContainsFunc(before.Replicas(), func(was *layout.Node) bool { return was.Name == n.Name && !able(was) })
	})
	if len(awaited) == 0 || !saves(before) || saves(after) {
		return nil
	}
	return errWouldStop(after, awaited[0])
}

// checkHandOver is checkVotes for witnesses that leave.
func (d *deployment) checkHandOver(before, after *layout.Log) error {
	former := before.Witnesses
	if !removesWitness(before, after) {
		return nil
	}
	answering := layout.Names(former)
	_ = host.Each(host.OS{}, len(former), len(former), func(i int) error { // never fails
		if _, err := protocol.WitnessStatus.Call(context.Background(), d.running.Net(), former[i].Name, &rpc.None{}, askPatience); err != nil {
			answering[i] = ""
		}
		return nil
	})
	leader, _ := d.running.operator().Leader(context.Background(), before) // without one, the witnesses' own answers decide
	return judgeHandOver(before, after, slices.DeleteFunc(answering, func(name string) bool { return name == "" }), leader)
}

// judgeHandOver wants most of the former witnesses to hand over to the new list. One can do so only if
// it answers, the leader counts it, and it stays at its address. The leader is nil if none answered.
func judgeHandOver(before, after *layout.Log, answering []string, leader *protocol.SequencerState) error {
	needsThem := 2*len(answering) > len(before.Witnesses)
	if leader != nil {
		needsThem = leader.Reserving && !leader.Seatless && !leader.Sealed && leader.Waiting == "" && leader.Halted == ""
	}
	counts := func(name string) bool {
		passedOver := func(w protocol.WitnessStanding) bool { return w.Name == name && w.Standing != protocol.Seated }
		return slices.Contains(answering, name) && (leader == nil || !slices.ContainsFunc(leader.Witnesses, passedOver))
	}
	var awaited, moved *layout.Node
	counting, staying := 0, 0
	for _, w := range slices.Backward(before.Witnesses) {
		if counts(w.Name) {
			counting++
		}
		switch i := slices.Index(layout.Names(after.Witnesses), w.Name); {
		case i < 0:
		case !counts(w.Name):
			awaited = w
		case after.Witnesses[i].Address != w.Address:
			moved = w
		default:
			staying++
		}
	}
	switch {
	case !needsThem || staying == counting || 2*staying > len(before.Witnesses):
	case awaited != nil:
		return errWouldStop(after, awaited)
	case moved != nil:
		return api.Errorf(api.Invalid, "this would stop the updates of log %q, since %s gets a new address while another witness leaves, so nothing was changed: make two changes", after.Name, moved.Name)
	}
	return nil // checkWitnesses refuses a change that keeps too few names
}

func errWouldStop(log *layout.Log, awaited *layout.Node) error {
	return api.Errorf(api.Unavailable, "this would stop the updates of log %q while %s is down or copying, or does not count, so nothing was changed: "+
		"wait until status shows it ready; if its machine is gone, first start it on another", log.Name, awaited.Name)
}

// dateVotes sets each voter's VotesSince, in a layout that will have some revision if it gives anyone a vote. Before is nil for a new cluster.
func dateVotes(before, after *layout.Cluster, revision uint64) {
	for _, was := range cmp.Or(before, new(layout.Cluster)).Logs {
		log := after.Log(was.Name)
		if log == nil {
			continue
		}
		since := map[string]uint64{}
		for _, n := range layout.ReplicasOf(was.VotingCells()) {
			since[n.Name] = n.VotesSince
		}
		for _, n := range layout.ReplicasOf(log.VotingCells()) {
			var voted bool
			if n.VotesSince, voted = since[n.Name]; !voted {
				n.VotesSince = revision
			}
		}
	}
}
