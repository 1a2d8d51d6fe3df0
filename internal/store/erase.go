package store

import (
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/kt"
)

// Withhold erases labels from a sealed log: each keeps no value but its tombstone. No state
// changes, so the store still agrees with the final head.
//
// The values cannot be read once it returns, and they leave the files at the next purge. A crash
// before then brings them back, so the caller must repeat every erasure after each Open.
func (s *Store) Withhold(ctx context.Context, hashes []epoch.LabelHash) error {
	if head := s.Head(); head == nil || !head.Final {
		return errors.New("a running log is erased through its epochs")
	}
	// A save that is under way would count these changes as done.
	if err := s.saving.Take(ctx, host.Forever); err != nil {
		return err
	}
	defer s.saving.Release()
	return s.exclusively(func() error {
		for _, hash := range hashes {
			p := s.config.Bits.OfLabel(hash)
			s.withheld[p] = append(s.withheld[p], hash)
			if c := s.holding.Load().byNumber[p]; c != nil {
				if err := s.fail(s.withhold(c, hash)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// CheckErasable fails while the folder may have values that an erasure would not reach. Those are in stray files, or in a sealed
// log's journal if a partition there has yet to be attached, since only the label's record says which version is its tombstone.
func (s *Store) CheckErasable() error {
	if s.HasStrays() {
		return errors.New("this replica is being resharded, and has files that it has yet to take up or remove")
	}
	if head := s.Head(); head == nil || !head.Final {
		return nil
	}
	return s.exclusively(func() error {
		staying := s.journaled.Intersect(s.FeedRange())
		for p := staying.First; p < staying.End; p++ {
			if !s.holding.Load().has(p) {
				return fmt.Errorf("this replica is being resharded, and has yet to take up partition %d", p)
			}
		}
		return nil
	})
}

// Purges returns what tells when the erased values have left the files. Run does the purging.
func (s *Store) Purges() *purge.Tracker { return &s.purges }

func (s *Store) withhold(c *content, hash epoch.LabelHash) error {
	final := s.Cursor().Heads
	var r Record
	defer r.Release()
	if err := r.load(s, c, hash, final); err != nil || !r.Tombstoned() {
		return classify(err)
	}
	// A crash may have come between the partition's purge and the journal's, so this is not conditional.
	s.erasing[hash] = max(s.erasing[hash], r.record.Count-1)
	due, err := c.tree.Withhold(hash)
	if due {
		c.note(kt.Position(final), 0)
	}
	return classify(err)
}
