package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"sort"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// How long ago the sleepers were last online.
const (
	shortestSleep = 14 * 24 * time.Hour
	longestSleep  = population.PastSeconds / 2 * time.Second // nine months
)

// calendar relates the old log's heads to the population's past.
type calendar struct {
	archive *past.Archive
	people  population.Population
	start   kt.Timestamp // of the past
	window  kt.Timestamp // the log's monitoring window
	// The sleepers hold heads from the earliest size to the latest.
	earliest, latest kt.Size
	sealed           bool // before this drill began
}

// readCalendar asks the log itself, so it serves for a cluster that was built elsewhere too.
func readCalendar(ctx context.Context, d *Drill) (c calendar, err error) {
	c.people, c.window = d.People, kt.Timestamp(d.Site.Options().Configuration.Window.Milliseconds())
	c.archive, err = past.NewArchive(d.Site.Folder)
	if err != nil {
		return c, err
	}
	c.archive.Replicas = d.Site.Near(d.Site.Layout().Logs[0])
	phone, err := client.New(d.Site.Options())
	if err != nil {
		return c, err
	}
	now, err := phone.Refresh(ctx, 0)
	if err != nil {
		return c, err
	}
	first, err := c.archive.Head(ctx, 1)
	if err != nil {
		return c, err
	}
	c.start, c.sealed = first.Timestamp, now.Sealed
	c.earliest, err = c.archive.SizeAt(ctx, time.Now().Add(-longestSleep), now.Size)
	if err != nil {
		return c, err
	}
	if c.earliest == 0 {
		return c, errors.New("sleepers need a log with 18 months of heads: let the drill start its own cluster, or build one with `machine build`")
	}
	c.latest, err = c.archive.SizeAt(ctx, time.Now().Add(-shortestSleep), now.Size)
	return c, err
}

// bedtime draws the size of a sleeper's head.
func (c *calendar) bedtime(random *rand.Rand) kt.Size {
	return c.earliest + kt.Size(random.Uint64N(uint64(c.latest-c.earliest)+1))
}

// versions returns how many an account had in a head of the past.
func (c *calendar) versions(a population.Account, head kt.Timestamp) int {
	return sort.Search(c.people.Versions(a), func(v int) bool {
		return c.start+kt.Timestamp(1000*c.people.Second(a, kt.Version(v))) > head
	})
}

// changedLately reports whether an account gained a version within a window of a head. Any earlier
// version is in the head's last distinguished entry.
func (c *calendar) changedLately(a population.Account, head kt.Timestamp) bool {
	return c.versions(a, head-c.window) < c.versions(a, head)
}
