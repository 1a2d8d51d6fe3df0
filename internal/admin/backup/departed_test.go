package backup

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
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

func TestTheLogThatTookOverIsSavedBesideTheOneThatDied(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	job, next := r.job(), r.cluster.Layout().Logs[1]
	job.votersWait = time.Second
	before := r.backUp(job, place).Logs[1].Size
	r.must(r.cluster.Stop(t.Context(), "old-a-1"))
	if _, err := job.To(t.Context(), place); !api.Is(err, api.Unavailable) {
		t.Fatalf("with no notice, the run gave %v", err)
	}
	r.must(second(r.operator.Put(t.Context(), next.Name, protocol.Record, []protocol.Item{protocol.RecordItem(chain.TopicRecovery, next.ID(), []byte("a notice"))})))
	_, err := job.To(t.Context(), place)
	if saved := r.open(place).Summary().Logs; !api.Is(err, api.Unfinished) || len(saved) != 2 || saved[1].Size <= before {
		t.Errorf("the run gave %v, and the backup has %+v", err, saved)
	}
}

func TestTheLogThatTookOverIsSavedBesideTwoThatDied(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	r.must(r.cluster.AddLog(t.Context()))
	job, next := r.job(), r.cluster.Layout().Logs[2]
	job.votersWait = time.Second
	r.must(r.cluster.RunFrom(t.Context(), next.Name))
	r.must(second(r.operator.Put(t.Context(), next.Name, protocol.Record, []protocol.Item{protocol.RecordItem(chain.TopicRecovery, next.ID(), []byte("a notice"))})))
	_, err := job.To(t.Context(), place)
	if saved := r.open(place).Summary().Logs; !api.Is(err, api.Unfinished) || len(saved) != 3 {
		t.Errorf("the run gave %v, and the backup has %+v", err, saved)
	}
}
