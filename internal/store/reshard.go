package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// An open store is resharded in steps, while it serves and follows the log. Each step replaces the manifest, and a restart
// opens the range that the manifest names. The README has the rules.

// ErrNeedsRepair reports that a store cannot be resharded while it is open. A Salvage must take the next step.
var ErrNeedsRepair = errors.New("the store cannot be resharded in service")

// orMakeRoom turns a full disk into ErrNeedsRepair if a store has partitions that it is not given. A repair hands those over
// before it writes anything else, while an open store would fill the disk again at each start.
func orMakeRoom(err error, has, given epoch.Range) error {
	if errors.Is(err, syscall.ENOSPC) && has.Len() > 0 && !given.Covers(has) && !errors.Is(err, ErrNeedsRepair) {
		return fmt.Errorf("%w: %w", ErrNeedsRepair, err)
	}
	return err
}

// drainTime is how long a partition can still be read after it has left the range. The replicas of the cell
// learn of that much sooner, so no request that they sent is refused.
const drainTime = 2 * time.Second

// Resharding takes an open store to another range. One task at a time may use a store's latest Resharding.
type Resharding struct {
	*Store
	given epoch.Range
	// left is the store's history when it stopped keeping the other partitions. It has voted on no later epoch of those, and vouched for none.
	left history

	failing      failedDonors
	straysWait   bool          // an attempt to drop them has failed, so the other steps no longer wait for that
	stalledAt    epoch.Cursor  // at which a copy last could not be attached
	stalledSince time.Duration // an uptime
}

// Reshard tells the store which partitions the replica is now given. From then on it keeps no others.
func (s *Store) Reshard(given epoch.Range) (*Resharding, error) {
	r := &Resharding{Store: s, given: given}
	return r, s.exclusively(func() error {
		s.publish(s.Range(), given)
		s.lent.resume()
		r.left = historyOf(s.Head(), s.Cursor(), s.Chain())
		return nil
	})
}

// Step gains one partition or drops some, and reports whether there was nothing left to do. After an error other than
// ErrNeedsRepair, ErrUnusable or the store's own failure, which says what it waits for, it may be called again.
func (r *Resharding) Step(ctx context.Context, from Sources) (done bool, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	done, err = r.step(ctx, &copier{Sources: from, donors: r.failing.next(r.host, from.Net)})
	switch {
	case r.Err() != nil:
		return false, r.Err()
	case errors.Is(err, syscall.ENOSPC):
		return false, fmt.Errorf("%w: %w", ErrNeedsRepair, err)
	case isDiskError(err):
		return false, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return done, err
}

// step gains before it drops, since its own gains are what other replicas wait for.
func (r *Resharding) step(ctx context.Context, from *copier) (done bool, err error) {
	h := r.holding.Load()
	if next := extend(h.held, wantedBeside(h.held, r.given), h.has); next != h.held {
		return false, r.commit(next)
	}
	present, err := r.notePresent()
	if err != nil {
		return false, err
	}
	surplus, lacking := slices.DeleteFunc(slices.Clone(present), r.given.Contains), copyOrder(h.held, r.given, h.has)
	// No erasure reaches a copy that is not attached, and no vote or vouch has rested on it. So it needs no hand-over.
	if r.copying.Len() > 0 && (len(lacking) == 0 || !r.copying.Contains(lacking[0])) {
		abandoned := r.copying.First
		r.copying = epoch.Range{}
		return false, r.drop([]epoch.Partition{abandoned})
	} else if len(lacking) > 0 && !slices.Contains(present, lacking[0]) {
		r.copying = lacking[0].Range()
	}
	strays := slices.DeleteFunc(slices.Clone(surplus), func(p epoch.Partition) bool { return h.has(p) || slices.Contains(lacking, p) })
	if len(strays) > 0 && !r.straysWait {
		if err := r.dropStray(ctx, from, strays[0], longestClone); !isWait(err) {
			return false, err
		}
		r.straysWait = true
	}
	var gainWaits, dropWaits error
	if len(lacking) > 0 && r.given.Contains(lacking[0]) {
		if gainWaits = r.gain(ctx, from, lacking[0]); !isWait(gainWaits) {
			return false, gainWaits
		}
	}
	if len(surplus) > 0 {
		if dropWaits = r.handOver(ctx, from, surplus); !isWait(dropWaits) {
			return false, dropWaits
		}
	}
	if len(strays) > 0 && len(lacking) == 0 { // a slow vouch now holds up nothing
		if err := r.dropStray(ctx, from, strays[0], longestVouch); !isWait(err) {
			return false, err
		}
	}
	if errors.Is(gainWaits, errNoRoom) && (len(surplus) == 0 || errors.Is(dropWaits, errKeepsLast)) { // a repair can use the room of that, and of the journal
		return false, fmt.Errorf("%w: %w", ErrNeedsRepair, gainWaits)
	}
	if len(lacking) > 0 && gainWaits == nil { // only those between the old range and the new are left
		return false, r.gain(ctx, from, lacking[0])
	}
	return len(lacking)+len(surplus) == 0, cmp.Or(gainWaits, dropWaits)
}

// isWait reports whether an error is one that another replica, or time, may mend.
func isWait(err error) bool {
	return err != nil && !isDiskError(err) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, ErrNeedsRepair)
}

