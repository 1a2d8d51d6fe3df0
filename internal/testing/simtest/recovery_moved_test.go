package simtest

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// killErasure returns the ID of an erasure whose command died just before its first write.
func (r *rescue) killErasure(labels ...string) string {
	r.Operator.Host.Go(func() {
		_, _ = r.eraseOver(watched{r.operator.Net, func(string, *protocol.Puts) error { // which never returns
			return r.Operator.Host.Wait(context.Background(), nil, host.Forever)
		}}, r.folder, labels...)
	})
	r.Sleep(5 * time.Second)
	erasureLog := r.folder.ErasureLog(r.operator)
	r.need(second(erasureLog.Browse(ctx)))
	return erasureLog.IDs()[0]
}

// No log that has the labels takes the erasure. Bob saves again before the move, so only alice's copy is of a value that it was meant for.
func TestAnErasureThatNoLogTookCoversTheCopiesOfItsValues(t *testing.T) {
	for name, attempt := range map[string]func(*rescue) string{
		"killed": func(r *rescue) string { return r.killErasure("alice", "bob") },
		"failed only in the old log": func(r *rescue) string {
			id, _ := r.eraseOver(watched{r.operator.Net, func(node string, _ *protocol.Puts) error {
				return map[string]error{"old-a-1": errFillKilled}[node]
			}}, r.folder, "alice", "bob")
			return id
		},
		"failed": func(r *rescue) string {
			id, _ := r.eraseOver(watched{r.operator.Net, func(string, *protocol.Puts) error { return errFillKilled }}, r.folder, "alice", "bob")
			return id
		},
	} {
		for _, oldCopy := range []string{"early", "last"} {
			t.Run(name+"/"+oldCopy, func(t *testing.T) {
				r := startRescue(t, 1)
				r.set("alice", "personal")
				r.set("bob", "personal")
				old := r.backUp("old")
				id := attempt(r)
				r.Sleep(time.Second)
				r.set("bob", "personal")
				r.moveAll("old")
				if last := r.kill("old"); oldCopy == "last" {
					old = last
				}
				moved := r.kill("new")
				r.refuses(r.job(r.addLog(), old, moved), "--erasure "+id)
				job := wanting(r.job("third", old, moved), id)
				if oldCopy == "early" { // which lacks bob's later save
					r.refuses(job, `the values of ["bob"]`)
					job.Revive = true
				}
				r.recover(job)
				r.expect("alice", "erased")
				r.expect("bob", "personal")
			})
		}
	}
}

func TestAnErasureThatFailedInBothLogsCoversACopyWhoseSourceIsLost(t *testing.T) {
	r, moved := startRescue(t, 1), false
	r.set("alice", "personal")
	id, _ := r.eraseOver(watched{r.operator.Net, func(string, *protocol.Puts) error {
		if !moved {
			r.moveAll("old")
		}
		moved = true
		return errFillKilled
	}}, r.folder, "alice")
	r.stop("old")
	job := losing(r.job(r.addLog(), r.kill("new")), "old")
	r.refuses(job, "--erasure "+id)
	r.refuses(wanting(job, id), `the values of ["alice"]`)
	r.recover(wanting(job, id, r.attemptToErase("alice")))
	r.expect("alice", "erased")
}

func TestAFailedErasureIsTracedThroughSealedLogs(t *testing.T) {
	for _, old := range []string{"runs", "is copied", "is two moves back", "is lost"} {
		t.Run("the first log "+old, func(t *testing.T) {
			r, dead := startRescue(t, 1), "new"
			r.set("alice", "personal")
			r.set("bob", "personal")
			id, _ := r.eraseOver(watched{r.operator.Net, func(string, *protocol.Puts) error { return errFillKilled }}, r.folder, "alice", "bob", "cy")
			r.Sleep(time.Second)
			r.set("bob", "later")
			r.migrate("old", operator.Pace{})
			if r.set("cy", "later"); old == "is two moves back" {
				dead = r.addLog()
				r.migrate("new", operator.Pace{})
			}
			copies := []backup{r.kill(dead)}
			if old == "is copied" {
				copies = append(copies, r.kill("old"))
			}
			job := r.job(r.addLog(), copies...)
			if old == "is lost" {
				r.stop("old")
				r.refuses(job, "erasure "+id+" did not complete")
				r.refuses(wanting(losing(job, "old"), recovery.AllErasures), `["alice" "bob" "cy"]`)
				r.refuses(wanting(job, id), `["alice" "bob" "cy"]`)
				id, job.Revive = r.attemptToErase("alice"), true
			}
			r.refuses(job, "--erasure "+id)
			r.recover(wanting(job, append(job.Erasures, id)...))
			r.expect("alice", "erased")
			r.expect("bob", "later")
			r.expect("cy", "later")
		})
	}
}
