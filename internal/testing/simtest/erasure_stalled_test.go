package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The steps come between the command's writes to the two logs. Its record must not cover her later value either.
func TestAnErasureKeepsAValueThatIsSavedAfterItsMarkAndMoves(t *testing.T) {
	for _, story := range []string{"save move", "save save move", "move save", "save move save", "save move seal", "move seal save"} {
		for _, replicas := range []string{"this release", "0.7.0"} {
			t.Run(story+"/"+replicas, func(t *testing.T) {
				r, saves, left := startRescue(t, 1), 0, story
				r.set("alice", secretOf("alice"))
				steps := map[string]func(){
					"save": func() { saves++; r.set("alice", fmt.Sprint("later ", saves)) },
					"move": func() { r.moveAll("old") },
					"seal": func() { r.need(second(r.operator.Seal(ctx, "old"))) },
				}
				o := r.operator
				if replicas == "0.7.0" {
					o.Net = ofLastRelease(o.Net)
				}
				o.Net = watched{o.Net, func(node string, _ *protocol.Puts) error {
					if part := left; strings.HasPrefix(node, "new-") && part != "" {
						left = ""
						r.expect("alice", "erased")
						for step := range strings.FieldsSeq(part) {
							steps[step]()
						}
					}
					return nil
				}}
				r.need(second(request{label: "alice", reference: "ticket"}.attempt(o, r.folder, func() {})))
				r.expect("alice", fmt.Sprint("later ", saves))
				r.checkWithheld("alice")
				copies := []backup{r.kill("old"), r.kill("new")}
				r.recover(r.job(r.addLog(), copies...))
				r.expect("alice", fmt.Sprint("later ", saves))
			})
		}
	}
}

// The reply to the old log's write is lost, and the write is sent again once the steps have been taken.
func TestAnErasureKnowsItsMarkAfterALostReply(t *testing.T) {
	for _, story := range []string{"save", "move save", "save move"} {
		t.Run(story, func(t *testing.T) {
			r, lost := startRescue(t, 1), false
			r.set("alice", "personal")
			steps, o := map[string]func(){"save": func() { r.set("alice", "later") }, "move": func() { r.moveAll("old") }}, r.operator
			o.Net = ofLastRelease(watched{o.Net, func(node string, puts *protocol.Puts) error {
				if !lost && puts.Intent == protocol.EraseAgain {
					lost = true
					r.need(second(protocol.Put.Call(ctx, r.operator.Net, node, puts, time.Minute)))
					for step := range strings.FieldsSeq(story) {
						steps[step]()
					}
				}
				return nil
			}})
			r.need(second(request{label: "alice", reference: "ticket"}.attempt(o, r.folder, func() {})))
			r.expect("alice", "later")
		})
	}
}

// The repeated write keeps her last value, and destroys the mark that shows it to be later than the erasure.
func TestAnErasureKeepsALaterValueThoughItsMarkIsGone(t *testing.T) {
	for _, story := range []string{"save save |", "save save move |", "save save | move", "save save | move save", "save save | move seal"} {
		for _, replicas := range []string{"this release", "0.7.0"} {
			t.Run(story+"/"+replicas, func(t *testing.T) {
				r, saves := startRescue(t, 1), 0
				r.set("alice", secretOf("alice"))
				steps := map[string]func(){
					"early": func() { r.set("alice", secretOf("alice")) }, // which makes any replica leave her to the second look
					"save":  func() { saves++; r.set("alice", fmt.Sprint("later ", saves)) },
					"move":  func() { r.moveAll("old") },
					"seal":  func() { r.need(second(r.operator.Seal(ctx, "old"))) },
				}
				take := func(part *string) {
					for step := range strings.FieldsSeq(*part) {
						steps[step]()
					}
					*part = ""
				}
				first, o := "early", r.operator
				lost, between, _ := strings.Cut(story, "|")
				if replicas == "0.7.0" {
					first, o.Net = "", ofLastRelease(o.Net)
				}
				o.Net = watched{o.Net, func(node string, puts *protocol.Puts) error {
					if take(&first); strings.HasPrefix(node, "new-") {
						take(&between)
					} else if lost != "" && puts.Intent == protocol.EraseAgain {
						r.need(second(protocol.Put.Call(ctx, r.operator.Net, node, puts, time.Minute)))
						take(&lost)
					}
					return nil
				}}
				_, err := request{label: "alice", reference: "ticket"}.attempt(o, r.folder, func() {})
				r.expect("alice", fmt.Sprint("later ", saves))
				if !errors.Is(err, errLater) {
					t.Fatalf("the command did not say that it had kept a value: %v", err)
				}
				r.checkWithheld("alice")
				copies := []backup{r.kill("old"), r.kill("new")}
				r.recover(r.job(r.addLog(), copies...))
				r.expect("alice", fmt.Sprint("later ", saves))
			})
		}
	}
}

