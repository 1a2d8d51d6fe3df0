package erasures

import (
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// A record is confirmed once every replica and most witnesses of each log have held it at one moment: see Confirm.
// Answers.Whole is the matching rule for readers: keepers that satisfy it hold every confirmed record between them.

// Standing is what a keeper says of itself.
type Standing struct {
	// Refilled says that the keeper has, since it started, copied the sets of keepers that were whole.
	// It is never stored, because no node can tell that its disk was emptied or restored.
	Refilled bool
	// Serving says that the keeper is a replica which has caught up with its log.
	Serving bool

	incarnation [8]byte // drawn at each start
}

// Answers has the standing of each keeper that did all that it was asked, by name.
type Answers map[string]Standing

// Missing returns the keepers whose silence leaves a record unconfirmed. Every replica must have it, and most witnesses of each log.
func (a Answers) Missing(cluster *layout.Cluster) (names []string) {
	for _, log := range cluster.Logs {
		names = append(names, a.silent(log.Replicas())...)
		if silent := a.silent(log.Witnesses); 2*len(silent) >= len(log.Witnesses) {
			names = append(names, silent...)
		}
	}
	return names
}

func (a Answers) silent(keepers []*layout.Node) []string {
	return slices.DeleteFunc(layout.Names(keepers), func(name string) bool { _, answered := a[name]; return answered })
}

// Whole reports whether the keepers that answered hold every confirmed record between them. One refilled replica does,
// and so do most of any log's witnesses if they are refilled. After a blackout nobody is refilled. Then it takes every
// voter of every log, each serving: a log that was restored whole does not serve, so some voter has kept its disk.
func (a Answers) Whole(cluster *layout.Cluster) bool {
	voters, serving := 0, 0
	for _, log := range cluster.Logs {
		if a.refilled(log.Replicas()) > 0 || 2*a.refilled(log.Witnesses) > len(log.Witnesses) {
			return true
		}
		for _, voter := range layout.ReplicasOf(log.VotingCells()) {
			if voters++; a[voter.Name].Serving {
				serving++
			}
		}
	}
	return voters > 0 && serving == voters
}

func (a Answers) refilled(keepers []*layout.Node) (count int) {
	for _, n := range keepers {
		if a[n.Name].Refilled {
			count++
		}
	}
	return count
}

// Keepers returns the replicas and witnesses of every log.
func Keepers(cluster *layout.Cluster) []*layout.Node {
	return slices.DeleteFunc(cluster.Nodes(), func(n *layout.Node) bool { return !slices.Contains(keeperRoles, n.Role) })
}
