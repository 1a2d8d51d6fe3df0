package paged

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// fullRest is long enough for the donors of a failed load to trim their journals.
const fullRest = 10 * time.Minute

// Attempts makes one server's loads. A replica keeps its whole journal while a server loads from it, so a load that
// has filled the disk is not repeated until fullRest has passed, or a folder has a sixteenth more room.
// The zero value has made no attempt.
type Attempts struct {
	failure    error // of the last load, if that called its donors and then filled the disk
	failedAt   time.Duration
	capacities []int64 // of each folder at that time
}

// Load is the package's Load, or returns the last failure again.
func (a *Attempts) Load(ctx context.Context, h host.Host, config Config, from *Donors) error {
	if a.failure != nil && h.Uptime() < a.failedAt+fullRest && !hasGrown(a.capacities, config.capacities()) {
		return a.failure
	}
	err := Load(ctx, h, config, from)
	if *a = (Attempts{}); errors.Is(err, ErrFull) && from.called {
		*a = Attempts{err, h.Uptime(), config.capacities()}
		// Another log's store may need the room that the unfinished partitions take. The next load reports any failure.
		_, _ = config.removeLacking(h)
	}
	return err
}

func hasGrown(before, now []int64) bool {
	for i := range now {
		if now[i] > before[i]+before[i]/16 {
			return true
		}
	}
	return false
}

// capacities returns how large each folder's files could be. What cannot be measured counts as zero.
func (c *Config) capacities() (each []int64) {
	for _, disk := range c.disks() {
		free, _ := disk.Free()
		held, _ := folderBytes(disk)
		each = append(each, held+min(free, largestDisk))
	}
	return each
}
