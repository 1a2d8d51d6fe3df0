package simtest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

// watched is a network on which each of the operator's writes first passes a function, which may delay or fail it.
type watched struct {
	rpc.Network
	before func(node string, _ *protocol.Puts) error
}

func (n watched) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if puts := new(protocol.Puts); method == protocol.Put.Name && wire.Parse(request, puts) == nil {
		if err := n.before(node, puts); err != nil {
			return nil, err
		}
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

var errFillKilled = api.Errorf(api.Invalid, "the fill was killed")

// dying lets a job make only some writes.
func dying(job *recovery.Recovery, writes int) *recovery.Recovery {
	job.Net = watched{job.Net, func(string, *protocol.Puts) error {
		if writes--; writes < 0 {
			return errFillKilled
		}
		return nil
	}}
	return job
}

func (r *rescue) killFill(job *recovery.Recovery, writes int) {
	r.t.Helper()
	r.failsWith(second(dying(job, writes).Fill(ctx)), "the fill was killed")
}

func (r *rescue) failsWith(err error, why string) {
	r.t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		r.t.Fatalf("got %v, want a failure that says %q", err, why)
	}
}

func (r *rescue) cancel(to string) {
	r.t.Helper()
	r.need(second(r.job(to).Cancel(ctx)))
	r.restart("old")
}

func (r *rescue) cancelAsEarlierRelease(to string) {
	job := r.job(to)
	r.need(job.ErasureLog.Note(ctx, recovery.Basis{Log: to, ID: job.Target.ID(), Reopened: "old"}))
	for _, witness := range r.Layout.Log("old").Witnesses {
		r.need(second(protocol.SetClosure.Call(ctx, job.Net, witness.Name, new(protocol.Open), time.Second)))
	}
	r.restart("old")
}

// recoverBoth stops the first two logs, and recovers to the third from their latest heads.
func (r *rescue) recoverBoth() {
	r.t.Helper()
	if r.Layout.Log("third") == nil {
		r.addLog()
	}
	latest := r.kill("old")
	r.recover(trusting(r.job("third", latest, r.kill("new")), latest))
}

func TestACancelledFillTakesNoNotice(t *testing.T) {
	for name, cancel := range map[string]func(*rescue){
		"by this release":     func(r *rescue) { r.cancel("new") },
		"once a log is added": func(r *rescue) { r.cancel(r.addLog()) },
		"by release 0.6.0, which noted it under the newest log": func(r *rescue) {
			r.cancelAsEarlierRelease(r.addLog())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			r.expectRows("alice A 5 = saved old:0")
			first := r.kill("old")
			notice := r.fill(r.job("new", first)).Notice
			cancel(r)
			r.expectRows("alice A 7 = unchanged old:0")
			r.erase("bob")
			r.refuses(r.job("new", r.kill("old")), "was cancelled")
			r.refuses(trusting(r.job("new"), first), "was cancelled")
			r.failsWith(second(r.job("new").Publish(ctx, notice)), "was cancelled")
			r.restart("old")
			r.recoverBoth()
			r.expectRows("alice B 6 = stale", "bob A 1 = conflict erased third:0")
		})
	}
}

func TestAFillWhoseNoticeIsOnItsWayIsNotCancelled(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	notice := r.fill(r.job("new", r.kill("old"))).Notice
	r.failsWith(second(dying(r.job("new"), 1).Publish(ctx, notice)), "killed")
	r.failsWith(second(r.job("new").Cancel(ctx)), "too late to cancel")
	r.publish("new")
}

func TestAKilledFillThatIsCancelledMissesNoLaterErasure(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "personal")
	r.killFill(r.job("new", r.kill("old")), 1)
	r.cancel("new")
	if r.erase("alice"); len(r.unapplied()) > 0 {
		t.Error("a complete erasure is said to be missed")
	}
}

func TestAFillThatIsCancelledFromAnotherFolderFailsAndOwnsUpToItsLastBatch(t *testing.T) {
	for name, saveEvery := range map[string]int{"which was its only one": 0, "with another to come": 1} {
		t.Run(name, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			labels := r.accounts(8)
			job := r.job("new", r.kill("old"))
			job.SaveEvery, job.Net = saveEvery, watched{job.Net, func(_ string, puts *protocol.Puts) error {
				switch puts.Intent {
				case protocol.Fill: // only a replica of release 0.6.0 still takes such a batch
					return api.Errorf(api.Invalid, "the request is malformed")
				case protocol.Copy:
					r.cancel("new")
					r.need(r.eraseFrom(r.folder, labels...))
				}
				return nil
			}}
			if r.failsWith(second(job.Fill(ctx)), "was cancelled"); len(r.unapplied()) != 1 {
				t.Error("the erasure counts, though a copy came after it")
			}
			if r.need(r.eraseFrom(r.folder, labels...)); len(r.unapplied()) > 0 {
				t.Error("its repeat does not count")
			}
		})
	}
}

func TestAWithdrawnErasureOfAnOverruledFillDestroysNothing(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "hers")
	r.fill(r.job("new", r.kill("old")))
	r.withdraw(r.attemptToErase("alice"))
	r.cancel("new")
	r.set("bob", "his")
	r.recoverBoth()
	r.expect("alice", "hers")
}

// The log dies with alice frozen but not copied. After the cancellation her mover adopts the fill's copy.
func TestARevisionOfALabelThatMovedOntoACancelledFillsCopyIsKept(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("alice A 1 = saved old:0")
	r.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Put.Name || m.From.Role != layout.Mover }
	r.need(r.operator.Start(ctx, "old", operator.Pace{Percent: 100}))
	r.eventually(time.Minute, "alice is frozen", func() bool { return r.progress().Frozen > 0 })
	first := r.kill("old")
	r.Net.Intercept = nil
	r.fill(r.job("new", first))
	r.cancel("new")
	r.eventually(time.Minute, "alice has moved", func() bool { return r.progress().Moved > 0 })
	r.expectRows("alice A 3 = unchanged new:0")
	r.recoverBoth()
	r.expectRows("alice B 2 = stale")
}

