package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

// expectSavedSince checks whether `keyferry erase` would ask before it erased alice.
func (r *rescue) expectSavedSince(want bool) {
	r.t.Helper()
	job := r.job("")
	r.need(second(job.ErasureLog.Gather(ctx, nil, false)))
	repeat, err := job.PlanRepeat(ctx, asBytes([]string{"alice"}))
	if r.need(err); fmt.Sprintf("%s", repeat.Later) != map[bool]string{true: "[alice]", false: "[]"}[want] {
		r.t.Fatalf("these may have been saved since their erasure: %s", repeat.Later)
	}
}

func TestTheRepeatOfALateErasureAsksOnlyAboutAValueThatMayBeLater(t *testing.T) {
	save := func(l *lateTrail) { l.set("alice", "later") }
	moveOn := func(l *lateTrail) { l.addLog(); l.migrate("third", operator.Pace{}) }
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
			r.gatherErasureLog(colleague)
			r.expect("alice", "later")
			r.expectSavedSince(true)
		})
	}
}

// eraseSparing does what `keyferry erase alice --sparing-later` does.
func (r *rescue) eraseSparing(meanwhile func()) error {
	job, erasureLog := r.job(""), r.begin(r.folder, r.operator, "alice")
	r.need(second(job.ErasureLog.Gather(ctx, nil, false)))
	repeat, err := job.PlanRepeat(ctx, asBytes([]string{"alice"}))
	if r.need(err); len(repeat.Unsparable) > 0 {
		return errUnsparable
	}
	meanwhile()
	erasureLog.Spared = repeat.Spared
	_, _, err = erasureLog.Erase(ctx, asBytes([]string{"alice"}), "", context.Cause)
	return err
}

var errUnsparable = errors.New("the value cannot be spared")

// Each story has these steps in some order, and then loses its running logs, of which it has only the backups.
func TestASparedValueOutlastsMovesAndRecoveries(t *testing.T) {
	for _, story := range []string{
		"save backup spare", "save spare backup", "save spare spare backup", "save backup die",
		"add save backup move spare", "add save move backup spare", "add save move spare backup", "add save spare move backup",
		"add move save backup spare", "add move save spare backup", "add move seal save backup spare", "add save backup race",
		"slip backup", "add move slip backup", "erase slip backup", "backup erase", "add move backup erase",
		"add save backup move seal spare", "add save move backup seal spare", "add save move seal backup spare", "add save move seal spare spare backup",
		"add backup save move seal spare", "save backup spare spare", "add save backup spare move seal spare",
		"backup save spare", "add backup move save spare", "add move backup save spare", // these backups lack her key
	} {
		t.Run(story, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			sleeper, running, saved, want := l.device(), []string{"third"}, "erased", ""
			l.need(second(sleeper.Own(ctx, []byte("alice"))))
			var backups []backup
			spare := func(meanwhile func()) {
				l.need(l.eraseSparing(meanwhile))
				for _, node := range l.disksWith(secretOf("alice")) {
					// The abandoned log's disks are the operator's to wipe, and a sequencer trims its own log.
					if !strings.HasPrefix(node, "new-") && !strings.Contains(node, "-seq-") {
						t.Fatalf("the erased value is on %s", node)
					}
				}
				l.checkUnapplied()
				l.expect("alice", "later")
				if slices.ContainsFunc(l.told(sleeper), func(c client.Change) bool { return c.Lie != "" }) {
					t.Fatal("the owner's other device accuses the log")
				}
			}
			steps := map[string]func(){
				"add":   func() { running = append(running, l.addLog()) },
				"save":  func() { l.set("alice", "later"); saved = "later" },
				"move":  func() { l.moveAll("third") },
				"seal":  func() { l.need(second(l.operator.Seal(ctx, "third"))); running = running[1:] },
				"spare": func() { spare(func() {}) },
				"race":  func() { spare(func() { l.moveAll("third") }) },
				"slip":  func() { spare(func() { l.set("alice", "later"); saved = "later" }) },
				"erase": func() { l.need(l.eraseSparing(func() {})); l.expect("alice", "erased") },
				"die": func() {
					if l.eraseSparing(func() { l.stop("third") }) == nil {
						t.Fatal("a dead log took the erasure")
					}
				},
				"backup": func() {
					for _, log := range running {
						backups, want = append(backups, l.backUp(log)), saved
					}
				},
			}
			for step := range strings.FieldsSeq(story) {
				steps[step]()
			}
			l.stop(running...)
			l.stop(backups[0].log) // which may have been sealed since
			last := l.addLog()
			if l.fill(l.job(last, backups...)); strings.HasSuffix(story, "die") {
				l.withdraw(l.id)
			}
			l.publish(last)
			l.expect("alice", want)
		})
	}
}

