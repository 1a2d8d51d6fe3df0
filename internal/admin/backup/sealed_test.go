package backup

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/local"
)

// A sealed log's replicas refuse while the running log has no leader.
func TestTheRunningLogIsSavedThoughASealedLogsReplicasRefuse(t *testing.T) {
	t.Parallel()
	r, place, ctx := startRig(t, local.Shape{}), Folder(t.TempDir()), t.Context()
	r.moveAndSeal()
	job := r.job()
	r.backUp(job, place)
	r.add(1)
	job.Net = tappedNet{job.Net, func(node string) error {
		if strings.HasPrefix(node, "old-") {
			return api.Errorf(api.Unavailable, "it cannot read the erasures")
		}
		return nil
	}}
	if _, err := job.To(ctx, place); !api.Is(err, api.Unfinished) || len(r.open(place).manifest.logs) != 2 || len(r.accounts(place)) != len(r.want) {
		t.Errorf("the run gave %v, and must keep the sealed log and save the other", err)
	}
}
