package simtest

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// Alice was erased after the new log's backup, from a folder whose trail is not at hand.
func TestAValueThatASealedLogHasErasedIsNotRevivedUnasked(t *testing.T) {
	knownbug.Expect(t, "the erased value is served again")
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.sealWithSecrets()
	stale := r.backUp("new")
	r.need(r.eraseFrom(colleague, "alice"))
	r.checkWithheld("alice")
	r.stop("new")
	last := r.kill("old")
	job := r.job(r.addLog(), stale, last)
	if _, err := job.Preview(ctx, true); err != nil && strings.Contains(err.Error(), "the trail has no such erasure") {
		return
	}
	r.recover(job)
	if r.reveals("third-a-1", "alice") {
		t.Error("the erased value is served again")
	}
}

func TestAFillIsRepeatedFromAnotherFolderAfterAFlaggedLabelIsErased(t *testing.T) {
	knownbug.Expect(t, "an earlier run has listed others")
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.set("bob", "his")
	trusted := r.backUp("old")
	r.set("alice", "forged")
	r.set("bob", "forged")
	r.moveAll("old")
	last := r.kill("old")
	r.fill(stolen(r.job("new", last), trusted))
	id := r.attemptToErase("alice")
	r.state = sim.NewDisk(0)
	r.fill(wanting(stolen(r.job("new", last), trusted), id))
}
