package sequencer

import (
	"math"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A move of 100 labels a second rests from its 30th second to its 60th. Sign-ups add two tombstones a second throughout.
func TestAMoveHasNoPaceUntilItIsSteady(t *testing.T) {
	const labels = 100_000
	s := state.Genesis(kt.Hash{}, 0, &epoch.Head{States: []epoch.State{{Census: epoch.Census{Labels: labels, Live: labels}}}}, kt.LogFrontier{})
	s.Plan = protocol.Plan{Successor: kt.Hash{1}, Until: epoch.EndRank}
	rises := func(second int) bool { return second > 0 && (second < 30 || second >= 60) }
	p := new(pacer)
	for second := range 90 {
		census := &s.Head.States[0].Census
		if census.Live -= 2; rises(second - 2) {
			census.Live -= 100
		}
		if rises(second) {
			s.Head.Marks.Fenced += epoch.EndRank / labels * 100
		}
		p.note(time.Duration(second)*time.Second, s, time.Second)
		pace := p.steady(s, time.Second)
		steady, slowing := second >= 13 && second < 30 || second >= 72, second >= 30 && second < 33
		if right := math.Abs(pace-102) < 1; steady && !right || pace != 0 && !right && !slowing {
			t.Errorf("in second %d the pace is %v", second, pace)
		}
	}
}
