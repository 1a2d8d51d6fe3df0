package replica

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

func TestPrecomputationsAreBoundedAndForgotten(t *testing.T) {
	r, steps := precomputations{limit: 3}, []kt.Step{{Version: 1}}
	for i := range byte(5) {
		if room := r.haveRoom(0); room != (i < 3) {
			t.Fatalf("with %d precomputations, room is %v", i, room)
		} else if room {
			r.put(epoch.LabelHash{i}, steps)
		}
	}
	if r.drop(epoch.LabelHash{0}); r.find(epoch.LabelHash{0}) != nil || !r.haveRoom(0) {
		t.Error("a precomputation that was dropped still takes room")
	}
	if r.haveRoom(precomputationLife + time.Second); r.find(epoch.LabelHash{1}) == nil {
		t.Error("a precomputation was forgotten too soon")
	}
	if r.haveRoom(3 * precomputationLife); r.find(epoch.LabelHash{2}) != nil {
		t.Error("a precomputation was kept for good")
	}
}
