package phone

import (
	"fmt"
	"sync"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// The ledger remembers what one generator wrote and saw, and judges each answer against that
// as it arrives. The client has verified the answer, so what is left to catch is a log that
// proves the wrong thing.

// Ledger is safe for concurrent use. Its zero value is empty.
type Ledger struct {
	// Prior judges an answer that none of the ledger's writes explains or outdates: one about a
	// label's past, or about a label that another generator writes.
	Prior func(*client.Answer) error

	roots  sync.Map // by headID
	seenIn labelMap // the latest log

	mu     sync.Mutex
	writes map[digest]writes
}

type headID struct {
	log  int
	size kt.Size
}

// Floor returns the earliest log in which a lookup that begins now may find the label.
func (l *Ledger) Floor(label []byte) int { return int(l.seenIn.get(label)) }

func (l *Ledger) see(a *client.Answer) {
	if a.Found {
		l.seenIn.raise(a.Label, uint64(a.Log.Index))
	}
}

// Current judges the answer to a lookup of the greatest version. The floor is what Floor returned
// before the lookup was sent.
func (l *Ledger) Current(a *client.Answer, floor int) error {
	if a.Found && a.Log.Index < floor {
		return fmt.Errorf("P3: log %d gave a value as current after the label was seen in log %d", a.Log.Index, floor)
	}
	l.see(a)
	return l.judge(a, writes.current)
}

// Fixed judges the answer to a lookup of one version.
func (l *Ledger) Fixed(a *client.Answer) error {
	if !a.Found {
		return l.checkRoot(&a.Head)
	}
	return l.judge(a, writes.explain)
}

// Outdated reports whether an update was saved after the head of an answer.
func (l *Ledger) Outdated(a *client.Answer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writes[digestOf(a.Label)].after(a)
}

// Send records an update that is about to be sent. Until it is settled, it may or may not show.
func (l *Ledger) Send(label, value []byte) *Write {
	key, w := digestOf(label), &Write{value: digestOf(value)}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writes == nil {
		l.writes = map[digest]writes{}
	}
	if !l.writes[key].mayRepeat(w) {
		w.follows = l.writes[key].latest(func(*Write) bool { return true })
	}
	l.writes[key] = append(l.writes[key], w)
	return w
}

// Refuse settles an update that had no effect.
func (l *Ledger) Refuse(w *Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w.state = refused
}

// Save settles an update with the answer that shows it, and judges that answer.
func (l *Ledger) Save(w *Write, a *client.Answer) error {
	l.see(a)
	return l.judge(a, func(ws writes, a *client.Answer) (bool, error) { return true, ws.save(w, a) })
}

// judge checks an answer's head, then its value, and leaves to Prior what check cannot explain.
func (l *Ledger) judge(a *client.Answer, check func(writes, *client.Answer) (explained bool, err error)) error {
	if err := l.checkRoot(&a.Head); err != nil {
		return err
	}
	l.mu.Lock()
	explained, err := check(l.writes[digestOf(a.Label)], a)
	l.mu.Unlock()
	if explained || err != nil {
		return err
	}
	return l.Prior(a)
}

func (l *Ledger) checkRoot(h *client.Head) error {
	id := headID{h.Log.Index, h.Size}
	if root, _ := l.roots.LoadOrStore(id, h.Root); root != h.Root {
		return fmt.Errorf("P2: log %d signed two roots for size %d", id.log, id.size)
	}
	return nil
}
