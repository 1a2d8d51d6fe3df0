package simtest

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/move"
)

// expectSavedSince checks whether `keyferry erase` would ask before it erased alice. It never asks about bob, whom no erasure named.
func (r *rescue) expectSavedSince(want bool) {
	r.t.Helper()
	job := r.job("")
	r.need(second(job.Trail.Gather(ctx, nil, false)))
	saved, err := job.SavedSince(ctx, asBytes([]string{"alice", "bob"}))
	if r.need(err); fmt.Sprintf("%s", saved) != map[bool]string{true: "[alice]", false: "[]"}[want] {
		r.t.Fatalf("these may have been saved since their erasure: %s", saved)
	}
}

func TestTheRepeatOfALateErasureAsksOnlyAboutAValueThatMayBeLater(t *testing.T) {
	save := func(l *lateTrail) { l.set("alice", "later") }
	moveOn := func(l *lateTrail) { l.addLog(); l.migrate("third", move.Pace{}) }
	eraseInPart := func(l *lateTrail) { l.failToErase("alice", "old-a-1") }
	for name, c := range map[string]struct {
		steps []func(*lateTrail)
		asks  bool
	}{
		"only the copy":                 {nil, false},
		"the copy has moved":            {[]func(*lateTrail){moveOn}, false},
		"a later value":                 {[]func(*lateTrail){save}, true},
		"a later value has moved":       {[]func(*lateTrail){save, moveOn}, true},
		"a later value after a move":    {[]func(*lateTrail){moveOn, save}, true},
		"an incomplete repeat":          {[]func(*lateTrail){eraseInPart}, false},
		"a later value after that":      {[]func(*lateTrail){eraseInPart, save}, true},
		"a further fill has copied one": {[]func(*lateTrail){save, func(l *lateTrail) { l.fill(l.job(l.addLog(), l.kill("third"))) }}, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			l.set("bob", "later")
			for _, step := range c.steps {
				step(l)
			}
			l.expectSavedSince(c.asks)
		})
	}
}

// Each time the later value is the label's first version in the filled log.
func TestTheRepeatOfALateErasureAsksAboutAFirstVersionThatIsLater(t *testing.T) {
	for _, how := range []string{"the fill copied it", "a move brought it", "she signed up again"} {
		t.Run(how, func(t *testing.T) {
			r := startRescue(t, 1)
			given, colleague := r.backUp("old"), r.colleague()
			r.set("alice", "personal")
			r.eraseUnshared(colleague, "alice")
			switch r.set("alice", "later"); how {
			case "the fill copied it":
				given = r.backUp("old")
			case "a move brought it":
				r.moveAll("old")
			}
			r.stop("old")
			if r.recover(r.job("new", given)); how == "she signed up again" {
				r.set("alice", "later")
			}
			r.gatherTrail(colleague)
			r.expect("alice", "later")
			r.expectSavedSince(true)
		})
	}
}
