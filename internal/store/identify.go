package store

import (
	"errors"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
)

// Identity is what a store's own files say of where they belong.
type Identity struct {
	Range *epoch.Range // nil if the manifest is missing or unreadable
	Head  *epoch.Head  // the oldest in the journal; nil if none is readable
}

// Identify reads the start of a store that no process has open, and changes nothing.
// It leaves damage for Open to report.
func Identify(h host.Host, disk host.Disk) (id Identity, err error) {
	if m, err := readManifest(disk); err == nil {
		id.Range = &m.held
	}
	names, err := ownFiles(disk)
	if err != nil {
		return id, err
	}
	j, err := journal.Open(h, disk, names)
	if err != nil {
		return id, err
	}
	_ = j.Replay(false, journal.Replayer{
		Epoch: func(*epoch.Epoch) error { return nil },
		Head:  func(head *epoch.Head) error { id.Head = head; return errors.New("one head is enough") },
	})
	return id, j.Close()
}