// A replica of this release makes the mark, and its reply is lost. One of release 0.7.0 refuses the repeated write.
func TestAnErasureKnowsAMarkThatAnUpgradedReplicaMade(t *testing.T) {
	r, lost := startRescue(t, 1), false
	r.set("alice", "personal")
	o := r.operator
	o.Net = watched{ofLastRelease(o.Net), func(node string, puts *protocol.Puts) error {
		if !lost && puts.Intent == protocol.EraseSince {
			lost = true
			r.need(second(protocol.Put.Call(ctx, r.operator.Net, node, puts, time.Minute)))
			r.set("alice", "later")
		}
		return nil
	}}
	r.need(second(request{label: "alice", reference: "ticket"}.attempt(o, r.folder, func() {})))
	r.expect("alice", "later")
}

// No reply has said where that erasure ends. A recovery must still erase the value before the mark, and keep one after it.
func TestARecoveryHeedsAnErasureWhoseMarkWasOnlyFound(t *testing.T) {
	for _, want := range []string{"erased", "later"} {
		t.Run(want, func(t *testing.T) {
			r, lost := startRescue(t, 1), false
			r.set("alice", "personal")
			source, o := r.backUp("old"), r.operator
			o.Net = watched{ofLastRelease(o.Net), func(node string, puts *protocol.Puts) error {
				if !lost && puts.Intent == protocol.EraseSince {
					lost = true
					r.need(second(protocol.Put.Call(ctx, r.operator.Net, node, puts, time.Minute)))
					if want == "later" {
						r.set("alice", want)
					}
				}
				return nil
			}}
			r.need(second(request{label: "alice", reference: "ticket"}.attempt(o, r.folder, func() {})))
			if last := r.kill("old"); want == "later" {
				source = last
			}
			r.recover(r.job("new", source))
			r.expect("alice", want)
		})
	}
}

// killRepeat makes an attempt that repeats an earlier one, and is killed before it has an outcome. It has no ID if the command refused.
func (r *rescue) killRepeat(label string) (id string) {
	ids := func() []string {
		erasureLog := r.folder.ErasureLog(r.operator)
		r.need(second(erasureLog.Browse(ctx)))
		return erasureLog.IDs()
	}
	o, before := r.operator, ids()
	o.Net = watched{o.Net, func(string, *protocol.Puts) error { return o.Host.Wait(context.Background(), nil, host.Forever) }}
	o.Host.Go(func() { _, _ = request{label: label, plain: true, sparing: true}.attempt(o, r.folder, func() {}) })
	r.Sleep(15 * time.Second)
	return strings.Join(slices.DeleteFunc(ids(), func(id string) bool { return slices.Contains(before, id) }), "")
}

