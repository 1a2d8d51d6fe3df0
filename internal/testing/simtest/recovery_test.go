package simtest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// supersede gives alice two keys in the old log, stops that, and returns its disks from after each.
func (r *rescue) supersede(first, second string) (earlier, later backup) {
	r.set("alice", first)
	earlier = r.backUp("old")
	r.set("alice", second)
	return earlier, r.kill("old")
}

func TestACopyThatWillNotOpenStopsARecovery(t *testing.T) {
	r := startRescue(t, 1)
	stale, latest := r.supersede("revoked", "current")
	for _, bad := range []recovery.Copy{{Name: "unmounted", Disk: sim.NewDisk(0)}, {Busy: os.ErrExist}} {
		job := r.job("new", stale)
		job.Copies["old"] = append(job.Copies["old"], bad)
		r.refuses(job, "cannot be read")
	}
	job := r.job("new", stale, latest)
	r.need(confirmEnds(job))
	ends, err := job.Preview(ctx, true)
	if r.need(err); ends[0].Time.After(r.Now()) || ends[0].Time.Before(r.Now().Add(-5*r.Layout.Logs[0].Period)) {
		t.Errorf("at %v the head is said to be of %v", r.Now(), ends[0].Time)
	}
	r.recover(r.job("new", stale, latest))
	r.expect("alice", "current")
}

// forget leaves the operator with a folder from before the second log, to which another is then added.
func (r *rescue) forget() (unknown *layout.Log) {
	unknown = r.Layout.Log("new")
	third := *r.Layout.Log(r.addLog())
	third.Predecessor = "old"
	r.stop("new")
	r.Layout = &layout.Cluster{Logs: []*layout.Log{r.Layout.Logs[0], &third}}
	return unknown
}

func TestAnOutdatedFolderCannotRecoverOverAMove(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "revoked")
	beforeMove := r.backUp("old")
	r.moveAll("old")
	r.set("alice", "current")
	old, unknown := r.kill("old"), r.forget()
	r.refuses(r.job("third", old), "--lost "+idOf(unknown))
	r.need(second(stolen(r.job("third", old), beforeMove).Preview(ctx, true))) // the move may be a thief's

	r.recover(losing(r.job("third", old), idOf(unknown)))
	if told := r.told(r.device()); !hasCaveat(told, client.CaveatRefilled) {
		t.Errorf("a new phone is told %v", told)
	}
	// The next recovery need not be told again, and says it again.
	third := r.kill("third")
	fourth := r.layOut(3, lean)
	r.Layout = &layout.Cluster{Logs: append(slices.Clone(r.Layout.Logs), fourth)}
	for _, node := range r.nodesOf(fourth.Name) {
		r.boot(node)
	}
	notice := r.recover(r.job("fourth", third))
	if end, listed := notice.End(unknown.ID()); !listed || end.Size > 0 || notice.Number != 3 {
		t.Errorf("the second notice is %+v", notice)
	}
}

func TestAFillFromARejectedHeadCountsForNothing(t *testing.T) {
	r := startRescue(t, 1)
	labels := r.accounts(8)
	r.moveShare("old", 50)
	unmoved, moved := r.sort(labels)
	r.set(moved[0], "moved and updated")
	r.set(unmoved[0], "right")
	trusted := r.backUp("old")
	r.set(unmoved[0], "forged")
	old := r.kill("old")
	r.fill(r.job("new", old))
	r.refuses(stolen(r.job("new", old), trusted), "recover to a log after it")

	filled := r.kill("new")
	r.state = sim.NewDisk(0) // so that only the log's own record tells of that fill
	notice := r.recover(stolen(trusting(r.job(r.addLog(), old, filled), filled), trusted))
	r.expect(unmoved[0], "right")
	r.expect(moved[0], "moved and updated")
	if notice.Diverged {
		t.Error("the notice says that the values diverge")
	}
}

func TestOnlyTheOperatorOverrulesAnUnpublishedFill(t *testing.T) {
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			r := startRescue(t, 1)
			trusted, old := r.supersede("right", "forged")
			r.fill(stolen(r.job("new", old), trusted))
			job := r.job(r.addLog(), old, r.kill("new"))
			if lost {
				losing(job, "new")
			} else {
				job.State = sim.NewDisk(0)
				r.state = job.State.(*sim.Disk)
			}
			r.refuses(job, fmt.Sprintf("--head old=%d:%x", trusted.head.Size, trusted.head.Root))
			if notice := r.recover(trusting(job, trusted)); !notice.Stolen {
				t.Error("the theft is forgotten")
			}
			r.expect("alice", "right")
		})
	}
}

