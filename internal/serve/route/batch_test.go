package route

import (
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/kt"
)

func TestABatchThatMonitorsKeepsOutOfTheLaneOfSyncs(t *testing.T) {
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{}.Encode()}
	recap := api.Request{Op: api.OpOwnerRecap, Body: kt.UpdateRequest{}.Encode()}
	own := api.Request{Op: api.OpOwnerInit, Body: kt.OwnerInitRequest{Label: []byte("a")}.Encode()}
	for want, requests := range map[cell.Lane][]api.Request{cell.Bulk: {search, search}, cell.Owner: {search, own}, cell.Background: {own, recap}} {
		x := &request{Router: new(Router)}
		x.question.Request = api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)}
		if _, err := x.parse(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		if got := x.items[0].Lane; got != want {
			t.Errorf("a search before a %s is in lane %d, not %d", requests[1].Op, got, want)
		}
	}
}
