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

// MakeDevices prepares this shard's part of a group. The drill supplies the group's Contacts, PerHead and Seed.
func (d *Drill) MakeDevices(ctx context.Context, what string, g dormant.Group) ([]dormant.Device, error) {
	count, began := (g.Count+d.Shard.Count-1-d.Shard.Index)/d.Shard.Count, time.Now()
	d.source.Done.Store(0)
	defer d.every(ctx, progressPeriod*time.Second, func() { d.Say("%d of %d %s prepared", d.source.Done.Load(), count, what) })()
	g.Count, g.Contacts, g.PerHead, g.Seed = count, d.Contacts, d.PerHead, d.Seed<<20^uint64(d.Shard.Index)
	devices, err := d.source.Make(ctx, g)
	if err == nil {
		d.Say("%d %s prepared in %.1f s", count, what, time.Since(began).Seconds())
	}
	return devices, err
}

func (d *Drill) prepareDaily(ctx context.Context) (err error) {
	if d.Mix.Monitors > 0 {
		all := max(int(math.Ceil(d.Mix.Monitors*d.Turn.Seconds())), d.Shard.Count)
		d.daily.Devices, err = d.MakeDevices(ctx, "daily devices", dormant.Group{Count: all, Shortest: load.LongestAbsence, Longest: load.LongestAbsence + time.Hour})
	}
	return err
}