func TestAFillStandsInForALostLogUnlessThatMayBeAThiefs(t *testing.T) {
	r := startRescue(t, 1)
	trusted, old := r.supersede("right", "forged")
	r.fill(stolen(r.job("new", old), trusted))
	filled := r.kill("new")
	r.refuses(losing(stolen(r.job(r.addLog(), filled), filled), "old"), "may hold a thief's values")
	if notice := r.recover(losing(r.job("third", filled), "old")); !notice.Stolen {
		t.Error("the theft is forgotten")
	}
	r.expect("alice", "right")
}

func TestAPublishedHeadBindsTheNextRecovery(t *testing.T) {
	for _, kept := range []string{"in the folder", "in the archive"} {
		t.Run(kept, func(t *testing.T) {
			r := startRescue(t, 1)
			trusted, old := r.supersede("right", "forged")
			r.recover(stolen(r.job("new", old), trusted))
			r.stop("new")
			if r.state = sim.NewDisk(0); kept == "in the folder" {
				r.need(os.RemoveAll(r.archive))
			} else {
				r.shipped = nil
			}
			r.addLog()
			r.refuses(trusting(losing(r.job("third", old), "new"), old), "phones have been told")
			if notice := r.recover(losing(r.job("third", old), "new")); !notice.Stolen || notice.Ends[0].Size != trusted.head.Size {
				t.Errorf("the second notice is %+v", notice)
			}
			r.expect("alice", "right")
		})
	}
}

func TestASleeperIsToldAllThatAnEarlierNoticeSaid(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "honest")
	sleeper := r.device()
	r.need(second(sleeper.Lookup(ctx, []byte("alice"))))
	trusted := r.backUp("old")
	r.set("alice", "forged")
	r.moveAll("old")
	r.recover(stolen(r.job("new", r.kill("old")), trusted))
	r.shipped = nil // so that only the copy tells of the first notice
	r.need(os.Remove(filepath.Join(r.archive, archive.NoticeName)))
	r.recover(r.job(r.addLog(), r.kill("new")))
	if told := r.told(sleeper); !hasCaveat(told, client.CaveatStolen) || !hasCaveat(told, client.CaveatReverted) {
		t.Errorf("the sleeper is told %v", told)
	}
}

func TestLaterSignaturesReachTheArchive(t *testing.T) {
	r := startRescue(t, 1)
	notice := *r.recover(r.job("new", r.kill("old")))
	for signer := range byte(2) {
		notice.Signatures = nil
		r.need(notice.Sign(ed25519.NewKeyFromSeed(slices.Repeat([]byte{signer + 1}, ed25519.SeedSize))))
		r.need(second(r.job("new").Publish(ctx, &notice)))
	}
	published, err := deploy.ReadNotice(filepath.Join(r.archive, archive.NoticeName))
	if r.need(err); len(published.Signatures) != 3 {
		t.Errorf("the archive has %d of the 3 signatures", len(published.Signatures))
	}
}

func TestAFullTargetIsCheckedAgainBeforeItsNotice(t *testing.T) {
	r := startRescue(t, 1)
	stale, latest := r.supersede("revoked", "current")
	stale.running, latest.running = false, false // as copies, and so with no --head
	first := r.job("new", stale)
	first.Stopped = map[string]host.Disk{} // a trial cluster, which asks for none
	r.fill(first)
	r.refuses(r.job("new", latest), "To keep what they add")
	found := r.job("new", latest)
	found.Copies["old"][0].Found = true
	r.refuses(found, "To keep what they add")
	r.fill(trusting(found, stale))
	r.refuses(trusting(r.job("new", stale, latest), stale), "To have contacts warned")
	r.fill(r.job("new", stale))
	r.restart("old")
	r.refuses(r.job("new"), "old-seq-1 is running")
	r.stop("old")
	r.Layout.Log("new").URLs = []string{"https://new-a-1", "https://corrected"}
	if urls := r.publish("new").Successor.URLs; !slices.Contains(urls, "https://corrected") {
		t.Errorf("the notice sends phones to %v", urls)
	}
}

