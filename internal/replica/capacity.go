package replica

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// usualMostVersions is how many versions a partition takes. Its files have room for twice that. A replica that
// cannot write one exits, and so would every other copy, so the log has to refuse values first.
const usualMostVersions = 15_000_000

const fullMessage = "the log is full: its operator must move it to one with more partition_bits"

var errFull, errFilling = api.Errorf(api.TooLarge, fullMessage), api.Errorf(api.Unavailable, fullMessage)

// fillingTime outlasts a write that was let in before the log was full, unless the log stalls for longer.
const fillingTime = 3 * protocol.WriteLimit

// refusalOfValues is nil while the log has room for another. The VRF spreads the versions evenly over the
// partitions. The files' margin has room for a tombstone for each, so a full log can still be moved.
//
// errFull says that nothing was saved. At first that is not certain, since another copy of the request may be under way.
func (w *writer) refusalOfValues(head *epoch.Head) error {
	if head.Census().Versions < w.mostVersions*uint64(len(head.States)) {
		return nil
	}
	now := w.env.Host.Uptime()
	if w.filledBy.CompareAndSwap(0, int64(now+fillingTime)); int64(now) < w.filledBy.Load() {
		return errFilling
	}
	return errFull
}
