package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/apptest"
)

// Shards share nothing but the directory, so that is where each says that it is still playing: it
// keeps saving a time a little ahead under a label of its own. A shard that dies holds up the others
// only until that time. The first shard waits for all others, and plays on meanwhile. They wait only for it.
const (
	playingRenewal = 10 * time.Second
	playingAhead   = 3 * playingRenewal
	playingPoll    = 500 * time.Millisecond
)

func playingLabel(shard int) []byte { return fmt.Append(nil, "keyferry-fleet shard ", shard) }

// together calls play, and returns once every other shard has finished playing too.
// So no shard takes its load away while another is being measured.
func (d *Drill) together(ctx, interrupt context.Context, play func() error) error {
	if d.Shard.Count == 1 {
		return play()
	}
	phone, err := client.New(d.Site.Options())
	if err != nil {
		return err
	}
	announce := func(ctx context.Context, until time.Time) {
		// After a failure, either the next renewal or the time that was saved last sets things right.
		for conflict := true; conflict; {
			_, err := apptest.Save(ctx, phone, playingLabel(d.Shard.Index), until.AppendFormat(nil, time.RFC3339))
			conflict = is[*client.ConflictError](err)
		}
	}
	stop := Background(ctx, func(stop context.Context) {
		for ok := true; ok; ok = host.Sleep(stop, host.OS{}, playingRenewal) == nil {
			announce(ctx, time.Now().Add(playingAhead))
		}
	})
	if err = play(); err == nil && d.Leads() {
		err = d.awaitShards(interrupt, phone, 1, d.Shard.Count)
	}
	stop()
	announce(ctx, time.Time{})
	if err != nil || d.Leads() {
		return err
	}
	return d.awaitShards(interrupt, phone, 0, 1)
}

// awaitShards waits for those from first to the one before end.
func (d *Drill) awaitShards(ctx context.Context, phone *client.Client, first, end int) error {
	var labels [][]byte
	for i := first; i < end; i++ {
		labels = append(labels, playingLabel(i))
	}
	for answered := time.Now(); time.Since(answered) < playingAhead; {
		results, err := phone.Sync(ctx, labels)
		if err == nil && !slices.ContainsFunc(results, stillPlaying) {
			break
		}
		if err == nil {
			answered = time.Now()
		}
		if err := d.Sleep(ctx, playingPoll); err != nil {
			return err
		}
	}
	return nil
}

func stillPlaying(r client.Result) bool {
	until, err := time.Parse(time.RFC3339, string(r.Value))
	return err == nil && time.Now().Before(until)
}
