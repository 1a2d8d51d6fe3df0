package store

import (
	"maps"
	"sync"
	"time"

	"keyferry.example/keyferry/kt"
)

// keepForReader is how long after a peer first reads the journal at some place the journal is kept from there.
const keepForReader = 2 * time.Minute

// readers remembers where peers have lately read the journal, so that one which is slow keeps its source.
// Reading one place again earns no more time, so a peer that is stuck holds nothing back.
type readers struct {
	mu    sync.Mutex
	reads map[kt.Size]read // by the peer's number of heads
	swept time.Duration    // the uptime at which old reads were last forgotten
}

// read has the uptimes at which one place was read.
type read struct{ first, last time.Duration }

func (r *readers) note(size kt.Size, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reads == nil {
		r.reads = map[kt.Size]read{}
	}
	if now-r.swept >= keepForReader {
		maps.DeleteFunc(r.reads, func(_ kt.Size, old read) bool { return now-old.last >= keepForReader })
		r.swept = now
	}
	first := now
	if earlier, again := r.reads[size]; again {
		first = earlier.first
	}
	r.reads[size] = read{first, now}
}

// need reports whether a peer is still advancing towards some size.
func (r *readers) need(end kt.Size, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for size, read := range r.reads {
		if size < end && now-read.first < keepForReader {
			return true
		}
	}
	return false
}
