package simtest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// request is `keyferry erase LABEL --including-later --reference REFERENCE`.
type request struct {
	label, reference string
	sparing          bool // it says --sparing-later in place of --including-later, if it is a repeat
	plain            bool // it never says --including-later
}

var errLater = errors.New("the label may have been saved after its erasure")

// attempt runs a request from a folder. stall runs between its reading of the record and its first write.
func (q request) attempt(o operator.Operator, folder *deploy.Folder, stall func()) (id string, _ error) {
	labels := [][]byte{[]byte(q.label)}
	erasureLog, err := folder.ErasureLog(o).Begin(ctx, labels)
	if err != nil {
		return "", err
	}
	if erasureLog.IncludingLater = !q.plain; erasureLog.Repeats(labels[0], !q.plain, q.reference) {
		repeat, err := (&recovery.Recovery{Operator: o, ErasureLog: erasureLog, State: sim.NewDisk(0)}).PlanRepeat(ctx, labels)
		switch {
		case err != nil:
			return "", err
		case len(repeat.Later) > 0 && !q.sparing:
			return "", errLater
		case len(repeat.Unsparable) > 0:
			return "", errUnsparable
		}
		erasureLog.Spared, erasureLog.IncludingLater = repeat.Spared, !q.sparing && !q.plain
	}
	stall()
	entry, erasure, err := erasureLog.Erase(ctx, labels, q.reference, context.Cause)
	if err == nil && erasure.Kept[0] && !q.sparing {
		err = errLater
	}
	return entry.ID, err
}

// ofLastRelease refuses what a replica of release 0.7.0 cannot read.
func ofLastRelease(net rpc.Network) rpc.Network {
	return watched{net, func(_ string, puts *protocol.Puts) error {
		if puts.Intent == protocol.EraseSince {
			return api.Errorf(api.Invalid, "malformed request")
		}
		return nil
	}}
}

// keepingUndated requires that a recovery asks about the value of just one label, and answers with --revive.
func (r *rescue) keepingUndated(job *recovery.Recovery, label string) *recovery.Recovery {
	r.t.Helper()
	r.refuses(job, fmt.Sprintf("the values of [%q] came to log", label))
	job.Revive = true
	return job
}

// The steps after the bar happen while the first attempt stalls. It must destroy what is saved before a retry, and nothing after.
func TestAStalledErasureDestroysNothingThatFollowsItsRetry(t *testing.T) {
	for _, story := range []string{
		"| retry save", "| retry save move", "| retry move save", "| retry save move seal", "| move retry save", "move | retry save", "move seal | retry save",
		"| retry save recover", "| save", "| save move", "| move", "| move save", "move | save", "| save move seal", "| save retry",
	} {
		for _, replicas := range []string{"this release", "0.7.0"} {
			for _, where := range []string{"before its record", "at its first write"} {
				t.Run(story+"/"+replicas+"/"+where, func(t *testing.T) { stallErasure(t, story, replicas == "0.7.0", where == "before its record") })
			}
		}
	}
}

func stallErasure(t *testing.T, story string, earlier, beforeRecord bool) {
	r, q, want := startRescue(t, 1), request{label: "alice", reference: "ticket"}, "erased"
	r.set("alice", secretOf("alice"))
	retried := false
	steps := map[string]func(){
		"retry": func() {
			_, err := q.attempt(r.operator, r.colleague(), func() {})
			if retried = err == nil; !retried && !errors.Is(err, errLater) {
				t.Fatal(err)
			}
		},
		"save": func() {
			if r.set("alice", "later"); retried {
				want = "later"
			}
		},
		"move":    func() { r.moveAll("old") },
		"seal":    func() { r.need(second(r.operator.Seal(ctx, "old"))) },
		"recover": func() { r.recover(r.job("new", r.kill("old"))) },
	}
	play := func(part string) {
		for step := range strings.FieldsSeq(part) {
			steps[step]()
			r.Sleep(time.Second)
		}
	}
	before, during, _ := strings.Cut(story, "|")
	play(before)
	stall := func() { part := during; during = ""; play(part) }
	o, layout := r.operator, r.Layout
	o.Layout = layoutOf(layout)
	if earlier {
		o.Net = ofLastRelease(o.Net)
	}
	o.Net = watched{o.Net, func(string, *protocol.Puts) error { stall(); return nil }}
	_, err := q.attempt(o, r.folder, func() {
		if beforeRecord {
			stall()
		}
	})
	if r.expect("alice", want); !retried && err != nil {
		t.Errorf("the only attempt gave %v", err)
	} else if want == "later" && err == nil {
		t.Error("the stalled attempt hides that the label has a value")
	}
}

func layoutOf[T any](fixed T) func() T { return func() T { return fixed } }

