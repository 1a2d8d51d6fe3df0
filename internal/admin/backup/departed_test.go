package backup

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/local"
)

func TestALogWithoutCellsStaysUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	job := r.job()
	r.backUp(job, place)
	job.GiveUp = []string{"old"}
	if _, err := job.To(t.Context(), place); !api.Is(err, api.Invalid) {
		t.Errorf("a log with cells was given up with %v", err)
	}

	job.GiveUp, job.Layout = nil, r.withoutCells()
	for _, retired := range []bool{false, false, true} { // it has no archive
		job.Layout().Logs[0].Retired = retired
		before := r.open(place).root.Manifest.Name
		if _, err := job.To(t.Context(), place); !api.Is(err, api.Unfinished) || !strings.Contains(err.Error(), "--give-up old") || r.open(place).root.Manifest.Name == before {
			t.Fatalf("the run got %v, or did not save the other log", err)
		}
	}
	if got := r.accounts(place); len(got) != len(r.want) {
		t.Errorf("the backup has %d accounts of %d", len(got), len(r.want))
	}
	job.GiveUp, job.Layout().Logs[0].Retired = []string{"old"}, false
	if s, err := job.To(t.Context(), place); err != nil || len(s.Logs) != 1 || r.holds(place, secretOf("user1")) {
		t.Errorf("once the log was given up, a run gave %+v (%v), or left its values", s, err)
	}
}
