package operator

import (
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A server that lacks one head may be just about to get it. It lags if it lacks two, and more than leastLag of the log.
const leastLag = time.Second

// Strain says why a move should slow down for a log's sake, or is empty. Every server must apply every epoch of a
// move, so only the fence can give relief. But some machine is always slow, and requests go round it. So the move
// slows only if most of the lookup servers lag, or all of a partition's holders in lookup cells, or for a voter that some partition's majority cannot do without.
//
// A lookup server that keeps up with its log holds nothing, however short of processors it is. Epochs are a small part
// of its work, and its lookups get cheaper only when the move has ended.
func (s Survey) Strain(log *layout.Log) string {
	latest := s.Latest(log)
	trouble := func(n *layout.Node) string { return s[n.Name].trouble(latest) }
	fit := func(n *layout.Node) bool { return trouble(n) == "" }
	// A server that is far behind has some fault other than load, and is not asked much.
	absent := func(n *layout.Node) bool { return !s[n.Name].Answers() || s[n.Name].lag(latest) > mostLag+log.Period }

	lookups := slices.DeleteFunc(slices.Clone(log.Lookups), absent)
	if len(lookups) == 0 && len(log.Lookups) > 0 { // they load from the disks that a move keeps busy
		return fmt.Sprintf("the lookup servers of the %s log have yet to load", log.Name)
	}
	keepsUp := func(n *layout.Node) bool { return !s[n.Name].Lags(latest) }
	if slow := slices.DeleteFunc(slices.Clone(lookups), keepsUp); 2*len(slow) > len(lookups) {
		return slow[0].Name + " cannot keep up with its log, like most lookup servers"
	}
	cells, lookupCells := log.VotingCells(), log.LookupCells()
	for all := log.PartitionBits.All(); all.First < all.End; all.First++ {
		holders := slices.DeleteFunc(layout.HoldersIn(lookupCells, all.First), absent)
		if len(log.Lookups) == 0 && len(holders) > 0 && !slices.ContainsFunc(holders, keepsUp) {
			return holders[0].Name + " cannot keep up with its log, and nor can any other lookup cell's holder of its labels"
		}
		voters := slices.DeleteFunc(layout.HoldersIn(cells, all.First), absent)
		if slow := slices.DeleteFunc(slices.Clone(voters), fit); len(slow) > 0 && 2*(len(voters)-len(slow)) <= len(cells) {
			return fmt.Sprintf("%s %s, and heads need its vote", slow[0].Name, trouble(slow[0]))
		}
	}
	return ""
}

// trouble says how a server that answers is too slow, or is empty.
func (s Server) trouble(latest protocol.ReplicaState) string {
	switch {
	case s.State.Strained:
		return "is short of processors for lookups or updates"
	case s.Lags(latest):
		return "cannot keep up with its log"
	}
	return ""
}

// Lags reports whether the server is known to be behind the latest head.
func (s Server) Lags(latest protocol.ReplicaState) bool {
	return s.State != nil && s.State.Head.Size+1 < latest.Head.Size && s.lag(latest) > leastLag
}

// lag returns how much older the server's head is than the latest.
func (s Server) lag(latest protocol.ReplicaState) time.Duration {
	return time.Duration(latest.Timestamp-min(s.State.Timestamp, latest.Timestamp)) * time.Millisecond
}