// The operator's attempt counts as a repeat of the thief's.
func TestARecoveryAsksAboutAKilledErasureThatFollowedAThiefs(t *testing.T) {
	for _, thiefs := range []string{"withdrawn", "withdrawn first", "her second", "lost"} {
		t.Run(thiefs, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 1)
			if thiefs == "her second" {
				r.erase("alice")
				r.reference = "the thief's"
			}
			r.set("alice", "personal")
			trusted := r.backUp("old")
			forged, err := r.eraseOver(r.operator.Net, r.colleague(), "alice")
			if r.need(err); thiefs == "withdrawn first" {
				r.withdraw(forged)
			}
			own := r.killRepeat("alice")
			r.stop("old")
			job := stolen(r.job("new", trusted), trusted)
			if thiefs == "lost" {
				for _, m := range r.machines(r.Layout.Nodes()) {
					m.Kill()
				}
				job = losing(stolen(r.job(r.addLog(), trusted), trusted), "new")
				job.Unwitnessed = true
			} else {
				r.withdraw(forged)
			}
			r.refuses(job, "--erasure "+own)
			r.recover(wanting(job, own))
			r.expect("alice", "erased")
		})
	}
}

// The repeat was to spare her later value, which a thief then erases.
func TestAKilledRepeatTakesNoExtentFromALaterErasure(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "personal")
	failed := r.failToErase("alice", "old-a-1")
	r.set("alice", "later")
	own := r.killRepeat("alice")
	trusted := r.backUp("old")
	r.reference = "the thief's"
	forged, err := r.eraseOver(r.operator.Net, r.colleague(), "alice")
	r.need(err)
	r.stop("old")
	r.withdraw(forged)
	r.recover(wanting(stolen(r.job("new", trusted), trusted), failed, own))
	r.expect("alice", "later")
}

// The command has never heard of the log to which her value moves. It exits with 3, and nobody repeats it until the earlier log has retired.
func TestACopyInALogThatAStalledErasureLackedIsNotTakenForALaterValue(t *testing.T) {
	r, stalled := startRescue(t, 1), false
	r.set("alice", "personal")
	r.migrate("old", operator.Pace{})
	r.retire("old")
	o := r.operator
	o.Layout = layoutOf(r.Layout)
	o.Net = watched{o.Net, func(string, *protocol.Puts) error {
		if !stalled {
			stalled = true
			r.addLog()
			r.moveAll("new")
		}
		return nil
	}}
	id, err := request{label: "alice", reference: "ticket"}.attempt(o, r.folder, func() {})
	if err == nil {
		t.Fatal("the erasure completed")
	}
	r.need(second(r.operator.Seal(ctx, "new")))
	r.retire("new")
	dead := r.backUp("third")
	if err := r.eraseSparing(func() {}); !errors.Is(err, errUnsparable) {
		t.Errorf("the repeat gave %v", err)
	}
	r.stop("third")
	r.refuses(r.job(r.addLog(), dead), "--erasure "+id)
}

// The record has no head, and its clock dates it an hour after the recovery that lacked it.
func TestAFastClockHidesNoErasureOfRelease061ThatARecoveryLacked(t *testing.T) {
	for _, fate := range []string{"killed", "failed"} {
		t.Run(fate, func(t *testing.T) {
			r, colleague, id := recoverWithoutErasure(t, fate)
			r.editEntry(colleague, id, func(e *erasurelog.Entry) { e.Starts, e.Sizes, e.Unsure = nil, nil, false })
			r.gatherErasureLog(colleague)
			r.checkUnapplied(id)
			r.reference = "anew"
			r.erase("alice")
			r.checkUnapplied()
		})
	}
}

func TestARecoveryDoesNotSayThatOnlyAClockDatesAThiefsErasure(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "personal")
	trusted := r.backUp("old")
	forged, err := r.eraseOver(r.operator.Net, r.colleague(), "alice")
	r.need(err)
	r.stop("old")
	job := stolen(r.job("new", trusted), trusted)
	r.refuses(job, "--erasure "+forged)
	if _, err := job.Preview(ctx, true); strings.Contains(err.Error(), "clock") {
		t.Error(err)
	}
}
