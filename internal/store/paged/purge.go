package paged

import (
	"cmp"
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/kt"
)

const (
	// purgeEvery is the pause between purges that no operator waits for.
	purgeEvery = time.Second
	// settleGrace is how long a purge leaves requests to finish with the heads before its own.
	settleGrace = 500 * time.Millisecond
)

// Purges returns what tells when the erased values have left the files. Run does the purging.
func (s *Store) Purges() *purge.Tracker { return &s.purges }

// keepPurging rests after each purge for as long as that took, so that a stream of erasures leaves the disk to the sweeps.
func (s *Store) keepPurging() error {
	for {
		began := s.host.Uptime()
		if err := s.purges.Run(s.purge); err != nil {
			return err
		}
		if err := cmp.Or(s.rest(min(s.host.Uptime()-began, segmentLife)), s.purges.AwaitWanted(s.life, s.host, purgeEvery)); err != nil {
			return err
		}
	}
}

// purge takes the values that a confirmed head of some size has erased out of every file, and any that are withheld.
// With no size, which is until an operator has asked, it only rewrites the shards that are ready for it.
func (s *Store) purge(size kt.Size) error {
	if size == 0 {
		return s.tree.Purge(s.life)
	}
	head := s.Head()
	if size = max(size, s.opened.Size()); head.Final { // the narrowings of Open reach up to its head
		size = head.Size()
	}
	if err := s.closeTo(size); err != nil {
		return err
	}
	if head.Final { // see saveAtSeal
		if err := s.tree.Save(); err != nil {
			return err
		}
	}
	return cmp.Or(s.tree.Purge(s.life), s.trim())
}

// closeTo has keepRecording close the journal's segments and settle the tree, up to a confirmed size.
func (s *Store) closeTo(size kt.Size) error {
	err := s.changed.Until(s.life, s.host, settleGrace, func() bool { return s.tree.Settled() >= size })
	if err != nil && !errors.Is(err, host.ErrTimeout) {
		return err
	}
	s.mu.Lock()
	s.hurried = size
	s.mu.Unlock()
	s.changed.Fire()
	return s.await(func() bool { return s.isClosedTo(size) })
}

func (s *Store) isClosedTo(size kt.Size) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rotated >= size && s.tree.Settled() >= size
}

func (s *Store) hurriedSize() kt.Size {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hurried
}