func TestALogThatARecoveryHasFilledCannotBeMovedInto(t *testing.T) {
	r := startRescue(t, 1)
	r.accounts(8)
	r.moveShare("old", 50)
	r.need(r.operator.Pause(ctx, "old"))
	r.fill(r.job("new", r.kill("old")))
	r.restart("old")
	for step, err := range map[string]error{
		"dry run": second(r.operator.Preview(ctx, "old", operator.Pace{})), "start": r.operator.Start(ctx, "old", operator.Pace{Percent: 100}), "resume": r.operator.Resume(ctx, "old"),
	} {
		if err == nil || !strings.Contains(err.Error(), "a recovery has filled") {
			t.Errorf("%s gave %v", step, err)
		}
	}
}

func TestALogThatARecoveryHasFilledCannotBeSealedInto(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.moveAll("old")
	r.fill(r.job("new", r.kill("old")))
	r.restart("old")
	for step, seal := range map[string]func(context.Context, string) (kt.SignedRoot, error){"seal": r.operator.Seal, "seal --now": r.operator.SealNow} {
		if _, err := seal(ctx, "old"); err == nil || !strings.Contains(err.Error(), "a recovery has filled") {
			t.Errorf("%s gave %v", step, err)
		}
	}
}

// sealUnseenAndFill seals the old log while the new one is down, and fills that from a copy of before or after the seal.
func sealUnseenAndFill(t *testing.T, copied string) *rescue {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.moveAll("old")
	r.need(r.operator.Announce(ctx, r.Layout.Log("old")))
	old, successor, given := r.Layout.Log("old").ID(), r.Layout.Log("new").ID(), r.backUp("old")
	r.stop("new")
	r.need(second(r.operator.Put(ctx, "old", protocol.Seal, []protocol.Item{protocol.RecordItem(chain.TopicSealed, old, successor[:])})))
	if last := r.kill("old"); copied == "after it" {
		given = last
	}
	r.restart("new")
	r.fill(r.job("new", given))
	return r
}

// The old log's replica comes back after the fill.
func TestANoticeEndsNoLogBeforeTheSealThatItsTargetRecords(t *testing.T) {
	for _, copied := range []string{"before the seal", "after it"} {
		t.Run(copied, func(t *testing.T) {
			r := sealUnseenAndFill(t, copied)
			old := r.Layout.Log("old").ID()
			r.restart("old")
			r.eventually(time.Minute, "the seal is recorded", func() bool { return second(r.operator.Read(ctx, "new", chain.TopicFinal.Label(old))) == nil })
			if r.stop("old"); copied == "after it" {
				r.publish("new")
			} else {
				r.refuses(r.job("new"), "by its seal")
			}
		})
	}
}

// The old log was sealed while the new one was down, and comes back after the notice.
func TestARepeatedSealRecordsNoHeadThatANoticeContradicts(t *testing.T) {
	for _, copied := range []string{"before the seal", "after it"} {
		t.Run(copied, func(t *testing.T) {
			r := sealUnseenAndFill(t, copied)
			job := r.job("new")
			notice := r.fill(job).Notice
			r.need(notice.Sign(holderKey))
			r.need(second(job.Publish(ctx, notice)))
			r.restart("old")
			_, err := r.operator.Seal(ctx, "old")
			if refused := err != nil && strings.Contains(err.Error(), "at another head"); refused != (copied == "before the seal") || !refused && err != nil {
				t.Errorf("the seal gave %v", err)
			}
		})
	}
}

func TestASealedLogsTreeReachesTheArchive(t *testing.T) {
	for _, from := range []string{"its replica", "a copy", "nowhere"} {
		t.Run(from, func(t *testing.T) {
			r := startRescue(t, 1)
			sleeper := r.device()
			r.need(second(sleeper.Lookup(ctx, []byte("alice"))))
			r.migrate("old", operator.Pace{})
			sealed, dead := r.backUp("old"), r.kill("new")
			job := r.job(r.addLog(), dead)
			if from != "its replica" {
				r.stop("old")
				r.refuses(job, `the tree of log "old"`)
			}
			switch from {
			case "a copy":
				r.fill(r.job("third", dead, sealed))
				r.need(os.RemoveAll(r.archive)) // a repeat sees to it too
				r.refuses(r.job("third"), "the tree of log")
				job = r.job("third", dead, sealed)
			case "nowhere":
				losing(job, "old")
			}
			r.recover(job)
			if told := r.told(sleeper); hasCaveat(told, client.CaveatUnproven) != (from == "nowhere") || hasCaveat(told, client.CaveatLost) {
				t.Errorf("the sleeper is told %v", told)
			}
		})
	}
}