func TestAnErasureThatFollowedAFillIsNotMissedOnceThatIsCancelled(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "personal")
	r.fill(r.job("new", r.kill("old")))
	r.attemptToErase("alice")
	if r.cancel("new"); len(r.unapplied()) > 0 {
		t.Error("the erasure is said to be missed")
	}
}

// Release 0.6.0 recorded a notice with no verdict, and a sealed log refuses that record for good.
func TestANoticeWithNoVerdictStandsOnceItsLogIsSealed(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	notice := r.fill(r.job("new", r.kill("old"))).Notice
	encoded, err := notice.Encode()
	r.need(err)
	r.need(second(r.operator.Put(ctx, "new", protocol.Record, []protocol.Item{protocol.RecordItem(chain.TopicRecovery, r.Layout.Log("new").ID(), encoded)})))
	old := r.Layout.Log("old")
	r.dismiss("old")
	r.addLog()
	r.migrate("new", operator.Pace{})

	r.Layout = &layout.Cluster{Logs: append([]*layout.Log{old}, r.Layout.Logs[1:]...)}
	for _, witness := range r.machines(old.Witnesses) {
		r.revive(witness)
	}
	r.failsWith(second(r.job("new").Cancel(ctx)), "no recovery to cancel")
	r.need(notice.Sign(holderKey))
	r.need(second(r.job("new").Publish(ctx, notice)))
}

func TestAFillThatIsCancelledBeforeItsCopiesMakesNone(t *testing.T) {
	for name, write := range map[string]int{"as it records its heads": 1, "once it has closed the log": 2} {
		t.Run(name, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			r.set("alice", "personal")
			snapshot := r.backUp("old")
			r.stop("old")
			job := r.job("new", snapshot)
			job.Net = watched{job.Net, func(string, *protocol.Puts) error {
				if write--; write == 0 {
					r.cancel("new")
					r.erase("alice")
				}
				return nil
			}}
			if r.failsWith(second(job.Fill(ctx)), "was cancelled"); r.holds("new-a-1", "personal") {
				t.Error("the fill has written an erased value")
			}
			if !r.saves("old") {
				t.Error("the fill has closed the log that was reopened")
			}
		})
	}
}

func TestACancellationThatCannotFinishLeavesTheFillAlone(t *testing.T) {
	for _, witnessesLost := range []bool{false, true} {
		t.Run(fmt.Sprint("witnesses lost=", witnessesLost), func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			r.set("alice", "hers")
			if r.stop("new"); witnessesLost {
				for _, witness := range r.machines(r.Layout.Log("new").Witnesses) {
					witness.Kill()
				}
			}
			r.fill(losing(r.job(r.addLog(), r.kill("old")), "new"))
			if _, err := r.job("third").Cancel(ctx); err == nil {
				t.Fatal("the old log was reopened, though the lost one may hold a notice")
			}
			r.publish("third")
			r.expect("alice", "hers")
		})
	}
}

func TestACancellationThatNoWitnessHearsLeavesTheFillAlone(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.fill(r.job("new", r.kill("old")))
	witness := r.Machine("old-witness-1")
	witness.Kill()
	r.failsWith(second(r.job("new").Cancel(ctx)), "until most of its witnesses answer")
	r.revive(witness)
	r.Sleep(refillTime)
	r.publish("new")
}

// The batch is held up after the fill's last look at the verdict: on its way to the replica, or from there to the sequencer.
func TestNoBatchOfACancelledFillFollowsAnErasure(t *testing.T) {
	for _, held := range []string{protocol.Put.Name, protocol.SubmitUpdates.Name} {
		for _, delay := range []time.Duration{15 * time.Second, 40 * time.Second} {
			t.Run(fmt.Sprint(held, "/", delay), func(t *testing.T) {
				r, secret, sent := startWitnessedRescue(t, 1, 3), secretOf("alice"), 0
				r.set("alice", secret)
				job := r.job("new", r.kill("old"))
				isBatch := func(m sim.Message) bool { return m.Method == held && bytes.Contains(m.Body, []byte(secret)) }
				r.Net.Intercept = func(m sim.Message) bool { return !isBatch(m) || sent == 0 }
				r.Net.Delay = func(m sim.Message) time.Duration {
					if !isBatch(m) {
						return 0
					}
					sent++
					return delay
				}
				r.Operator.Host.Go(func() { _, _ = job.Fill(ctx) }) // it is cancelled
				r.eventually(time.Minute, "the batch is on its way", func() bool { return sent > 0 })
				r.cancel("new")
				r.erase("alice")
				if r.Sleep(time.Minute); slices.Contains(r.disksWith(secret), "new-a-1") {
					t.Error("the filled log has the erased value")
				}
				r.checkUnapplied()
			})
		}
	}
}

func TestTheFirstHeadThatIsOfferedAfterACancellationLosesNothing(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "revoked")
	r.fill(r.job("new", r.kill("old")))
	r.cancel("new")
	r.set("alice", "later")
	job := r.job(r.addLog(), r.kill("old"), r.kill("new"))
	r.refuses(job, "To give up whatever")
	var head recovery.Head
	_, offered, _ := strings.Cut(second(job.Fill(ctx)).Error(), "--head old=")
	r.need(second(fmt.Sscanf(offered, "%d:", &head.Size)))
	job.Heads["old"] = head
	r.recover(job)
	r.expect("alice", "later")
}
