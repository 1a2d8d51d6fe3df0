package store

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
)

// The crowd that closes a sealed log reads nearly all of its history, and by single pages that would take most of a minute.
// See journal/warming-for-the-wave.md.

// waveLife is how long after its seal a log expects phones to close it in crowds.
const waveLife = 24 * time.Hour

// WaveRoom returns how many bytes of history a server should now read into memory, given its log's final head.
func WaveRoom(h host.Host, final *epoch.Head) int64 {
	if h.Now().Sub(time.UnixMilli(int64(final.Timestamp))) >= waveLife {
		return 0
	}
	return host.AvailableMemory() / 2 // the rest is for labels' records, and for any other log
}

var errCacheFull = errors.New("the history outgrows the machine's memory")

// warmAtSeal reads history into memory once the log is sealed, if the replica answers phones.
func (s *Store) warmAtSeal(ctx context.Context) error {
	if s.config.Stripe.Count == 0 {
		return nil
	}
	for s.Head() == nil || !s.Head().Final {
		if err := host.Sleep(ctx, s.host, time.Second); err != nil {
			return err
		}
	}
	room := WaveRoom(s.host, s.Head())
	for _, c := range s.holding.Load().attached {
		_ = c.tree.WarmHistory(func(bytes int) error { // it affects no result
			if room -= int64(bytes); room <= 0 {
				return errCacheFull
			}
			return ctx.Err()
		})
	}
	return nil
}
