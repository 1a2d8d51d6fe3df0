package replica

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
)

// usualMostVersions is how many versions a partition takes. Its files have room for twice that. A replica that
// cannot write one exits, and so would every other copy, so the log has to refuse values first.
const usualMostVersions = 15_000_000

var errFull = api.Errorf(api.TooLarge, "the log is full: its operator must move it to one with more partition_bits")

// isFull reports whether a log has no room for another value. The VRF spreads the versions evenly over the
// partitions. The files' margin has room for a tombstone for each, so a full log can still be moved.
func (w *writer) isFull(head *epoch.Head) bool {
	return head.Census().Versions >= w.mostVersions*uint64(len(head.States))
}
