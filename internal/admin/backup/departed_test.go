package backup

import (
	"fmt"
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

func TestALogWithoutCellsStaysUntilItRetiresOrIsGivenUp(t *testing.T) {
	t.Parallel()
	r := startRig(t, local.Shape{})
	for name, letGo := range map[string]func(*Backup, Place){
		"given up": func(b *Backup, _ Place) { b.GiveUp = []string{"old"} },
		"retired": func(b *Backup, place Place) {
			b.Folder.Layout().Logs[0].Retired = true
			if _, err := b.To(t.Context(), place); !api.Is(err, api.Unfinished) || !r.holds(place, secretOf("user1")) {
				t.Errorf("with no archive, the run got %v, or dropped the log", err)
			}
			r.must(deploy.Save(fmt.Sprintf("%s/archive/%x/index", b.Folder.Dir, b.Folder.Layout().Logs[0].ID()), []byte("index")))
		},
	} {
		place, job := Folder(t.TempDir()), r.job()
		r.backUp(job, place)
		job.GiveUp = []string{"old"}
		if _, err := job.To(t.Context(), place); !api.Is(err, api.Invalid) {
			t.Errorf("a log with cells was given up with %v", err)
		}

		revised, err := deploy.Open(r.cluster.Dir)
		r.must(err)
		defer revised.Close()
		job.GiveUp, job.Folder, revised.Layout().Logs[0].Cells = nil, revised, nil
		for range 2 {
			before := r.open(place).root.Manifest.Name
			if _, err := job.To(t.Context(), place); !api.Is(err, api.Unfinished) || !strings.Contains(err.Error(), "--give-up old") || r.open(place).root.Manifest.Name == before {
				t.Fatalf("the run got %v, or did not save the other log", err)
			}
		}
		if got := r.accounts(place); len(got) != len(r.want) {
			t.Errorf("the backup has %d accounts of %d", len(got), len(r.want))
		}
		letGo(job, place)
		if s, err := job.To(t.Context(), place); err != nil || len(s.Logs) != 1 || r.holds(place, secretOf("user1")) {
			t.Errorf("once the log was %s, a run gave %+v (%v), or left its values", name, s, err)
		}
	}
}