// No node hears of the first attempt, and its clock is an hour ahead, so --sparing-later can neither keep a value nor destroy it.
func TestAFastClockLetsNoRepeatSpareOrDestroyAnUndatedValue(t *testing.T) {
	for _, value := range []string{"personal", "saved since"} {
		t.Run(value, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", secretOf("alice"))
			r.set("alice", "personal")
			r.operatorSkew = time.Hour
			r.eraseUnheard(r.folder, "alice")
			if value != "personal" {
				r.set("alice", value)
			}
			if err := r.eraseSparing(func() {}); !errors.Is(err, errUnsparable) {
				t.Fatalf("the repeat gave %v", err)
			}
			r.expect("alice", value)

			r.need(second(request{label: "alice", reference: "anew"}.attempt(r.operator, r.folder, func() {}))) // the refusal's way on
			r.expect("alice", "erased")
			r.set("alice", "later")
			r.need(r.eraseSparing(func() {}))
			r.expect("alice", "later")
			r.checkWithheld("alice")
		})
	}
}

// The log's servers are down at the first attempt. Alice saves again when they are back, and bob does not.
func TestNoOperatorsClockSetsWhatARepeatDestroys(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		for _, answering := range []string{"the witnesses", "nobody"} {
			t.Run(fmt.Sprint(skew, " ", answering), func(t *testing.T) {
				r := startWitnessedRescue(t, 1, 3)
				alice, bob := request{label: "alice", reference: "1"}, request{label: "bob", reference: "2"}
				r.set("alice", "personal")
				r.set("bob", "personal")
				old, skewed := r.Layout.Log("old"), r.operator
				silent := append(r.machines(old.Sequencers), r.machines(old.Replicas())...)
				if skewed.Host = (skewedHost{skewed.Host, skew}); answering == "nobody" {
					silent = r.machines(r.Layout.Nodes())
				}
				r.Net.Partition([]*sim.Machine{r.Machine("operator")}, silent)
				for _, q := range []request{alice, bob} {
					if id, err := q.attempt(skewed, r.folder, func() {}); id == "" || err == nil {
						t.Fatalf("the first attempt has the record %q, and gave %v", id, err)
					}
				}
				r.Net.Heal()
				r.set("alice", "later")
				if _, err := alice.attempt(r.operator, r.folder, func() {}); !errors.Is(err, errLater) {
					t.Errorf("the repeat gave %v", err)
				}
				r.expect("alice", "later")
				alice.sparing = true
				_, err := alice.attempt(r.operator, r.folder, func() {})
				if undated := answering == "nobody" && skew > 0; undated && !errors.Is(err, errUnsparable) || !undated && err != nil {
					t.Errorf("the repeat with --sparing-later gave %v", err)
				}
				r.expect("alice", "later")
				_, err = bob.attempt(r.operator, r.folder, func() {})
				if answering == "nobody" && errors.Is(err, errLater) { // which names the way on
					bob.reference = "3"
					_, err = bob.attempt(r.operator, r.folder, func() {})
				}
				r.need(err)
				r.expect("bob", "erased")
			})
		}
	}
}

// No node hears of the erasure, so only its operator's clock dates it. Whatever that says, a recovery names the value.
func TestARecoveryNamesAValueThatOnlyAClockDates(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "personal")
			r.operatorSkew = skew
			id := r.eraseUnheard(r.folder, "alice")
			job := r.job("new", r.kill("old"))
			r.refuses(job, "--erasure "+id)
			if skew < 0 {
				job = wanting(job, id)
			}
			r.refuses(job, `the values of ["alice"]`)
		})
	}
}

func TestARecoveryAsksAboutAFailedErasureWhateverItsClockSaid(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.set("bob", "personal")
	r.operatorSkew = -time.Hour
	behind := r.failToErase("alice", "old-a-1")
	r.operatorSkew = time.Hour
	ahead := r.failToErase("bob", "old-a-1")
	r.set("bob", "later")
	job := r.job("new", r.kill("old"))
	r.refuses(job, "--erasure "+behind)
	r.recover(wanting(job, behind, ahead))
	r.expect("alice", "erased")
	r.expect("bob", "later")
}

// The retry comes from a folder that lacks the first attempt, while no node answers.
func TestARecoveryDoesNotApplyTheRetryOfACompleteErasureToTheNextHolder(t *testing.T) {
	r, q := startRescue(t, 1), request{label: "alice", reference: "ticket"}
	r.set("alice", "personal")
	r.need(second(q.attempt(r.operator, r.folder, func() {})))
	r.set("alice", "later")
	r.Sleep(time.Second)
	colleague := r.colleague()
	r.Net.Partition([]*sim.Machine{r.Machine("operator")}, r.machines(r.Layout.Nodes()))
	retry, _ := q.attempt(r.operator, colleague, func() {})
	r.Net.Heal()
	r.gatherErasureLog(colleague)
	job := r.job("new", r.kill("old"))
	r.need(confirmEnds(job))
	r.recover(wanting(job, retry))
	r.expect("alice", "later")
}

