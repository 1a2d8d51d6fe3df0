package client_test

// The part of the search for dishonest logs in which the owner is far behind, and so leaps.

import (
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/kt"
)

const (
	floodValue  = "a thief's key"
	floodLength = 80
)

// floodMove is no lie of the operator's: a stolen device writes many versions.
var floodMove = &moveKind{name: "flood", onWorld: (*traceWorld).flood}

type floodedVersion struct {
	log     int
	version kt.Version
}

// leap has some traces flood the label. The owner's first update then conflicts, and its second leaps.
func (r traceDraw) leap(trace []traceMove) []traceMove {
	if !r.oneIn(8) {
		return trace
	}
	return slices.Insert(trace, r.IntN(len(trace)+1), traceMove{kind: floodMove},
		r.move(updateMove, ownerPhone), r.move(updateMove, ownerPhone), traceMove{kind: waitMove, variant: shortestWait})
}

func (w *traceWorld) flood(traceMove) string {
	d := w.phones[ownerPhone].d
	home := slices.IndexFunc(d.logs, func(l *testLog) bool { return !l.sealed && !l.tombstoned(tracedLabel) })
	if home < 0 {
		return ""
	}
	l := d.logs[home]
	l.note(tracedLabel)
	w.flooded = map[floodedVersion]bool{}
	for i := range floodLength {
		w.flooded[floodedVersion{home, kt.Version(l.Count([]byte(tracedLabel)))}] = true
		if l.Put([]byte(tracedLabel), user(floodValue)); i < 8 || i == floodLength-1 { // one round learns of that many entries
			l.Commit(time.Second)
		}
	}
	w.known = append(w.known, knownValue{value: floodValue})
	w.writes++
	return fmt.Sprintf("a thief writes %d versions in log %d", floodLength, home)
}
