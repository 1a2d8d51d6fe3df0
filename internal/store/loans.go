package store

import (
	"sync"
	"time"
)

// loanIdle is how long a donor waits for the next call for a file, before it lets the file go.
const loanIdle = 15 * time.Second

// loans keeps open the files that peers are part way through. Erasures can have a base rewritten
// every few seconds, and a slower copy would otherwise start again for ever.
type loans struct {
	mu     sync.Mutex
	layers map[layerRequest]*loan // by the request for the first part
}

type loan struct {
	*layer
	above uint8
	used  time.Duration // an uptime
}

// borrow returns the layer that is on loan, or else the content's own. The caller must release it.
// A loan begins with a file's first part and ends with its last.
func (ls *loans) borrow(c *content, q *layerRequest, now time.Duration) (lent loan, ok bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	key := layerRequest{partition: q.partition, depth: q.depth}
	held := ls.layers[key]
	if held != nil {
		lent = *held
	} else if lent, ok = c.lend(q); !ok {
		return lent, false
	}
	lent.users.Add(1)
	switch rest := lent.id.length - q.offset; {
	case held == nil && q.offset == 0 && rest > partBytes:
		lent.users.Add(1)
		if ls.layers == nil {
			ls.layers = map[layerRequest]*loan{}
		}
		ls.layers[key] = &loan{lent.layer, lent.above, now}
	case held != nil && 0 < rest && rest <= partBytes:
		delete(ls.layers, key)
		held.release()
	case held != nil && q.offset > 0 && rest > 0: // a peer that only ever starts on the file must not keep it
		held.used = now
	}
	return lent, true
}

// recall ends the loans that have not been used since an uptime.
func (ls *loans) recall(unusedSince time.Duration) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for key, held := range ls.layers {
		if held.used <= unusedSince {
			delete(ls.layers, key)
			held.release()
		}
	}
}

func (c *content) lend(q *layerRequest) (loan, bool) {
	if int(q.depth) >= len(c.layers) {
		return loan{}, false
	}
	return loan{layer: c.layers[q.depth], above: uint8(len(c.layers)) - 1 - q.depth}, true
}
