package backup

import (
	"maps"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store"
)

// A sealed log's replicas cannot read its erasures while the running log has no leader.
func TestEveryLogIsSavedWhileTheRunningOneHasNoLeader(t *testing.T) {
	t.Parallel()
	r, ctx := startRig(t, local.Shape{}), t.Context()
	empty, unsealed, sealed, damaged := Folder(t.TempDir()), Folder(t.TempDir()), Folder(t.TempDir()), Folder(t.TempDir())
	r.backUp(r.job(), unsealed)
	r.moveAndSeal()
	r.backUp(r.job(), sealed)
	r.backUp(r.job(), damaged)
	r.must(damaged.Remove(ctx, r.open(damaged).manifest.logs[0].partitions[0].layers[0][0].Name))
	r.add(1)
	old, sequencer := r.cluster.Layout().Logs[0].Replicas()[0].Name, r.cluster.Layout().Logs[1].Sequencers[0].Name
	r.must(r.cluster.Kill(sequencer))
	for err := error(nil); !api.Is(err, api.Unavailable); time.Sleep(retryPause) { // until its last reading is too old
		_, err = store.ExportCall.Call(ctx, r.cluster.Net(), old, &store.ExportRequest{Size: 1}, time.Minute)
	}

	places := []Folder{empty, unsealed, sealed, damaged}
	r.must(host.Each(host.OS{}, len(places), len(places), func(i int) error {
		if _, err := r.purgingJob().To(ctx, places[i]); !api.Is(err, api.Unfinished) || !strings.Contains(err.Error(), "may keep erased values") {
			t.Errorf("the run to place %d gave %v", i, err)
		}
		return nil
	}))
	for i, place := range places {
		if !r.open(place).Summary().Logs[0].Sealed || !maps.Equal(r.accounts(place), r.want) {
			t.Errorf("place %d lacks the seal or an account", i)
		}
	}
	if held := r.open(empty).manifest; !held.logs[0].partitions[0].isDue(held.began, DefaultRetain) {
		t.Error("a copy that may lack erasures is not due to be made afresh")
	}
}

func TestTheRunningLogIsSavedThoughASealedLogsReplicasRefuseEveryCall(t *testing.T) {
	t.Parallel()
	r, place, ctx := startRig(t, local.Shape{}), Folder(t.TempDir()), t.Context()
	r.moveAndSeal()
	job := r.purgingJob() // so the sealed log is due to be copied afresh
	r.backUp(job, place)
	r.add(1)
	job.Net = tappedNet{job.Net, func(node string) error {
		if strings.HasPrefix(node, "old-") {
			return api.Errorf(api.Unavailable, "it cannot read the erasures")
		}
		return nil
	}}
	if _, err := job.To(ctx, place); !api.Is(err, api.Unfinished) || len(r.open(place).manifest.logs) != 2 || !maps.Equal(r.accounts(place), r.want) {
		t.Errorf("the run gave %v, and must keep the sealed log and save the other", err)
	}
}

func TestTheRunningLogIsSavedWhileASealedOneIsDown(t *testing.T) {
	t.Parallel()
	r, unsealed, sealed := startRig(t, local.Shape{}), Folder(t.TempDir()), Folder(t.TempDir())
	r.backUp(r.job(), unsealed)
	r.moveAndSeal()
	r.backUp(r.job(), sealed)
	r.add(1)
	r.must(r.cluster.Kill("old-a-1"))
	for place, logs := range map[Folder]int{Folder(t.TempDir()): 1, unsealed: 2, sealed: 2} {
		job := r.job()
		job.votersWait = time.Second
		if _, err := job.To(t.Context(), place); !api.Is(err, api.Unfinished) || !strings.Contains(err.Error(), `the sealed log "old"`) {
			t.Fatalf("the run gave %v", err)
		}
		if saved := r.open(place).Summary().Logs; len(saved) != logs || logs == 2 && !maps.Equal(r.accounts(place), r.want) {
			t.Errorf("the backup lacks a log or an account: %+v", saved)
		}
	}
}