func TestARecoveryAsksAboutAFailedErasureWhoseLogHasRetired(t *testing.T) {
	for then, want := range map[string]string{"it is withdrawn": "personal", "she is erased again": "erased"} {
		t.Run(then, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "personal")
			id := r.failToErase("alice", "old-a-1")
			r.migrate("old", operator.Pace{})
			r.retire("old")
			dead := r.kill("new")
			job := r.job(r.addLog(), dead)
			if r.refuses(job, "--erasure "+id); then == "it is withdrawn" {
				r.withdraw(id)
			} else {
				r.refuses(wanting(job, id), `the values of ["alice"]`)
				r.reference = "anew"
				job = wanting(job, id, r.attemptToErase("alice"))
			}
			r.recover(job)
			r.expect("alice", want)
		})
	}
}

// The next holder's key is the label's first version in the log where it lives, and no log shows where it came from.
func TestAValueThatIsKnownToBeLaterIsSparedWhereverItWasCopied(t *testing.T) {
	for _, story := range []string{"erase save recover", "fail save recover", "erase save retire", "erase save flag", "erase save flag move"} {
		t.Run(story, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", secretOf("alice"))
			steps := map[string]func(){
				"erase":   func() { r.erase("alice") },
				"fail":    func() { r.failToErase("alice", "old-a-1") },
				"save":    func() { r.set("alice", "later") },
				"recover": func() { r.recover(r.job("new", r.kill("old"))) },
				"retire":  func() { r.migrate("old", operator.Pace{}); r.retire("old") },
				"move":    func() { r.addLog(); r.moveAll("new") },
				"flag": func() {
					trusted := r.backUp("old")
					r.set("alice", "lost")
					r.recover(trusting(r.job("new", r.kill("old")), trusted))
				},
			}
			for step := range strings.FieldsSeq(story) {
				steps[step]()
			}
			r.need(r.eraseSparing(func() {}))
			r.expectFlagged("alice", strings.Contains(story, "flag"))
			r.checkUnapplied()
			r.expect("alice", "later")
		})
	}
}

// counting tells of each call's method.
type counting struct {
	rpc.Network
	note func(method string)
}

func (n counting) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	n.note(method)
	return n.Network.Call(ctx, node, method, request, limit)
}

// Each answer that a plan has read and not yet used holds about 10 kB.
func TestARepeatReadsItsLabelsABatchAtATime(t *testing.T) {
	r, unused, most := startRescue(t, 1), 0, 0
	labels := make([][]byte, 1200)
	for i := range labels {
		labels[i] = fmt.Append(nil, "user ", i)
	}
	job := r.job("")
	job.Net = counting{job.Net, func(method string) {
		if unused++; method != protocol.Ask.Name {
			unused = 0
		}
		most = max(most, unused)
	}}
	if r.need(second(job.PlanRepeat(ctx, labels))); most >= len(labels)*len(r.Layout.Logs) {
		t.Errorf("the plan read %d answers before it used one", most)
	}
}

// The erasure's record turns up only after the recovery, and its clock dates it an hour later still.
func TestAFastClockHidesNoErasureThatARecoveryLacked(t *testing.T) {
	for _, fate := range []string{"killed", "failed"} {
		t.Run(fate, func(t *testing.T) {
			r, colleague, id := recoverWithoutErasure(t, fate)
			r.gatherErasureLog(colleague)
			r.checkUnapplied(id)
		})
	}
}

// recoverWithoutErasure leaves an erasure only in a colleague's folder, whose clock is an hour ahead.
func recoverWithoutErasure(t *testing.T, fate string) (r *rescue, colleague *deploy.Folder, id string) {
	r = startRescue(t, 1)
	r.set("alice", "personal")
	own := r.folder
	colleague = r.colleague()
	r.folder, r.operatorSkew = colleague, time.Hour
	net := r.operator.Net
	r.operator.Net = unsharing{net}
	if fate == "killed" {
		id = r.killErasure("alice")
	} else {
		id = r.eraseUnheard(colleague, "alice")
	}
	r.folder, r.operator.Net = own, net
	r.recover(r.job("new", r.kill("old")))
	return r, colleague, id
}

// The later erasure is sure to cover her value, and the earlier one may.
func TestARecoveryAsksAboutAllOfALabelsFailedErasuresAtOnce(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	earlier := r.failToErase("alice", "old-a-1")
	r.migrate("old", operator.Pace{})
	r.retire("old")
	r.reference = "anew"
	later := r.failToErase("alice", "new-a-1")
	dead := r.kill("new")
	job := r.job(r.addLog(), dead)
	r.refuses(job, "--erasure "+later)
	r.refuses(job, "--erasure "+earlier)
}
