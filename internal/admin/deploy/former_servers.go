package deploy

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// carryFormerServers sets FormerServers in each log that can still move. Before is nil for a new cluster.
func (d *deployment) carryFormerServers(before *layout.Cluster) {
	for _, was := range cmp.Or(before, new(layout.Cluster)).Logs {
		if log := d.manifest.Layout.Log(was.Name); log != nil && len(log.Sequencers) > 0 {
			log.Remember(mayAnswer(was, log, d.clearingOf(was)))
		}
	}
}

func hasFormerServers(cluster *layout.Cluster) bool {
	return slices.ContainsFunc(cluster.Logs, func(l *layout.Log) bool { return len(l.FormerServers) > 0 })
}

// clearingOf returns what a log's leader says of its leaseholders, which is nothing if it is not asked or is silent.
func (d *deployment) clearingOf(log *layout.Log) *protocol.Clearing {
	if d.asksLogs() && len(log.Sequencers) > 0 {
		if leader, err := d.running.operator().Leader(context.Background(), log); err == nil && leader.Clearing != nil {
			return leader.Clearing
		}
	}
	return new(protocol.Clearing)
}

// mayAnswer names the servers that may answer for a log, whatever its next layout lists. The leader adds those that an earlier release removed.
// A name goes only on the leader's word, and only when the log's servers change anyway, so that forgetting makes no revision.
func mayAnswer(was, next *layout.Log, leader *protocol.Clearing) []string {
	former := slices.Clone(was.FormerServers)
	if !slices.Equal(was.Servers(), next.Servers()) {
		former = slices.DeleteFunc(former, func(name string) bool { return slices.Contains(leader.Released, name) })
	}
	return slices.Concat(former, was.Servers(), leader.Removed)
}
