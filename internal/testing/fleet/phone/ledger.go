package phone

import (
	"fmt"
	"hash/maphash"
	"sync"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// The ledger remembers what one generator wrote and saw, and judges each answer against that
// as it arrives. The client has verified the answer, so what is left to catch is a log that
// proves the wrong thing.

// digest stands for a label or a value.
type digest uint64

var seed = maphash.MakeSeed()

func digestOf(b []byte) digest { return digest(maphash.Bytes(seed, b)) }

// Ledger is safe for concurrent use. Its zero value is empty.
type Ledger struct {
	// Prior judges an answer that none of the ledger's writes explains or outdates: one about a
	// label's past, or about a label that another generator writes.
	Prior func(*client.Answer) error

	roots sync.Map // by headID
	pages [64]page
}

type headID struct {
	log  int
	size kt.Size
}

// page holds the labels whose digests end alike, so that they share a lock with few others.
type page struct {
	mu     sync.Mutex
	writes map[digest]writes
	seenIn map[digest]int // the latest log, if that is not the first
}

func (l *Ledger) page(label []byte) (*page, digest) {
	key := digestOf(label)
	return &l.pages[key%digest(len(l.pages))], key
}

// Floor returns the earliest log in which a lookup that begins now may find the label.
func (l *Ledger) Floor(label []byte) int {
	p, key := l.page(label)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.seenIn[key]
}

// Current judges the answer to a lookup of the greatest version. The floor is what Floor returned
// before the lookup was sent.
func (l *Ledger) Current(a *client.Answer, floor int) error {
	if a.Found && a.Log.Index < floor {
		return fmt.Errorf("P3: log %d gave a value as current after the label was seen in log %d", a.Log.Index, floor)
	}
	return l.judge(a, func(p *page, key digest) (bool, error) {
		p.see(key, a)
		return p.writes[key].current(a)
	})
}

// Fixed judges the answer to a lookup of one version.
func (l *Ledger) Fixed(a *client.Answer) error {
	return l.judge(a, func(p *page, key digest) (bool, error) {
		if !a.Found {
			return true, nil
		}
		return p.writes[key].explain(a)
	})
}

// Outdated reports whether an update was saved after the head of an answer.
func (l *Ledger) Outdated(a *client.Answer) bool {
	p, key := l.page(a.Label)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.writes[key].after(a)
}

// Send records an update that is about to be sent. Until it is settled, it may or may not show.
func (l *Ledger) Send(label, value []byte) *Write {
	p, key := l.page(label)
	w := &Write{value: digestOf(value)}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.writes == nil {
		p.writes = map[digest]writes{}
	}
	if !p.writes[key].mayRepeat(w) {
		w.follows = p.writes[key].latest(func(*Write) bool { return true })
	}
	p.writes[key] = append(p.writes[key], w)
	return w
}

// Refuse settles an update that had no effect.
func (l *Ledger) Refuse(label []byte, w *Write) {
	p, _ := l.page(label)
	p.mu.Lock()
	defer p.mu.Unlock()
	w.state = refused
}

// Save settles an update with the answer that shows it, and judges that answer.
func (l *Ledger) Save(w *Write, a *client.Answer) error {
	return l.judge(a, func(p *page, key digest) (bool, error) {
		p.see(key, a)
		return true, p.writes[key].save(w, a)
	})
}

// judge checks an answer's head, then its value, and leaves to Prior what check cannot explain.
func (l *Ledger) judge(a *client.Answer, check func(*page, digest) (explained bool, err error)) error {
	if err := l.checkRoot(&a.Head); err != nil {
		return err
	}
	p, key := l.page(a.Label)
	p.mu.Lock()
	explained, err := check(p, key)
	p.mu.Unlock()
	if explained || err != nil {
		return err
	}
	return l.Prior(a)
}

func (l *Ledger) checkRoot(h *client.Head) error {
	id := headID{h.Log.Index, h.Size}
	root, known := l.roots.Load(id)
	if !known {
		root, _ = l.roots.LoadOrStore(id, h.Root)
	}
	if root != h.Root {
		return fmt.Errorf("P2: log %d signed two roots for size %d", id.log, id.size)
	}
	return nil
}

func (p *page) see(key digest, a *client.Answer) {
	if !a.Found || a.Log.Index <= p.seenIn[key] {
		return
	}
	if p.seenIn == nil {
		p.seenIn = map[digest]int{}
	}
	p.seenIn[key] = a.Log.Index
}
