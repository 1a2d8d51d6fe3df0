package simtest

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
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
	trail := r.folder.Trail(r.operator)
	r.need(second(trail.Browse(ctx)))
	return trail.IDs()[0]
}

// No log takes the erasure. Bob saves again before the move, so only alice's copy is of a value that it was meant for.
func TestAnErasureThatNoLogTookCoversTheCopiesOfItsValues(t *testing.T) {
	for name, attempt := range map[string]func(*rescue) string{
		"killed": func(r *rescue) string { return r.killErasure("alice", "bob") },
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
				r.recover(wanting(r.job("third", old, moved), id))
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
	r.recover(wanting(job, id))
	r.expect("alice", "erased")
}
