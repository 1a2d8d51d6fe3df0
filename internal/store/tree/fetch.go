package tree

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// ErrDiskBusy refuses a search that needs the disk, while too many others wait for it.
var ErrDiskBusy = errors.New("too many searches wait for the disk")

const (
	// diskPlaces is how many searches may make their first read at once. Each holds a thread, and epochs' reads queue behind theirs.
	diskPlaces = 16
	// diskQueueLength is how many more may wait. They hold a small part of a server's memory for lookups.
	diskQueueLength = 1024
	// DiskPatience is their longest wait.
	DiskPatience = 250 * time.Millisecond
)

// Turn is a search's leave to compute.
type Turn interface {
	// Aside runs a wait that uses no processor, and returns an error if that does, or if the search may not go on.
	Aside(wait func() error) error
}

// fetch brings some pieces in from the disk, side by side. The reader may be nil.
//
// A search queues for its first fetch, and is refused if the disk has too much to do. So those whose pages are cached keep
// their memory and their speed in any shortage. Its later fetches do not queue, since a refusal would waste the first.
func (r *Reader) fetch(pieces ...[]byte) error {
	if r == nil || r.Turn == nil {
		fetchAll(pieces)
		return nil
	}
	wanted := slices.Clone(pieces) // so that the caller's list stays on its stack
	err := r.Turn.Aside(func() error {
		if !r.admitted {
			if err := r.tree.diskQueue.Take(context.Background(), DiskPatience); err != nil {
				return err
			}
			defer r.tree.diskQueue.Release()
			r.admitted = true
		}
		fetchAll(wanted)
		return nil
	})
	if err != nil {
		return ErrDiskBusy
	}
	return nil
}

func fetchAll(pieces [][]byte) {
	for _, piece := range pieces[1:] {
		host.Prefetch(piece)
	}
	for _, piece := range pieces {
		host.Resident(piece)
	}
}
