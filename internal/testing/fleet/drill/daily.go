package drill

import (
	"context"
	"math"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// Devices says how those that monitor daily, and a wave's sleepers, are made.
type Devices struct {
	// Contacts and PerHead are those of a dormant.Group.
	Contacts, PerHead uint
	// Turn is how long it takes until a daily device's state is used again.
	Turn time.Duration
	// Mirror, if set, is the folder of a second deployment with the same past, which then takes the work.
	Mirror string
}

// openPast chooses the log in whose past devices are made.
func (d *Drill) openPast(ctx context.Context) (err error) {
	from := d.Site
	if d.Mirror != "" {
		if from, err = site.Reach(d.Mirror, site.Access{}); err != nil {
			return err
		}
		d.later(func() error { from.Close(); return nil })
	}
	archive, err := past.NewArchive(from.Folder, 0)
	if err != nil {
		return err
	}
	d.source = &dormant.Source{Archive: archive, Options: from.Options(), People: d.People, Owns: d.Shard.Owns, Violate: d.Record.Violate}
	d.source.Options.Memo = d.Site.Options().Memo
	return d.source.Open(ctx)
}

// makeDevices prepares this shard's part of so many, which last monitored between two times ago.
func (d *Drill) makeDevices(ctx context.Context, what string, all int, shortest, longest time.Duration) ([]dormant.Device, error) {
	count, began := (all+d.Shard.Count-1-d.Shard.Index)/d.Shard.Count, time.Now()
	d.source.Done.Store(0)
	defer d.every(ctx, progressPeriod*time.Second, func() { d.Say("%d of %d %s prepared", d.source.Done.Load(), count, what) })()
	devices, err := d.source.Make(ctx, dormant.Group{
		Count: count, Shortest: shortest, Longest: longest, Contacts: d.Contacts, PerHead: d.PerHead,
		Seed: d.Seed<<20 ^ uint64(d.Shard.Index),
	})
	if err == nil {
		d.Say("%d %s prepared in %.1f s", count, what, time.Since(began).Seconds())
	}
	return devices, err
}

func (d *Drill) prepareDaily(ctx context.Context) (err error) {
	if d.Mix.Monitors > 0 {
		all := max(int(math.Ceil(d.Mix.Monitors*d.Turn.Seconds())), d.Shard.Count)
		d.daily.Devices, err = d.makeDevices(ctx, "daily devices", all, load.LongestAbsence, load.LongestAbsence+time.Hour)
	}
	return err
}
