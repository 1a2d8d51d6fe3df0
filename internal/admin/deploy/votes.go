package deploy

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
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

func checkVotes(survey move.Survey, before, after *layout.Log) error {
	able := func(n *layout.Node) bool {
		s := survey[n.Name]
		return s.Ready() && !s.State.Sealed && s.State.Waiting == "" && s.State.Serves != nil && s.State.Serves.Covers(n.Partitions)
	}
	saves := func(log *layout.Log) bool {
		cells := log.VotingCells()
		unable := layout.Names(slices.DeleteFunc(layout.ReplicasOf(cells), able))
		return 2*move.Fewest(log, cells, func(replica string) bool { return !slices.Contains(unable, replica) }) > len(cells)
	}
	awaited := slices.DeleteFunc(layout.ReplicasOf(after.VotingCells()), func(n *layout.Node) bool {
		return able(n) || !slices.ContainsFunc(before.Replicas(), func(was *layout.Node) bool { return was.Name == n.Name && !able(was) })
	})
	if len(awaited) == 0 || !saves(before) || saves(after) {
		return nil
	}
	return errWouldStop(after, awaited[0])
}

// checkHandOver is checkVotes for witnesses that leave. Most of the former ones must stay and answer, to hand over to the new list.
func (d *deployment) checkHandOver(before, after *layout.Log) error {
	leaves := func(w *layout.Node) bool { return !slices.Contains(layout.Names(after.Witnesses), w.Name) }
	former := before.Witnesses
	if !slices.ContainsFunc(former, leaves) {
		return nil
	}
	silence := make([]error, len(former))
	_ = host.Each(host.OS{}, len(former), len(former), func(i int) error { // silence has the errors
		_, silence[i] = protocol.WitnessStatus.Call(context.Background(), d.running.Net(), former[i].Name, &rpc.None{}, askPatience)
		return nil
	})
	isSilent := func(w *layout.Node) bool { return silence[slices.Index(former, w)] != nil }
	areMost := func(some []*layout.Node) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(some), isSilent)) > len(former)
	}
	staying := slices.DeleteFunc(slices.Clone(former), leaves)
	if i := slices.IndexFunc(staying, isSilent); i >= 0 && areMost(former) && !areMost(staying) {
		return errWouldStop(after, staying[i])
	}
	return nil
}

func errWouldStop(log *layout.Log, awaited *layout.Node) error {
	return api.Errorf(api.Unavailable, "this would stop the updates of log %q while %s is down or copying, so nothing was changed: "+
		"wait until status shows it ready; if its machine is gone, first start it on another", log.Name, awaited.Name)
}
