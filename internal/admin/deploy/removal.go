package deploy

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt"
)

// Nobody can copy from a server that has left the cluster file, and an operator deletes its disk. So a revision may remove a log's
// servers only if running nodes show that the replicas which stay have all of the log, whether that runs, has stopped or is sealed.
// No word of the operator's stands in for theirs. Adding is always allowed, and release.go decides when a log's last cell may go.

// removal is what one revision does to a log that keeps some cell.
type removal struct{ before, after *layout.Log }

func (r removal) stays(n *layout.Node) bool {
	same := func(other *layout.Node) bool { return other.Name == n.Name }
	return slices.ContainsFunc(r.after.Replicas(), same) || slices.ContainsFunc(r.after.Lookups, same)
}

func (r removal) takesReplicas() bool {
	return r.demotes() || slices.ContainsFunc(r.before.Replicas(), func(n *layout.Node) bool { return !r.stays(n) })
}

func (r removal) votesAfter(n *layout.Node) bool {
	cell := r.after.CellOf(n.Name)
	return cell != nil && cell.Upstream == ""
}

// demotes reports whether a voter becomes a follower. That counts as its removal, since the voters later say where the log ends.
func (r removal) demotes() bool {
	return slices.ContainsFunc(layout.ReplicasOf(r.before.VotingCells()), func(n *layout.Node) bool { return r.stays(n) && !r.votesAfter(n) })
}

// lastHolders returns the lookup servers that leave together with every other holder of some partition. That partition's lookups
// would fall on the voters until new holders had copied it. A log may still give up all its lookup servers, or exchange its own for shared ones.
// The replicas of lookup cells count too, if phones would be sent only to new ones.
func (r removal) lastHolders() (leaving [][]*layout.Node) {
	if tier := r.before.ReadTier(); len(r.after.Lookups) == 0 && len(r.after.LookupCells()) > 0 && len(tier) > 0 &&
		!slices.ContainsFunc(layout.ReplicasOf(r.after.LookupCells()), func(n *layout.Node) bool { return r.before.CellOf(n.Name) != nil }) {
		return [][]*layout.Node{tier}
	}
	own := slices.DeleteFunc(slices.Clone(r.before.Lookups), func(n *layout.Node) bool { return n.Server != "" })
	shares := slices.ContainsFunc(r.after.Lookups, func(n *layout.Node) bool { return n.Server != "" })
	if len(r.before.Lookups) == 0 || len(r.after.Lookups) == 0 || shares && len(own) > 0 && !slices.ContainsFunc(own, r.stays) {
		return nil
	}
	for _, holders := range r.before.LookupHolders() {
		if !slices.ContainsFunc(holders, r.stays) {
			leaving = append(leaving, holders)
		}
	}
	return leaving
}

// needsShowing reports whether the rule applies.
func (r removal) needsShowing() bool {
	return r.after != nil && len(r.after.Cells) > 0 && (r.takesReplicas() || len(r.lastHolders()) > 0)
}

// showing is what a log's nodes say of themselves.
type showing struct {
	// has reports whether a replica has a partition, up to the end of the log.
	has func(*layout.Node, epoch.Partition) bool
	// serves reports whether a lookup server answers.
	serves func(*layout.Node) bool
}

// asListed stands for nodes that are not asked. Each is taken to be as the cluster file lists it.
var asListed = showing{func(*layout.Node, epoch.Partition) bool { return true }, func(*layout.Node) bool { return true }}

