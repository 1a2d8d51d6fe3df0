package replica

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const fullMessage = "the log is full: its operator must move it to one with more partition_bits"

var errFull, errFilling = api.Errorf(api.TooLarge, fullMessage), api.Errorf(api.Unavailable, fullMessage)

// refusalOfValues is nil while the log has room for another. The VRF spreads the versions evenly over the
// partitions. The files' margin has room for a tombstone for each, so a full log can still be moved.
//
// errFull says that no copy of the request will be saved. A value is submitted only at a head that has
// room, so that is certain once the sequencers would take every such check for stale.
func (w *writer) refusalOfValues(head *epoch.Head) error {
	if head.Census().Versions < w.mostVersions*uint64(len(head.States)) {
		return nil
	}
	size := uint64(head.Size())
	if w.fullAt.CompareAndSwap(0, size); size < w.fullAt.Load()+protocol.CheckWindow {
		return errFilling
	}
	return errFull
}
