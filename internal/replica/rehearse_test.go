package replica

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

func TestRehearsalsAreBoundedTakenOnceAndForgotten(t *testing.T) {
	r, steps := rehearsals{limit: 3}, []kt.Step{{Version: 1}}
	for i := range byte(5) {
		if room := r.haveRoom(0); room != (i < 3) {
			t.Fatalf("with %d rehearsals, room is %v", i, room)
		} else if room {
			r.put(epoch.LabelHash{i}, steps)
		}
	}
	if r.take(epoch.LabelHash{0}) == nil || r.take(epoch.LabelHash{0}) != nil {
		t.Error("a rehearsal must be taken once")
	}
	if r.haveRoom(rehearsalLife + time.Second); r.take(epoch.LabelHash{1}) == nil {
		t.Error("a rehearsal was dropped too soon")
	}
	if r.haveRoom(3 * rehearsalLife); r.take(epoch.LabelHash{2}) != nil {
		t.Error("a rehearsal was kept for good")
	}
}