func TestTheRepeatOfASparingErasureThatOnlyTheNextLogTookLeavesNoValue(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.addLog()
	l.moveAll("third")
	cut := func() {
		l.Net.Partition([]*sim.Machine{l.Machine(l.Operator.Self.Name)}, l.machines(l.Layout.Log("third").Replicas()))
	}
	if l.eraseSparing(cut) == nil {
		t.Fatal("the filled log took the erasure")
	}
	l.Net.Heal()
	l.expect("alice", "erased")
	l.need(l.eraseSparing(func() {}))
	for _, node := range l.disksWith(secretOf("alice")) {
		if strings.HasPrefix(node, "third-") && !strings.Contains(node, "-seq-") {
			t.Errorf("the erased value is on %s", node)
		}
	}
}

func TestAValueThatMayBeACopyIsNotSpared(t *testing.T) {
	for name, step := range map[string]func(*lateTrail){
		"a further fill": func(l *lateTrail) { l.fill(l.job(l.addLog(), l.kill("third"))) },
		"a retirement":   func(l *lateTrail) { l.addLog(); l.migrate("third", operator.Pace{}); l.dismiss("old", "third") },
	} {
		t.Run(name, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			l.set("alice", "later")
			step(l)
			if err := l.eraseSparing(func() {}); !errors.Is(err, errUnsparable) {
				t.Errorf("the repeat gave %v", err)
			}
			if l.withdraw(l.id); len(l.unapplied()) > 0 || slices.Contains(l.disksWith(secretOf("alice")), "fourth-a-1") {
				t.Error("withdrawing the erasure is no way on, or leaves the erased value")
			}
		})
	}
}

func TestAValueIsSparedOnceTheFilledLogHasGone(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.addLog()
	l.migrate("third", operator.Pace{})
	l.set("alice", "later")
	l.dismiss("old", "third")
	l.expectSavedSince(true)
	l.need(l.eraseSparing(func() {}))
	l.checkUnapplied()
	found, err := l.operator.Greatest(ctx, l.Layout.Log("fourth"), []byte("alice"))
	if l.need(err); !strings.HasSuffix(string(found[0].Value), "later") || l.reveals("fourth-a-1", "alice") {
		t.Errorf("alice has %q, or her erased value is still shown", found[0].Value)
	}
}

// The next log's backup lacks its record of the erasure, so the recovery must make that again.
func TestASealedLogThatHeldASparedValueStaysErasedThroughARecovery(t *testing.T) {
	for _, next := range []string{"is backed up", "is lost", "is lost, and the sealed log's backup too"} {
		t.Run(next, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			l.set("alice", "later")
			l.addLog()
			l.migrate("third", operator.Pace{})
			sealed, stale := l.backUp("third"), l.backUp("fourth")
			l.need(l.eraseSparing(func() {}))
			l.stop("fourth")
			switch last := l.addLog(); next {
			case "is backed up":
				l.recover(l.job(last, stale))
				l.expect("alice", "later")
			case "is lost":
				l.recover(losing(l.job(last, sealed, l.backUp("third")), "fourth"))
				l.expect("alice", "later")
			default:
				l.recover(l.accepting(losing(l.job(last, l.backUp("third")), "fourth"), "alice"))
				l.expect("alice", "erased")
			}
			l.rewind(sealed)
			l.eventually(time.Minute, "the sealed log shows past values", func() bool { return l.reveals("third-a-1", "bob") })
			if l.reveals("third-a-1", "alice") {
				t.Error("the restored log shows the erased value")
			}
		})
	}
}

