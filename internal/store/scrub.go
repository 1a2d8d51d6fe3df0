package store

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
)

// Scrubbing finds damage where nobody reads, before the other copies have had time to rot too.
// It is slow because it passes through the system's cache, and hashes the leaves again.
const (
	scrubRate = 2 << 20 // bytes a second
	scrubRest = 30 * time.Second
	// On a slow or busy machine, a scrub rests scrubLeisure times as long as it has worked. It keeps one part in scrubSlowest of its rate.
	scrubLeisure, scrubSlowest = 50, 8
	// scrubBurst is how long a scrub hashes before it rests, if that gets it through too few bytes to earn a rest.
	scrubBurst = 2 * time.Millisecond
)

// warmRest is the pause after each stretch that warms the cache, which makes 200 MB a second.
const warmRest = 10 * time.Millisecond

// warm has the disk read what lookups and writes need, if the cache is thought to have room. Faults would bring it a page at a time.
func (s *Store) warm(ctx context.Context) error {
	unrested := 0
	for _, c := range s.holding.Load().attached {
		err := c.tree.Warm(s.config.Stripe, func(bytes int) error {
			if unrested += bytes; unrested < checked.Stretch {
				return nil
			}
			unrested = 0
			return host.Sleep(ctx, s.host, warmRest)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) keepScrubbing(ctx context.Context) error {
	if err := s.warm(ctx); err != nil {
		return err
	}
	for {
		if err := host.Sleep(ctx, s.host, scrubRest); err != nil {
			return err
		}
		if err := s.scrub(scrubPace(ctx, s.host)); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return s.fail(err)
		}
	}
}

// scrubPace returns the Pace of a scrub that starts now.
func scrubPace(ctx context.Context, h host.Host) checked.Pace {
	unrested, woke := 0, h.Uptime()
	return func(bytes int) error {
		took := h.Uptime() - woke
		if unrested += bytes; unrested < checked.ScrubStep/2 && took < scrubBurst {
			return nil
		}
		err := host.Sleep(ctx, h, max(restAfter(unrested, took), scrubLeisure*min(took, scrubBurst)))
		unrested, woke = 0, h.Uptime()
		return err
	}
}

// restAfter returns how long a scrub rests once it has taken some time over some bytes.
func restAfter(bytes int, took time.Duration) time.Duration {
	usual := time.Duration(bytes) * time.Second / scrubRate
	return min(max(usual, scrubLeisure*took), scrubSlowest*usual)
}

// ScrubStart returns a number that differs from one start of a server to the next, and chooses where its scrub begins. The head may be nil.
func ScrubStart(h host.Host, head *epoch.Head) int {
	if head == nil || head.Final { // so the log's size never changes
		return int(max(h.Now().Unix(), 0))
	}
	return int(head.Size())
}

// scrub verifies the checksums of every file, and every hash in them.
func (s *Store) scrub(pace checked.Pace) error {
	if _, err := readManifest(s.disk); errors.Is(err, fs.ErrNotExist) {
		return errUnfinished
	} else if err != nil {
		return err
	}
	// A pass can take days, so it starts at another place each time. Otherwise a replica that restarts more often would never reach the end.
	attached, first := s.holding.Load().attached, ScrubStart(s.host, s.Head())
	for turn := range len(attached) + 1 {
		if i := (first + turn) % (len(attached) + 1); i == len(attached) {
			if err := s.scrubLog(pace); err != nil {
				return err
			}
		} else if err := attached[i].tree.Check(pace); err != nil && !attached[i].dropped.Load() {
			return classify(err)
		}
	}
	return nil
}

func (s *Store) scrubLog(pace checked.Pace) error {
	if err := s.journal.Scrub(pace); err != nil {
		return err
	}
	return s.verifyLog(pace)
}

func (s *Store) verifyLog(pace checked.Pace) error {
	head := s.Head()
	if head == nil {
		return nil
	}
	root, err := s.log.Verify(head.Size(), pace)
	if err == nil && root != head.Root {
		return checked.Damaged("the entries in %s do not add up to head %d", LogFile, head.Size())
	}
	return err
}
