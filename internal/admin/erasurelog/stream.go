package erasurelog

import (
	"context"
	"sync"

	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/layout"
)

// stream shows a visitor each of the keepers' records once, and holds none of them. It is safe for concurrent use.
type stream struct {
	log    *Log
	cipher *erasureLogCipher
	seen   *erasures.Set

	mu     sync.Mutex // is held while visit runs
	visit  func(*erasureLogRecord)
	unread error // of a record in a later format
}

func (t *Log) newStream(visit func(*erasureLogRecord)) (*stream, error) {
	c, err := t.folder.erasureLogCipher()
	s := &stream{log: t, cipher: c, visit: visit}
	s.seen = erasures.Sieve(s.show)
	return s, err
}

// show has the visitor see one record.
func (s *stream) show(sealed []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if record, err := s.cipher.open(sealed); err != nil {
		s.unread = err
	} else if record != nil {
		s.visit(record)
	}
}

// pull visits the new records of some keepers. It reports whether every confirmed record has now been visited.
func (s *stream) pull(ctx context.Context, keepers []*layout.Node) (whole bool, _ error) {
	cluster := s.log.operator.Layout()
	whole = s.log.peers().Pull(ctx, s.seen, cluster, keepers, s.cipher.isGenuine).Whole(cluster)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unread != nil {
		return false, s.unread
	}
	return whole, ctx.Err()
}

// short is a fingerprint as a map's key.
type short [fingerprintSize]byte

func shortOf(fingerprint []byte) (s short) {
	copy(s[:], fingerprint)
	return s
}
