package status

import (
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/transport/protocol"
)

// uncleared says which nodes keep a leader from moving its fence, and what to do about them. It is empty if none does.
func uncleared(leader *protocol.SequencerState) string {
	switch c := leader.Clearing; {
	case c == nil:
		return ""
	case len(c.Unconfirmed) > 0:
		return fmt.Sprintf("every sequencer must once be seen to run this release: upgrade or start %s", strings.Join(c.Unconfirmed, ", "))
	case len(c.Untold) > 0:
		return fmt.Sprintf("the leader, %s, cannot call %s, and most voters must first hear of the next labels: mend those links, or restart the leader",
			leader.Leader, strings.Join(c.Untold, ", "))
	case len(c.Silent) > 0 && c.Cleared <= leader.Move.Marks.Fenced:
		return fmt.Sprintf("%s may still answer for the next labels, and must first acknowledge the move: start, reconnect or upgrade each, "+
			"or switch its machine off and run `keyferry migrate resume --is-off %s`", strings.Join(c.Silent, ", "), strings.Join(c.Silent, ","))
	case c.AwaitsLeases:
		return "the voting cells have changed, or most of them or of the sequencers have restarted, so earlier leases must end, which takes up to idle_lease"
	}
	return ""
}

// deadLeaseholders names the servers that are down, and that the move out of a log will have to wait for.
func (r *Report) deadLeaseholders(log string) (names []string) {
	for _, n := range r.Nodes {
		if n.State == "down" && n.Log == log && slices.Contains(r.Log(log).unheard, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}
