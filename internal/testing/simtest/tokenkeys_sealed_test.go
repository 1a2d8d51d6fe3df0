package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// A sealed log's sequencers need no rollback check, so they grant leases even when all of them have gone back to old files.
func TestASealedLogsOwnLeaseDoesNotSpeakForTheTokenKeys(t *testing.T) {
	k := startKeyed(t, sim.New(t, 4), keyedShape)
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(k.confide(1)[0])}.Encode()}
	k.migrate("old", operator.Pace{})
	k.drop()
	k.Net.Partition(k.nodesOf("old"), k.nodesOf("new"))
	for _, m := range k.nodesOf("old") {
		k.restartWithOldFiles(m.Name)
	}
	old := k.Layout.Log("old")
	k.Sleep(10 * time.Second)
	restore(k.Machine("old-c-1"), nil)
	k.restartWithOldFiles("old-lookup-1")
	k.awaitServing()
	for _, server := range slices.Concat(old.Replicas(), old.Lookups) {
		if _, err := k.askWithKey(server.Name, "leaked", search); err == nil {
			t.Errorf("%s showed a dropped key the tombstone", server.Name)
		}
	}
}
