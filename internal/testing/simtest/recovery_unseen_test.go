package simtest

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/sim"
)

// The first recovery's log is lost before any other operator has been given the folder that made it.
func TestARecoveryFromAnotherFolderIsBoundByTheFirst(t *testing.T) {
	for _, theft := range []bool{true, false} {
		for _, wayOn := range []string{"the archive", "the head"} {
			t.Run(fmt.Sprint("theft=", theft, ", with ", wayOn), func(t *testing.T) {
				r := startWitnessedRescue(t, 1, 3)
				r.set("alice", "hers")
				trusted := r.backUp("old")
				r.set("alice", "forged")
				last := r.kill("old")
				first := trusting(r.job("new", last), trusted)
				first.Stolen = theft
				notice := r.fill(first).Notice
				r.need(notice.Sign(holderKey))
				r.need(second(first.Publish(ctx, notice)))
				r.stop("new")

				published := r.archive
				r.folder, r.state, r.archive = r.colleague(), sim.NewDisk(0), t.TempDir()
				again := losing(r.job(r.addLog(), last), "new")
				if r.refuses(again, "Put the published archive"); wayOn == "the archive" {
					r.archive, again.Archive = published, published
				} else {
					trusting(again, trusted)
				}
				if r.recover(again).Stolen != theft {
					t.Error("the second notice differs from the first about the theft")
				}
				r.expect("alice", "hers")
			})
		}
	}
}
