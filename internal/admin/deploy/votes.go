package deploy

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
)

// A cell has no vote on a partition until its new holder has it. So a revision that changes the voters is refused if it
// would stop a log that is saving updates now. One that has already stopped is never refused, since the change may be the cure.

func (d *deployment) refuseLossOfVotes(before *layout.Cluster) error {
	if !d.asksLogs() {
		return nil
	}
	voters := func(log *layout.Log) []string { return layout.Names(layout.ReplicasOf(log.VotingCells())) }
	for _, log := range d.manifest.Layout.Logs {
		if earlier := before.Log(log.Name); earlier != nil && len(log.Sequencers) > 0 && !slices.Equal(voters(earlier), voters(log)) {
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
	return fmt.Errorf("this would stop the updates of log %q while %s is down or copying, so nothing was changed: "+
		"wait until status shows it ready; if its machine is gone, first start it on another", after.Name, awaited[0].Name)
}