func TestTheMovedAccountsOutliveAnOldLogThatIsLost(t *testing.T) {
	r := startRescue(t, 1)
	labels := r.accounts(8)
	r.moveShare("old", 50)
	unmoved, moved := r.sort(labels)
	r.stop("old")
	r.recover(losing(r.job("new"), "old"))
	r.expect(moved[0], moved[0])
	r.expect(unmoved[0], "absent")
}

func TestAMoveThatComesBackFreezesNothingForALogThatWasFilled(t *testing.T) {
	r := startRescue(t, 1)
	r.accounts(40)
	r.need(r.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
	r.eventually(time.Minute, "the move is under way", func() bool { return r.progress().Moved > 0 })
	r.fill(r.job("new", r.kill("old")))
	r.restart("old")
	r.Sleep(10 * time.Second)
	held := r.progress()
	if r.Sleep(time.Minute); r.progress().Fenced != held.Fenced || held.Done {
		t.Errorf("the move has gone from %+v to %+v", held, r.progress())
	}
}

func TestATargetThatHasGoneBackSinceItsFillIsNotPublished(t *testing.T) {
	for _, since := range []time.Duration{0, time.Minute} { // in which it grows past the fill's size again
		t.Run(fmt.Sprint(since), func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "keys")
			empty := r.backUp("new")
			r.Sleep(40 * time.Second)
			old := r.kill("old")
			r.fill(r.job("new", old))
			r.rewind(empty)
			r.Sleep(since)
			r.refuses(r.job("new"), "no longer has the head")
			r.stop("new")
			r.recover(losing(r.job(r.addLog(), old), "new"))
			r.expect("alice", "keys")
		})
	}
}

func TestARecoveryKeepsAHeadThatReachedOnlyOneReplica(t *testing.T) {
	cut := lean
	cut.cells = []int{2}
	r := startRescueOf(t, 1, cut)
	r.awaitLog("old")
	var items []protocol.Item
	for i := range 8 {
		items = append(items, protocol.Item{Label: fmt.Append(nil, "user ", i), Value: chain.Value{Kind: chain.KindUser, Bytes: []byte("keys")}.Encode()})
	}
	submitted, voted := false, false
	r.Net.Intercept = func(m sim.Message) bool {
		submitted = submitted || m.Method == protocol.Submit.Name && m.Answer
		voted = voted || submitted && m.Method == protocol.Vote.Name && m.From.Name == "old-a-2"
		return !voted || m.To.Name != "old-a-2"
	}
	r.Operator.Host.Go(func() { _, _ = r.operator.Import(ctx, items) }) // which hears nothing more of the second replica
	r.Sleep(3 * time.Second)
	last := r.kill("old")
	r.Net.Intercept = nil
	job := r.job("new", last)
	job.Copies["old"] = append(job.Copies["old"], copyIn(last, "old-a-2"))
	if end := r.recover(job).Ends[0]; end.Size != last.head.Size {
		t.Errorf("the log ends at size %d, and had signed %d", end.Size, last.head.Size)
	}
	for _, item := range items {
		r.expect(string(item.Label), "keys")
	}
}