// judge applies the rule. A replica counts only for its own share, since it may be about to hand anything else to one that leaves.
func (r removal) judge(shown showing) error {
	if !r.needsShowing() {
		return nil
	}
	for _, holders := range r.lastHolders() {
		if slices.ContainsFunc(holders, shown.serves) {
			return fmt.Errorf("this removes %s, the only lookup servers or cells that hold some accounts of log %q: "+
				"add the new ones first, remove one at a time, and wait each time until status shows none resharding", strings.Join(layout.Names(holders), " and "), r.after.Name)
		}
	}
	demotes := r.demotes()
	for p := range r.before.PartitionBits.All().End {
		var keepers []*layout.Node
		for _, cell := range r.before.Cells {
			if n := cell.Holder(p); r.stays(n) && (!demotes || r.votesAfter(n)) {
				keepers = append(keepers, n)
			}
		}
		if len(keepers) == 0 {
			return fmt.Errorf("this removes a replica from every cell of log %q, and with them the only copies of some accounts: "+
				"first add a cell with an upstream, and let it catch up; if a machine is gone, start its node on another", r.after.Name)
		}
		if !slices.ContainsFunc(keepers, func(n *layout.Node) bool { return shown.has(n, p) }) {
			return api.Errorf(api.Unavailable, "this removes replicas, votes or lookup servers of log %q, and no replica that stays has shown that it has all of partition %d, so nothing was changed: "+
				"start the log's nodes, and wait until status shows %s ready; if a machine is gone, start its node on another", r.after.Name, p, some(layout.Names(keepers)))
		}
	}
	return nil
}

// refuseUnshownRemoval asks the nodes about each removal that the cluster file alone does not rule out.
func (d *deployment) refuseUnshownRemoval(before *layout.Cluster) error {
	for _, log := range before.Logs {
		r := removal{log, d.manifest.Layout.Log(log.Name)}
		if !r.needsShowing() {
			continue
		}
		if err := r.ask(context.Background(), d.running.operator(), d.running.HasVoucher(log)); err != nil {
			return err
		}
	}
	return nil
}

// ask gives the replicas a little time to reach the end that the log had when it was first asked. Unvouched says that the
// log has yet to be given its first start, so that it has no data unless a node shows otherwise.
func (r removal) ask(ctx context.Context, o operator.Operator, unvouched bool) error {
	var end kt.Size
	policy := retry.Policy{Pause: releasePatience / 20, Patience: releasePatience, If: retry.Passing}
	return retry.Run(ctx, host.OS{}, policy, func(int) error {
		if end == 0 {
			if leader, err := o.Leader(ctx, r.before); err == nil && leader.Warm {
				end = leader.Head.Size
			}
		}
		survey := o.SurveyNodes(ctx, slices.Concat(r.before.Replicas(), r.before.Lookups))
		if end == 0 {
			end = endOf(r.before, survey)
		}
		if unvouched && end == 0 && mostEpochs(r.before, survey) <= 1 {
			return r.judge(asListed)
		}
		return r.judge(showingOf(survey, end))
	})
}

// endOf returns a size that no signed head of a log exceeds, going by its replicas alone, or zero if too few answer to tell.
// Most voting cells held each epoch before its head was signed, so any most of them include one that has the last.
// A follower that has only been listed as a voter may lack it, so a replica counts once it has earned its vote.
func endOf(log *layout.Log, survey operator.Survey) kt.Size {
	sealed := slices.ContainsFunc(log.Replicas(), func(n *layout.Node) bool { return survey[n.Name].State != nil && survey[n.Name].State.Sealed })
	earned := map[string]bool{}
	for _, n := range log.Replicas() {
		earned[n.Name] = hasLoaded(survey[n.Name]) && survey[n.Name].State.VotesAs(n)
	}
	if voters := log.VotingCells(); !sealed && 2*operator.Fewest(log, voters, func(replica string) bool { return earned[replica] }) <= len(voters) {
		return 0
	}
	return mostEpochs(log, survey)
}

func mostEpochs(log *layout.Log, survey operator.Survey) (most kt.Size) {
	for _, n := range log.Replicas() {
		if state := survey[n.Name].State; state != nil {
			most = max(most, state.Cursor.Epochs)
		}
	}
	return most
}

func hasLoaded(s operator.Server) bool {
	return s.State != nil && s.State.Phase == protocol.Serving && s.State.Serves != nil
}

// showingOf counts no replica if the log's end is unknown.
func showingOf(survey operator.Survey, end kt.Size) showing {
	return showing{
		has: func(n *layout.Node, p epoch.Partition) bool {
			s := survey[n.Name]
			return end > 0 && hasLoaded(s) && s.State.Serves.Contains(p) && s.State.Cursor.Epochs >= end
		},
		serves: func(n *layout.Node) bool { return survey[n.Name].State != nil },
	}
}
