package route

import (
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/replica/query"
)

// sharedClosingBytes bounds a sharedClosings, which starts again when it is full.
const sharedClosingBytes = 16 << 20

// sharedClosings keeps a sealed log's answers to the requests for closing that many phones make alike.
// Each closes the successor label, from one of a few dozen distinguished entries.
type sharedClosings struct {
	mu      sync.RWMutex
	answers map[string][]byte // by request
	bytes   int
}

func (b *batch) isShared(q *query.Query) bool {
	return q.Op == api.OpOwnerClose && !q.NeedsHolder() && q.OwnerClose.Last == b.pin.At.Size && b.view.SealedAt(b.pin.At.Size)
}

// recall answers one of the batch's queries from memory, and reports whether it could.
func (b *batch) recall(i int) bool {
	if !b.isShared(b.queries[i]) {
		return false
	}
	b.closings.mu.RLock()
	answer, known := b.closings.answers[string(b.queries[i].Body)]
	b.closings.mu.RUnlock()
	if known {
		b.results[i] = b.keep(api.BatchResult{Reply: api.Reply{Body: answer, Sealed: true}})
	}
	return known
}

// remember keeps the answers that other phones will want.
func (b *batch) remember(members []int) {
	for _, i := range members {
		if q, result := b.queries[i], &b.results[i]; b.isShared(q) && result.Err == nil {
			b.closings.add(string(q.Body), result.Body)
		}
	}
}

func (c *sharedClosings) add(request string, answer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answers == nil || c.bytes > sharedClosingBytes {
		c.answers, c.bytes = map[string][]byte{}, 0
	}
	if _, known := c.answers[request]; !known {
		c.answers[request] = append([]byte(nil), answer...) // or it would keep its whole batch alive
		c.bytes += len(request) + len(answer)
	}
}
