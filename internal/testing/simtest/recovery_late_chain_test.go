package simtest

// A late erasure log where one recovery follows another, or where a copy, a folder or a server could hide that it is unapplied.

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// settleLate checks that the erasure is named as unapplied, and that its repeat takes her value alone.
func (l *lateTrail) settleLate() {
	l.t.Helper()
	l.checkUnapplied(l.id)
	l.erase("alice")
	l.checkUnapplied()
	l.expect("alice", "erased")
	l.expect("bob", secretOf("bob"))
	l.checkOnlyAliceIsErased(l.sealed)
}

// changeFolder goes on in a folder that has made no recovery.
func (l *lateTrail) changeFolder() { l.folder, l.state = l.colleague(), sim.NewDisk(2) }

func TestAnErasureLogThatComesAfterTwoRecoveriesIsNoticed(t *testing.T) {
	for name, again := range map[string]func(l *lateTrail, next string){
		"the value moved before the second fill": func(l *lateTrail, next string) {
			l.moveAll("third")
			l.recover(l.job(next, l.kill("third")))
		},
		"from a log that is lost": func(l *lateTrail, next string) {
			l.moveAll("third")
			l.stop("third")
			l.recover(losing(l.job(next, l.stale), "third"))
		},
		"like its source": func(l *lateTrail, next string) {
			l.moveAll("third")
			l.stop("third")
			l.recover(losing(l.job(next, l.sealed), "third", "new"))
		},
		"another folder made the first": func(l *lateTrail, next string) {
			l.changeFolder()
			l.migrate("third", operator.Pace{})
			l.recover(l.job(l.addLog(), l.kill(next)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLateTrail(t)
			l.recover(l.job("third", l.stale))
			again(l, l.addLog())
			l.expect("alice", secretOf("alice"))
			l.gatherErasureLog(l.from)
			l.settleLate()
		})
	}
}

func TestALateValueThatMovedBeforeAFillHoldsUpAThirdRecovery(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	next := l.addLog()
	l.moveAll("third")
	l.recover(l.job(next, l.kill("third")))
	l.gatherErasureLog(l.from)
	l.refusesNotice(l.job(l.addLog(), l.kill(next)), l.id)
}

func TestALateValueThatHasMovedFromALostLogIsNotPassedOver(t *testing.T) {
	for _, folder := range []string{"the same folder", "no progress", "another folder"} {
		for _, lost := range [][]string{{"third"}, {"third", "new"}} {
			t.Run(fmt.Sprint(folder, lost), func(t *testing.T) {
				l := startLateTrail(t)
				l.recover(l.job("third", l.stale))
				next, given := l.addLog(), l.stale
				l.moveAll("third")
				switch l.stop("third"); folder {
				case "no progress":
					l.state = sim.NewDisk(2)
				case "another folder":
					l.changeFolder()
				}
				if l.gatherErasureLog(l.from); len(lost) > 1 {
					given = l.sealed
				}
				l.refusesNotice(losing(l.job(next, given), lost...), l.id)
				l.attemptToErase("alice")
				l.publish(next)
				l.expect("alice", "erased")
				l.expect("bob", secretOf("bob"))
			})
		}
	}
}

func TestALateTrailNeedsNoCopyOfALostLogThatNothingHasMovedFrom(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	l.stop("third")
	l.recover(losing(l.job(l.addLog(), l.stale), "third"))
	l.gatherErasureLog(l.from)
	l.settleLate()
}

// The log comes back while the next one's notice is being signed.
func TestARepeatThatReachesASourceAfterTheFillReachesItsTarget(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	next, end := l.addLog(), l.kill("third")
	l.fill(l.job(next, end))
	l.restart("third")
	l.gatherErasureLog(l.from)
	l.erase("alice")
	l.recover(trusting(l.job(next, l.kill("third")), end))
	l.expect("alice", "erased")
	l.expect("bob", secretOf("bob"))
}

func TestABackupFromBeforeAFillRevivesNoMovedValueWhoseErasureWasRepeated(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	next := l.addLog()
	l.moveAll("third")
	early, third := l.backUp(next), l.kill("third")
	l.gatherErasureLog(l.from)
	l.refusesNotice(l.job(next, third), l.id)
	l.attemptToErase("alice")
	l.publish(next)
	l.erase("alice")
	l.stop(next)
	l.recover(l.job(l.addLog(), early, third))
	l.expect("alice", "erased")
	l.expect("bob", secretOf("bob"))
}

func TestALateTrailIsNoticedThoughTheFirstFillsCopyHasNoNotice(t *testing.T) {
	for name, story := range map[string]func(r *rescue, erase func()){
		"it declared a theft, and got none": func(r *rescue, erase func()) {
			stale := r.backUp("old")
			erase()
			r.stop("old")
			r.fill(stolen(r.job("new", stale), stale))
			r.recover(losing(r.job(r.addLog(), r.kill("new")), "old"))
		},
		"it is a backup from before that": func(r *rescue, erase func()) {
			r.fill(r.job("new", r.kill("old")))
			unsigned := r.backUp("new")
			r.publish("new")
			erase()
			r.stop("new")
			r.recover(r.job(r.addLog(), unsigned))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRescue(t, 1)
			colleague, id := r.colleague(), ""
			r.set("alice", "hers")
			story(r, func() { id = r.eraseUnshared(colleague, "alice") })
			r.expect("alice", "hers")
			r.gatherErasureLog(colleague)
			r.checkUnapplied(id)
			r.erase("alice")
			r.checkUnapplied()
			r.expect("alice", "erased")
		})
	}
}

func TestACopyThatHasErasedTheValueDoesNotSettleALateTrail(t *testing.T) {
	for _, step := range []string{"before the notice", "after it", "after her next value"} {
		t.Run(step, func(t *testing.T) {
			l := startLateTrail(t)
			l.restart("new")
			last, want := l.kill("new"), secretOf("alice")
			if l.fill(l.job("third", l.stale)); step != "before the notice" {
				l.publish("third")
			}
			l.gatherErasureLog(l.from)
			job := trusting(l.job("third", l.stale, last), l.stale)
			switch step {
			case "before the notice":
				l.refusesNotice(job, l.id)
				return
			case "after her next value":
				want = "later"
				l.set("alice", want)
			}
			l.fill(job)
			l.expect("alice", want)
			l.expectSavedSince(want == "later")
			l.settleLate()
		})
	}
}

func TestALateTrailIsSettledOnlyOnceEveryServerHasConfirmed(t *testing.T) {
	for _, silent := range []string{"old-a-1", "third-a-1"} {
		t.Run(silent, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			if _, err := l.eraseOver(unconfirming{l.operator.Net, silent}, l.folder, "alice"); err == nil || !strings.Contains(err.Error(), silent) {
				t.Fatalf("the repeat gave %v", err)
			}
			l.settleLate()
		})
	}
}

// unconfirming is a network on which one server confirms no erasure.
type unconfirming struct {
	rpc.Network
	silent string
}

func (n unconfirming) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if node == n.silent && method == protocol.ConfirmErasures.Name {
		return nil, api.Errorf(api.Unavailable, "it is cut off")
	}
	return n.Network.Call(ctx, node, method, request, limit)
}