// notePresent lists the partitions that are attached or have files, and notes whether any of them is a stray.
func (s *Store) notePresent() (present []epoch.Partition, err error) {
	names, err := ownFiles(s.disk)
	if err != nil {
		return nil, err
	}
	h := s.holding.Load()
	for p := range s.config.Bits.All().End {
		if h.has(p) || len(PartitionFiles(p, names)) > 0 {
			present = append(present, p)
		}
	}
	s.strays.Store(len(present) > len(h.attached))
	return present, nil
}

// HasStrays reports whether the folder has files of a partition that is not attached, as after a restart during
// resharding. No erasure reaches those.
func (s *Store) HasStrays() bool { return s.strays.Load() }

// commit makes some attached partitions the store's range. A vouch opens the folder by its manifest, so the two change together.
func (r *Resharding) commit(next epoch.Range) error {
	return r.withNames(func() error {
		if err := writeManifest(r.disk, Config{Bits: r.config.Bits, Range: next}); err != nil {
			return err
		}
		return r.exclusively(func() error { r.publish(next, r.given); return nil })
	})
}

var errKeepsLast = errors.New("it keeps its last partition until it has another")

// handOver drops what it can of the partitions that the replica is not given. If that is nothing, it says why.
func (r *Resharding) handOver(ctx context.Context, from *copier, surplus []epoch.Partition) (waits error) {
	cell := from.donors.survey(ctx, layout.Names(from.Cell.Replicas))
	lent := r.lent.soFar() // read once, so that every partition which leaves the range has a claim
	least := func(p epoch.Partition) kt.Size { return max(r.left.epochs, lent[p], 1) }
	offered := func(p epoch.Partition) bool {
		return !r.given.Contains(p) && holderIn(from.Cell, p, cell).offers(p.Range(), least(p))
	}
	h := r.holding.Load()
	next, wanted := afterHandOver(h.held, r.given, h.has, offered)
	var claims []claim
	var leaving []epoch.Partition
	for _, p := range surplus {
		heir := holderIn(from.Cell, p, cell)
		if !offered(p) {
			waits = cmp.Or(waits, errAwaitsHeir(p, heir, least(p)))
		} else if !next.Contains(p) && !wanted.Contains(p) {
			claims, leaving = append(claims, claim{heir, p.Range(), least(p)}), append(leaving, p)
		}
	}
	if len(leaving) == 0 {
		return cmp.Or(waits, errKeepsLast)
	}
	if err := from.askToVouch(ctx, r.left, claims, longestVouch); err != nil {
		return err
	}
	if err := r.lent.end(claims); err != nil {
		return err
	}
	if err := r.commit(next); err != nil {
		return err
	}
	if err := host.Sleep(ctx, r.host, drainTime); err != nil {
		return err
	}
	return r.drop(leaving)
}

// dropStray removes files that are outside the store's range, and so get no erasure. No vote or vouch rests on them: the
// partition either never entered the range, or left it on its new holder's vouch. But the other copies may have been lost
// since. So some replica that keeps the partition, in any cell, must vouch for all that the files have.
func (r *Resharding) dropStray(ctx context.Context, from *copier, p epoch.Partition, limit time.Duration) error {
	names, err := ownFiles(r.disk)
	if err != nil {
		return err
	}
	least := max(r.left.epochs, 1) // unless the files say how far they go
	if c, err := r.openContent(p, names); err == nil {
		least = cmp.Or(c.size, least)
		c.close()
	} else if !errors.Is(err, ErrDamaged) {
		return err
	}
	waits := fmt.Errorf("no replica that answers keeps partition %d up to size %d", p, least)
	for _, keeper := range from.donors.survey(ctx, layout.Names(from.Replicas)) {
		if !keeper.offers(p.Range(), least) {
			continue
		}
		if waits = from.askToVouch(ctx, r.left, []claim{{keeper, p.Range(), least}}, limit); waits == nil {
			return r.drop([]epoch.Partition{p})
		}
	}
	return waits
}

// drop removes partitions that are outside the range. The next purge takes them out of the journal.
func (s *Store) drop(leaving []epoch.Partition) error {
	return s.withNames(func() error { // so none of them is being saved
		err := s.exclusively(func() error {
			h := s.holding.Load()
			s.partitions = slices.DeleteFunc(slices.Clone(s.partitions), func(c *content) bool { return slices.Contains(leaving, c.partition) })
			s.publish(h.held, h.given)
			for _, p := range leaving {
				if c := h.byNumber[p]; c != nil {
					c.dropped.Store(true)
					c.close()
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		names, err := ownFiles(s.disk)
		var files []string
		for _, p := range leaving {
			files = append(files, PartitionFiles(p, names)...)
		}
		return cmp.Or(err, remove(s.disk, files...))
	})
}