// With no witnesses the old log serves again, and would save the record that the new one skips for its possible loss.
func TestAnImportPassesOverALogThatARecoveryHasLeft(t *testing.T) {
	for witnesses, want := range map[int]protocol.Outcome{0: protocol.Differs, 3: protocol.Saved} {
		t.Run(fmt.Sprint(witnesses, " witnesses"), func(t *testing.T) {
			r := startWitnessedRescue(t, 1, witnesses)
			r.fill(r.job("new", r.kill("old")))
			unchanged := r.Layout
			notice := r.publish("new")
			if r.Layout = unchanged; witnesses == 0 {
				r.restart("old")
			}
			load := func(label string, left []chain.End) ([]protocol.Outcome, error) {
				intake := &operator.Intake{Operator: r.operator, Left: left, Waiting: func(string) {}}
				return intake.Import(ctx, []protocol.Item{{Label: []byte(label), Value: chain.Value{Bytes: []byte("keys")}.Encode(), Published: epoch.Publication{Versions: 1}}})
			}
			outcomes, err := load("alice", nil)
			if r.need(err); outcomes[0] != want {
				t.Fatalf("the outcome is %d, and not %d", outcomes[0], want)
			} else if want == protocol.Saved {
				r.expect("alice", "keys")
			}
			if r.stop("new"); second(load("bob", notice.Ends)) == nil {
				t.Error("an import succeeded while the recovered log was down")
			}
		})
	}
}

func (r *rescue) expectFlagged(label string, want bool) {
	r.t.Helper()
	answer, err := r.device().Lookup(ctx, []byte(label))
	if r.need(err); answer.Reverted != want {
		r.t.Fatalf("a new contact is given %s as %q, and Reverted is %v", label, shown(answer), answer.Reverted)
	}
}

func (r *rescue) checkANewOwnerIsWarnedUntilSheSaves() {
	r.t.Helper()
	owner := r.device()
	own, err := owner.Own(ctx, []byte("alice"))
	if r.need(err); !own.Reverted || !hasCaveat(r.told(owner), client.CaveatReverted) {
		r.t.Errorf("a new device of the owner's is not warned: %+v", own)
	}
	r.set("alice", "current")
	r.expectFlagged("alice", false)
}

func TestANewContactIsWarnedOfAKeyThatIsKnownToHaveBeenReplaced(t *testing.T) {
	for _, where := range []string{"after the head", "on another branch"} {
		t.Run(where, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "revoked")
			r.set("bob", "same")
			chosen := r.backUp("old")
			r.set("alice", "current")
			dropped := r.kill("old")
			if where == "on another branch" {
				r.rewind(chosen)
				r.Sleep(10 * time.Second)
				chosen = r.kill("old")
			}
			r.recover(trusting(r.job("new", chosen, dropped), chosen))
			r.expectFlagged("alice", true)
			r.expectFlagged("bob", false)
			r.recover(r.job(r.addLog(), r.kill("new")))
			r.expectFlagged("alice", true)
			r.expectFlagged("bob", false)
			r.checkANewOwnerIsWarnedUntilSheSaves()
		})
	}
}

func TestAnOwnersLatestValueInTheLogThatGoesOnIsNotCalledReverted(t *testing.T) {
	r := startRescue(t, 1)
	owner, label := r.device(), []byte("alice")
	r.need(second(apptest.Save(ctx, owner, label, []byte("1"))))
	r.moveAll("old")
	r.need(errors.Join(second(apptest.Save(ctx, owner, label, []byte("2"))), owner.Disown(ctx, label), second(apptest.Save(ctx, owner, label, []byte("3")))))
	stale := r.backUp("old")
	r.Sleep(5 * time.Second)
	r.told(owner)
	r.stop("old")
	r.recover(r.job("new", stale))
	if told := r.told(owner); !hasCaveat(told, client.CaveatLost) || hasCaveat(told, client.CaveatReverted) {
		t.Errorf("the owner is told %v", told)
	}
}

