package phone

import (
	"cmp"
	"fmt"
	"slices"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// Write is one update.
type Write struct {
	value digest
	state state
	// follows is the last of the writes that had been saved when this one was sent, if any had.
	follows *Write
	// Once it is saved: where, and the size of a head that includes it.
	at   place
	size kt.Size
}

type state uint8

const (
	unsettled state = iota // in flight, or of unknown outcome
	saved
	refused
)

// place orders a label's versions across logs.
type place struct {
	log     int
	version kt.Version
}

func placeOf(a *client.Answer) place { return place{a.Log.Index, a.Version} }

func (p place) before(q place) bool {
	return cmp.Or(cmp.Compare(p.log, q.log), cmp.Compare(p.version, q.version)) < 0
}

func (p place) String() string { return fmt.Sprintf("version %d in log %d", p.version, p.log) }

// due reports whether an answer's head must include a saved write. An older head need not.
func (w *Write) due(a *client.Answer) bool {
	return w.at.log < a.Log.Index || w.at.log == a.Log.Index && w.size <= a.Size
}

// writes is one label's updates, in the order sent.
type writes []*Write

// latest returns the last of the saved writes that keep accepts, or nil.
func (ws writes) latest(keep func(*Write) bool) (latest *Write) {
	for _, w := range ws {
		if w.state == saved && keep(w) && (latest == nil || latest.at.before(w.at)) {
			latest = w
		}
	}
	return latest
}

// mayRepeat reports whether w may only be asking what became of an earlier write.
func (ws writes) mayRepeat(w *Write) bool {
	return slices.ContainsFunc(ws, func(earlier *Write) bool { return earlier.state == unsettled && earlier.value == w.value })
}

func (ws writes) after(a *client.Answer) bool {
	return slices.ContainsFunc(ws, func(w *Write) bool { return w.state == saved && !w.due(a) })
}

func (ws writes) current(a *client.Answer) (explained bool, err error) {
	latest, at := ws.latest(func(w *Write) bool { return w.due(a) }), placeOf(a)
	switch {
	case !a.Found && latest == nil:
		return false, nil
	case !a.Found:
		return false, fmt.Errorf("P1: absent at size %d of log %d, after %v was saved", a.Size, at.log, latest.at)
	case latest != nil && at.before(latest.at):
		return false, fmt.Errorf("P1: %v is current at size %d, after %v was saved", at, a.Size, latest.at)
	}
	explained, err = ws.explain(a)
	if explained || err != nil || latest == nil {
		return explained, err
	}
	if copied := at.version == 0 && latest.value == digestOf(a.Value); !copied {
		return false, fmt.Errorf("P1: %v is not %v, which was saved, nor any later update", at, latest.at)
	}
	return true, nil
}

// explain looks for the write that made the version in an answer.
func (ws writes) explain(a *client.Answer) (explained bool, err error) {
	at, value := placeOf(a), digestOf(a.Value)
	for _, w := range slices.Backward(ws) {
		if w.state == saved && w.at == at {
			if w.value != value {
				return false, fmt.Errorf("P1: %v is not the value that was saved there", at)
			}
			return true, nil
		}
		explained = explained || w.state == unsettled && w.value == value
	}
	return explained, nil
}

func (ws writes) save(w *Write, a *client.Answer) error {
	at := placeOf(a)
	// Two devices that sent the same bytes may both be right about one version.
	taken := slices.ContainsFunc(ws, func(other *Write) bool {
		return other.state == saved && other.at == at && other.value != w.value
	})
	w.state, w.at, w.size = saved, at, a.Size
	switch {
	case taken || digestOf(a.Value) != w.value:
		return fmt.Errorf("P1: two values were saved as %v", at)
	case w.follows != nil && at.before(w.follows.at):
		return fmt.Errorf("P1: an update was saved as %v, though it was sent after %v had been", at, w.follows.at)
	}
	return nil
}
