package dormant

import (
	"context"
	"sort"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// calendar relates the old log's heads to the population's past.
type calendar struct {
	people population.Population
	start  kt.Timestamp // of the past
	window kt.Timestamp // the log's monitoring window
	// imported says that the log has no past, and was given each account's last value as its only version.
	imported bool
}

// readCalendar asks the log itself, so it serves for a cluster that was built elsewhere too.
func readCalendar(ctx context.Context, archive *past.Archive, people population.Population, window time.Duration) (calendar, error) {
	first, err := archive.Head(ctx, 1)
	if err != nil {
		return calendar{}, err
	}
	return calendar{people, first.Timestamp, kt.Timestamp(window.Milliseconds()), time.Since(first.Now()) < pastLength/2}, nil
}

const pastLength = population.PastSeconds * time.Second

// ago returns an earlier time, or the end of the past if that was earlier still. What drills have
// written since does not follow from the seed.
func (c *calendar) ago(d time.Duration) time.Time {
	return time.UnixMilli(min(time.Now().Add(-d).UnixMilli(), int64(c.start)+(pastLength-time.Second).Milliseconds()))
}

// versions returns how many an account had in a head of the past.
func (c *calendar) versions(a population.Account, head kt.Timestamp) int {
	schedule := c.people.Schedule(a)
	return sort.Search(schedule.Versions, func(v int) bool {
		return c.start+kt.Timestamp(1000*schedule.Second(kt.Version(v))) > head
	})
}

// changedLately reports whether an account gained a version within a window of a head. Any earlier
// version is in the head's last distinguished entry.
func (c *calendar) changedLately(a population.Account, head kt.Timestamp) bool {
	return c.versions(a, head-c.window) < c.versions(a, head)
}