func TestAWarningOfAReplacedKeyOutlastsAMove(t *testing.T) {
	for name, next := range map[string]func(r *rescue, old backup){
		"that has not ended": func(*rescue, backup) {},
		"and a retirement": func(r *rescue, _ backup) {
			r.migrate("new", operator.Pace{})
			r.retire("new")
		},
		"and another": func(r *rescue, _ backup) {
			r.migrate("new", operator.Pace{})
			r.addLog()
			r.migrate("third", operator.Pace{})
		},
		"and a recovery from the new log": func(r *rescue, _ backup) {
			r.migrate("new", operator.Pace{})
			r.recover(r.job(r.addLog(), r.kill("third")))
		},
		"whose old log dies": func(r *rescue, _ backup) { r.recover(r.job("third", r.kill("new"))) },
		"whose old log is lost": func(r *rescue, old backup) {
			r.stop("new")
			r.recover(losing(r.job("third", old), "new"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRescue(t, 1)
			for _, label := range []string{"bob", "carol"} {
				r.set(label, "same")
			}
			r.set("alice", "revoked")
			chosen := r.backUp("old")
			r.set("alice", "current")
			r.set("carol", "later")
			r.recover(trusting(r.job("new", r.kill("old")), chosen))
			r.set("carol", "same") // her answer to the warning
			r.addLog()
			r.moveAll("new")
			next(r, chosen)
			r.expectFlagged("alice", true)
			r.expectFlagged("bob", false)
			r.expectFlagged("carol", false)
			r.checkANewOwnerIsWarnedUntilSheSaves()
		})
	}
}

func TestAMoveTakesALongListOfReplacedKeysAlong(t *testing.T) {
	r := startRescue(t, 1)
	var items []protocol.Item
	for i := range 300 { // more than one record holds
		items = append(items, protocol.Item{Label: fmt.Append(nil, "user ", i), Value: chain.Value{Kind: chain.KindUser, Bytes: []byte("revoked")}.Encode()})
	}
	r.need(second(r.operator.Import(ctx, items)))
	chosen := r.backUp("old")
	r.need(host.Each(r.Operator.Host, len(items), 64, func(i int) error { return second(apptest.Save(ctx, r.device(), items[i].Label, []byte("current"))) }))
	r.recover(trusting(r.job("new", r.kill("old")), chosen))
	r.addLog()
	r.moveAll("new")
	for range 2 {
		for i := 0; i < len(items); i += 10 {
			r.expectFlagged(string(items[i].Label), true)
		}
		if len(r.Layout.Log("new").Cells) > 0 {
			r.recover(r.job("third", r.kill("new")))
		}
	}
}

func TestAnEarlierLogsDroppedHeadsFlagNoValueOfALaterLog(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "1")
	chosen := r.backUp("old")
	r.set("alice", "2")
	r.moveAll("old")
	r.set("alice", "3")
	r.recover(trusting(r.job(r.addLog(), r.kill("old"), r.kill("new")), chosen))
	r.expect("alice", "3")
	r.expectFlagged("alice", false)
}

func TestACopyThatCameTooLateForOneFillIsListedByTheNext(t *testing.T) {
	r := startRescue(t, 1)
	chosen, dropped := r.supersede("revoked", "current")
	r.fill(r.job("new", chosen))
	r.recover(trusting(r.job(r.addLog(), dropped, r.kill("new")), chosen))
	r.expectFlagged("alice", true)
}

// Alice's next key is known only as the copy that a move made of it, after both logs' chosen heads.
func TestANewContactIsWarnedOfAKeyWhoseReplacementHasMoved(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "revoked")
	r.set("bob", "same")
	old, chosen := r.backUp("old"), r.backUp("new")
	r.set("alice", "current")
	r.moveAll("old")
	r.stop("old")
	dropped := r.kill("new")
	r.recover(trusting(r.job(r.addLog(), old, dropped), chosen))
	r.expect("alice", "revoked")
	r.expectFlagged("alice", true)
	r.expectFlagged("bob", false)
}

// A mover has copied what the thief wrote after the trusted head. Bob's value is the same as it was then.
func TestAValueThatMovedAfterATheftIsFlagged(t *testing.T) {
	for _, to := range []string{"new", "third"} {
		for _, copied := range []string{"at that head", "at its last"} {
			t.Run("to "+to+", with the old log "+copied, func(t *testing.T) {
				r := startRescue(t, 1)
				r.set("alice", "hers")
				r.set("bob", "his")
				trusted := r.backUp("old")
				r.set("alice", "forged")
				r.set("carol", "forged")
				r.moveAll("old")
				copies := []backup{r.kill("old")}
				if copied == "at that head" {
					copies[0] = trusted
				}
				if to == "third" {
					copies = append(copies, r.kill("new"))
					r.addLog()
				}
				r.recover(stolen(trusting(r.job(to, copies...), copies[len(copies)-1]), trusted))
				r.expectFlagged("alice", true)
				r.expectFlagged("bob", false)
				if copied == "at its last" { // no other lists her
					r.expectFlagged("carol", true)
				}
				r.checkANewOwnerIsWarnedUntilSheSaves()
			})
		}
	}
}