func TestASignUpOrAMovedLabelsLaterValueIsSpared(t *testing.T) {
	for _, how := range []string{"she signed up again", "she had moved, and saved before the fill"} {
		t.Run(how, func(t *testing.T) {
			r := startRescue(t, 1)
			given, colleague := r.backUp("old"), r.colleague()
			r.set("alice", secretOf("alice"))
			if how == "she signed up again" {
				r.eraseUnshared(colleague, "alice")
				r.stop("old")
				r.recover(r.job("new", given))
				r.set("alice", "later")
			} else {
				r.moveAll("old")
				r.eraseUnheard(colleague, "alice")
				r.set("alice", "later")
				r.recover(r.job("new", r.kill("old")))
			}
			r.gatherErasureLog(colleague)
			r.need(r.eraseSparing(func() {}))
			r.checkUnapplied()
			r.checkWithheld("alice")
			r.expect("alice", "later")
		})
	}
}

// eraseUnheard tries to erase from a folder that reaches no node.
func (r *rescue) eraseUnheard(folder *deploy.Folder, labels ...string) (id string) {
	r.Net.Partition([]*sim.Machine{r.Machine("operator")}, r.machines(r.Layout.Nodes()))
	id, err := r.eraseOver(r.operator.Net, folder, labels...)
	if err == nil {
		r.t.Fatal("an erasure that reached no node succeeded")
	}
	r.Net.Heal()
	return id
}

func TestAValueThatAFilledLogHadBeforeItsFillIsNotSpared(t *testing.T) {
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.set("alice", "first")
	r.moveAll("old")
	r.set("alice", "personal")
	r.eraseUnheard(colleague, "alice")
	r.recover(r.job("new", r.kill("old")))
	r.gatherErasureLog(colleague)
	if err := r.eraseSparing(func() {}); !errors.Is(err, errUnsparable) {
		t.Errorf("the repeat gave %v", err)
	}
}

func TestASparingErasureKeepsTheSameBytesIfTheyAreSavedWhileItRuns(t *testing.T) {
	for _, story := range []string{"save", "save move", "move save"} {
		t.Run(story, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			l.addLog()
			steps := map[string]func(){"save": func() { l.set("alice", secretOf("alice")) }, "move": func() { l.moveAll("third") }}
			l.need(l.eraseSparing(func() {
				for step := range strings.FieldsSeq(story) {
					steps[step]()
				}
			}))
			l.expect("alice", secretOf("alice"))
		})
	}
}

func TestASparingErasureDestroysACopyThatMovesWhileItRuns(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.addLog()
	l.need(l.eraseSparing(func() { l.moveAll("third") }))
	l.expect("alice", "erased")
}

// The abandoned logs are still in the cluster file when the erasure fails, so it counts as one that the cancelled fill lacked.
func TestAValueThatAFailedErasureWasMeantForIsNotSparedAfterAFurtherRecovery(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "first")
	r.fill(r.job("new", r.kill("old")))
	r.cancel("new")
	r.afterStep8 = func([]string) {
		r.Sleep(11 * time.Second)
		r.set("alice", secretOf("alice"))
		r.Sleep(time.Second)
		r.failToErase("alice", "third-a-1")
	}
	r.recoverBoth()
	if err := r.eraseSparing(func() {}); !errors.Is(err, errUnsparable) {
		t.Errorf("the repeat gave %v", err)
	}
}
