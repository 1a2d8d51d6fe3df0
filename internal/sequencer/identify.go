package sequencer

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/kt"
)

// Identify returns the ID of the log in a stopped sequencer's folder, if its snapshot is readable.
func Identify(disk host.Disk) (log kt.Hash, known bool) {
	contents, _ := wal.Read(disk) // the snapshot comes back even if an entry after it is damaged
	var snapshot state.Snapshot
	if contents == nil || wire.Parse(contents.Snapshot.Data, &snapshot) != nil {
		return log, false
	}
	return snapshot.Log, true
}
