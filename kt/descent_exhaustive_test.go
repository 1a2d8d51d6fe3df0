package kt

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var ownerSteps = flag.Int("owner-steps", 1, "how many pages or updates an owner takes before the seal, in the exhaustive search")

// choices enumerates the runs of a program, in the order of an odometer.
type choices struct {
	made []struct{ value, of int }
	next int
}

func (c *choices) pick(of int) int {
	if c.next++; c.next > len(c.made) {
		c.made = append(c.made, struct{ value, of int }{0, of})
	}
	return c.made[c.next-1].value
}

// advance readies the next run, and reports whether there is one.
func (c *choices) advance() bool {
	for c.next = 0; len(c.made) > 0; c.made = c.made[:len(c.made)-1] {
		last := &c.made[len(c.made)-1]
		if last.value++; last.value < last.of {
			return true
		}
	}
	return false
}

// leafKind is what an entry has of a version.
type leafKind int

const (
	undecidedLeaf leafKind = iota
	missingLeaf
	trueLeaf
	forgedLeaf
)

// Version 2 is the first that a later version's ladder leaves out.
const forgedVersion, freeVersions, freeEntries = 2, 4, 8

// freeLog is the transcript of a log whose prefix trees need have nothing in common. It decides what an entry has of a
// version when somebody first looks. Its entries are a millisecond apart, and it is sealed at freeEntries.
type freeLog struct {
	*choices
	window time.Duration
	leaves [freeEntries][freeVersions]leafKind

	// These describe the last response.
	shown  [forgedLeaf + 1]bool // of the forged version
	failed bool
}

func (l *freeLog) timestamp(p Position) Timestamp { return Timestamp(p) }
func (l *freeLog) endProof()                      {}
func (l *freeLog) stop(Position) bool             { return false }
func (l *freeLog) fail(string)                    { l.failed = true }

func (l *freeLog) lookup(p Position, v Version) bool {
	if v >= freeVersions || l.failed {
		return false
	}
	leaf := &l.leaves[p][v]
	if *leaf == undecidedLeaf && v == forgedVersion {
		*leaf = missingLeaf + leafKind(l.pick(3))
	} else if *leaf == undecidedLeaf {
		*leaf = missingLeaf + leafKind(l.pick(2))
	}
	l.shown[*leaf] = l.shown[*leaf] || v == forgedVersion
	return *leaf != missingLeaf
}

func (l *freeLog) respond(size Size, closing bool) *walk {
	w := new(walk)
	clear(l.shown[:])
	w.begin(l, 0, size, l.window, closing)
	return w
}

// deceivesContact reports whether a contact accepts the forgery at some head, and is still content after the seal.
// It may see the next version in between, which cuts its climb short.
func (l *freeLog) deceivesContact() bool {
	size := Size(1 + l.pick(freeEntries))
	w := l.respond(size, false)
	search := []func(Version) Position{w.searchGreatest, w.searchFixed}[l.pick(2)]
	var forgery, next monitorMap = []MapEntry{{search(forgedVersion), forgedVersion}}, nil
	if l.failed || l.shown[trueLeaf] {
		return false
	}
	if later := size + Size(l.pick(freeEntries+1-int(size))); later > size {
		next = monitorMap{{l.respond(later, false).searchGreatest(forgedVersion + 1), forgedVersion + 1}}
	}
	entries, err := mergeMaps(forgery, next)
	l.respond(freeEntries, true).monitorContact(entries, Optional[Position]{})
	return err == nil && !l.failed && !l.shown[trueLeaf]
}

// contents reports whether an owner, who is told only true values, accepts the last response.
func (l *freeLog) contents(o *Owner) bool {
	return !l.failed && (!l.shown[forgedLeaf] || countThrough(o.Greatest()) <= forgedVersion)
}

func (l *freeLog) climb(o *Owner, size Size, closing bool) bool {
	for _, page := range o.Pages(nil, freeEntries) {
		climbed := l.respond(size, closing).monitorContact(page.entries, Optional[Position]{})
		next, err := o.Followed(page, &Watched{Contact: newContact(nil, climbed, nil)})
		if err != nil || !l.contents(o) {
			return false
		}
		*o = *next
	}
	return true
}

// page is Verifier.Descend without the hashes. Before the seal it may end anywhere.
func (l *freeLog) page(o *Owner, size Size, closing bool) bool {
	w, start := l.respond(size, closing), o.read()
	page := w.descendOwner(o.verified, start, countThrough(o.Greatest()), func(p Position, found uint64) bool {
		l.failed = l.failed || !p.after(start) && found != countThrough(o.greatestAt(p))
		return l.failed || !closing && p < size.Last() && l.pick(2) == 1
	})
	*o = *o.after(page, w.rightmostDistinguished(), nil)
	o.verified = page.verified
	o.fold()
	return l.contents(o)
}

// update is Verifier.Update or Recap, for one version in any entry.
func (l *freeLog) update(o *Owner, size Size) bool {
	in, ok := o.insertionAt(Position(l.pick(int(size))), 1)
	if !ok {
		return false
	}
	w := l.respond(size, false)
	in.recap = w.distinguished(in.Position)
	*o = *o.extended(in.MapEntry, !w.update(in, o), nil)
	return l.contents(o)
}

// deceivesOwner reports whether an owner is content with some steps at any heads, and then with the sealed log.
func (l *freeLog) deceivesOwner(steps int) bool {
	o, size := new(Owner), Size(1)
	for range steps {
		size += Size(l.pick(freeEntries + 1 - int(size)))
		if len(o.entries) > 0 && l.pick(2) == 1 && !l.climb(o, size, false) {
			return false
		}
		if paged := l.pick(2) == 1; paged && !l.page(o, size, false) || !paged && !l.update(o, size) {
			return false
		}
	}
	return l.climb(o, freeEntries, true) && l.page(o, freeEntries, true)
}

// The other tests' logs answer through the prover, so they cannot drop a version and keep a later one at will.
func TestNoPrefixTreesHideAForgeryFromADescent(t *testing.T) {
	for _, window := range []time.Duration{3 * time.Millisecond, 5 * time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint(window), func(t *testing.T) {
			t.Parallel()
			tried := 0
			for c, more := new(choices), true; more; more = c.advance() {
				l := freeLog{choices: c, window: window}
				if !l.deceivesContact() {
					continue
				}
				if tried++; l.deceivesOwner(*ownerSteps) {
					t.Fatalf("both accept the leaves %v, by the choices %v", l.leaves, c.made)
				}
			}
			if t.Logf("owners objected in all %d cases", tried); tried == 0 {
				t.Fatal("no contact was deceived")
			}
		})
	}
}
