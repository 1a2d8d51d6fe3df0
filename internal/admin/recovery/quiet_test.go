package recovery

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Each witness is one letter. The listed ones are a, b and c.
func TestAClosureMustHoldAtMostWitnessesOfEveryList(t *testing.T) {
	for _, c := range []struct {
		former, closed string
		stops          bool
	}{
		{"", "a", false},
		{"", "ab", true},
		{"abcde", "ab", false},
		{"abcde", "abc", true},
		{"abd", "ac", false},
		{"abd", "ab", true},
		{"ade abd", "abc", false},
		{"c", "ab", false},
		{"c", "bc", true},
	} {
		log, states := new(layout.Log), make([]*protocol.WitnessState, 3)
		for list := range strings.FieldsSeq(c.former) {
			log.FormerWitnesses = append(log.FormerWitnesses, strings.Split(list, ""))
		}
		for i, name := range []string{"a", "b", "c"} {
			log.Witnesses = append(log.Witnesses, &layout.Node{Identity: layout.Identity{Name: name}})
			if strings.Contains(c.closed, name) {
				states[i] = &protocol.WitnessState{Closure: protocol.Closed, Dated: 1}
			}
		}
		if got := stopsSigning(log, states); got != c.stops {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
