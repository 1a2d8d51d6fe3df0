package store

import (
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/kt"
)

// loanIdle is how long a donor waits for a copy's next call, before it lets the files go.
const loanIdle = 15 * time.Second

// A loan reads its partition's tails into the heap again. An open store's loans take one part in loanShare of its budget
// beyond that budget, or as much as one loan takes. Further copies wait their turn.
const loanShare = 4

var errLentOut = api.Errorf(api.Overloaded, "this replica is lending as many partitions as its memory allows")

// loans keeps open the partitions that peers are part way through, as they were when those peers began. A partition may be
// saved every few seconds, and a slower copy would otherwise start again for ever.
type loans struct {
	mu   sync.Mutex
	open []*loan
}

type loan struct {
	*content
	release func()        // of its hold on the purges, which do not reach a file that is only open
	copies  int           // that have begun, and have not had their last page
	readers int           // calls under way
	used    time.Duration // an uptime
}

// page answers a request. A copy begins with the partition's files as they are now, which open returns.
// A later page is of another size than was asked for only if the loan has lapsed.
func (ls *loans) page(h host.Host, purges *purge.Tracker, q *pageRequest, open func(epoch.Partition) (*content, error)) (*page, error) {
	ls.recall(h.Uptime() - loanIdle)
	l := ls.join(q.partition, q.size, nil)
	begins := l == nil
	if begins {
		release := purges.Hold()
		c, err := open(q.partition)
		if err != nil {
			release()
			return nil, err
		} else if c.size == 0 || q.size != 0 && c.size != q.size {
			c.close()
			release()
			return &page{outline: outline{size: c.size}}, nil
		}
		l = ls.join(q.partition, c.size, &loan{content: c, release: release, used: h.Uptime()})
	}
	purges.Step()
	p, err := l.page(q.from)
	ls.change(func() {
		if l.readers--; err != nil || !p.more {
			l.copies--
		} else if !begins { // a peer that only ever starts on the files must not keep them
			l.used = h.Uptime()
		}
	})
	return p, err
}

// join adds a reader to the loan of a partition at a size, if there is one. Given a loan that has just been
// opened, it also adds a copy, and either takes that loan in or closes it.
func (ls *loans) join(p epoch.Partition, size kt.Size, opened *loan) (l *loan) {
	ls.change(func() {
		if opened != nil {
			ls.open = append(ls.open, opened)
		}
		if i := slices.IndexFunc(ls.open, func(l *loan) bool { return l.partition == p && l.size == size }); i >= 0 {
			l = ls.open[i]
			if l.readers++; opened != nil {
				l.copies++
			}
		}
	})
	return l
}

// haveRoom reports whether the loans stay within a limit on their heap with one more, or that one would be the first to take any.
func (ls *loans) haveRoom(more, limit int64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	var taken int64
	for _, l := range ls.open {
		taken += l.tree.Memory()
	}
	return taken == 0 || taken+more <= limit
}

// recall ends the loans that have not been used since an uptime.
func (ls *loans) recall(unusedSince time.Duration) {
	ls.change(func() {
		for _, l := range ls.open {
			if l.used <= unusedSince {
				l.copies = 0
			}
		}
	})
}

// change runs do under the lock, and then closes the loans that nobody needs.
func (ls *loans) change(do func()) {
	ls.mu.Lock()
	do()
	var ended []*loan
	ls.open = slices.DeleteFunc(ls.open, func(l *loan) bool {
		if l.copies > 0 || l.readers > 0 {
			return false
		}
		ended = append(ended, l)
		return true
	})
	ls.mu.Unlock()
	for _, l := range ended {
		l.close()
		l.release()
	}
}
