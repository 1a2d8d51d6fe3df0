package simtest

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
)

// The next log's backup lacks its record of the erasure, and the key service that had the sealed log's keys is lost.
func TestASealedLogsErasuresAreRecordedAgainWithoutItsKey(t *testing.T) {
	for _, from := range []string{"a replica", "a copy"} {
		t.Run("from "+from, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", secretOf("alice"))
			r.set("bob", secretOf("bob"))
			r.migrate("old", operator.Pace{Percent: 100})
			sealed, stale := r.backUp("old"), r.backUp("new")
			r.erase("alice")
			r.stop("new")
			job := r.job(r.addLog(), stale)
			job.Placement = func(string) (epoch.PlacementKey, error) {
				return epoch.PlacementKey{}, errors.New("the key service is lost")
			}
			if from == "a copy" {
				r.stop("old")
				r.refuses(job, "Start one of its replicas, or give a --copy")
				job.Copies["old"] = append(job.Copies["old"], r.copyOf(sealed))
			}
			r.recover(job)
			r.rewind(sealed)
			r.eventually(time.Minute, "the sealed log shows past values", func() bool { return r.reveals("old-a-1", "bob") })
			if r.reveals("old-a-1", "alice") {
				t.Error("the restored log shows the erased value")
			}
		})
	}
}
