package store

import (
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/kt"
)

// keepForReader is how long after a peer has read the journal at some place the journal is kept from there.
const keepForReader = 2 * time.Minute

// readers remembers where peers have lately read the journal, so that one which is slow keeps its source.
type readers struct {
	mu sync.Mutex
	// reads rise in both size and time, since an earlier read of a later place holds nothing back.
	reads []read
}

type read struct {
	size kt.Size       // the peer's heads
	at   time.Duration // an uptime
}

func (r *readers) note(size kt.Size, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = append(slices.DeleteFunc(r.reads, func(old read) bool { return old.size >= size || now-old.at >= keepForReader }), read{size, now})
}

// need reports whether a peer is still reading before some size.
func (r *readers) need(end kt.Size, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.reads, func(old read) bool { return old.size < end && now-old.at < keepForReader })
}
