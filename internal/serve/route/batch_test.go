package route

import (
	"reflect"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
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

func TestOnlyTheItemsThatMayWaitForPeersHaveTasksOfTheirOwn(t *testing.T) {
	search := func(label string) api.Request {
		return api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()}
	}
	recap := api.Request{Op: api.OpOwnerRecap, Body: kt.UpdateRequest{}.Encode()}
	for kind, want := range map[layout.Role][][]int{layout.Lookup: {{1, 4, 2}, {3}, {0}}, layout.Replica: {{0}, {1}, {2}, {3}, {4}}} {
		x := &request{Router: &Router{env: &role.Env{Self: layout.Identity{Role: kind}}}}
		x.MirrorsHistory = func() bool { return false }
		x.Holds = func(_ *follow.View, q *query.Query) bool { return string(q.Label) != "borrowed" }
		x.question.Request = api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{recap, search("a"), recap, search("borrowed"), search("b")})}
		open, err := x.parse(t.Context(), nil)
		if got := x.runs(open); err != nil || !reflect.DeepEqual(got, want) || x.runs(nil) != nil {
			t.Errorf("a %s has the tasks %v: %v", kind, got, err)
		}
	}
}
