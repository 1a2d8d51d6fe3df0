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

// Witnesses a and b are closed. The sequencers are 1 and 2.
func TestAClosureMustHoldAtMostWitnessesThatEachSequencerCounts(t *testing.T) {
	log := new(layout.Log)
	for _, name := range []string{"a", "b", "c"} {
		log.Witnesses = append(log.Witnesses, &layout.Node{Identity: layout.Identity{Name: name}})
	}
	log.Sequencers = []*layout.Node{{Identity: layout.Identity{Name: "1"}}, {Identity: layout.Identity{Name: "2"}}}
	for told, stops := range map[[2]string]bool{
		{"1abc 2abc", ""}: true, {"1abc", "2abc"}: true, {"", ""}: false, {"1abc", "1abc"}: false,
		{"1abc 2abcde", "1abc 2abc"}: false, {"1abc 2", ""}: false,
	} {
		states := make([]*protocol.WitnessState, 3)
		for i, answers := range told {
			states[i] = &protocol.WitnessState{Closure: protocol.Closed, Dated: 1, Counted: map[string][]string{}}
			for answer := range strings.FieldsSeq(answers) {
				states[i].Counted[answer[:1]] = strings.Split(answer[1:], "")
			}
		}
		if got := stopsSigning(log, states); got != stops {
			t.Errorf("%q: got %v", told, got)
		}
	}
}
