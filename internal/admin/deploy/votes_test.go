package deploy

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// voting returns a log whose cells are separated by commas.
func voting(cells string) *layout.Log {
	log := &layout.Log{Name: "old", PartitionBits: 3}
	for names := range strings.SplitSeq(cells, ",") {
		cell, replicas := &layout.Cell{Name: names[:1]}, strings.Fields(names)
		for i, name := range replicas {
			cell.Replicas = append(cell.Replicas, &layout.Node{Identity: layout.Identity{Name: name}, Partitions: log.PartitionBits.All().Cut(i, len(replicas))})
		}
		log.Cells = append(log.Cells, cell)
	}
	return log
}

func TestAChangeOfVotersIsRefusedOnlyIfItWouldStopUpdates(t *testing.T) {
	for _, test := range []struct{ before, after, ready, awaited string }{
		{"a1,b1,c1", "a1 a2,b1,c1", "a1 b1 c1", ""},
		{"a1,b1,c1", "a1 a2,b1,c1", "a1 c1", "b1"},
		{"a1,b1,c1", "b1,c1", "a1 c1", "b1"},
		{"a1 a2,b1,c1", "a1 a2,b1 b2,c1", "a1 b1 c1", "a2"}, // the last resharding has not finished
		{"a1,b1,c1", "a1,b2,c1", "a1 c1", ""},               // the lost one is replaced
		{"a1 a2,b1,c1", "a1,b1,c1", "a1 c1", ""},            // a widening is taken back
		{"a1,b1,c1", "a1 a2,b1,c1", "", ""},
	} {
		before, survey := voting(test.before), operator.Survey{}
		for _, n := range before.Replicas() {
			if strings.Contains(test.ready, n.Name) {
				survey[n.Name] = operator.Server{State: &protocol.ReplicaState{Phase: protocol.Serving, Serves: &n.Partitions}}
			}
		}
		if err := checkVotes(survey, before, voting(test.after)); (err == nil) != (test.awaited == "") || err != nil && !strings.Contains(err.Error(), test.awaited) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

func TestWitnessesLeaveOnlyIfMostCanHandOver(t *testing.T) {
	listing := func(names string) *layout.Log {
		log := new(layout.Log)
		for _, name := range names {
			log.Witnesses = append(log.Witnesses, &layout.Node{Identity: layout.Identity{Name: string(name)}})
		}
		return log
	}
	for _, test := range []struct {
		before, after, answering, seated, waiting string
		refused                                   bool
	}{
		{"abc", "abd", "abc", "abc", "", false},
		{"abc", "abd", "abc", "bc", "", true}, // the leader is cut off from a
		{"abc", "abd", "bc", "abc", "", true}, // a has only just died
		{"abc", "bcd", "abc", "bc", "", false},
		{"abcd", "abd", "bc", "bc", "", true}, // d has yet to start, and the log runs on the first three
		{"abcd", "abc", "bc", "bc", "", false},
		{"abc", "abd", "c", "c", "too few witnesses", false},
	} {
		leader := &protocol.SequencerState{Reserving: true, Waiting: test.waiting}
		for _, name := range test.before {
			standing := protocol.Silent
			if strings.ContainsRune(test.seated, name) {
				standing = protocol.Seated
			}
			leader.Witnesses = append(leader.Witnesses, protocol.WitnessStanding{Name: string(name), Standing: standing})
		}
		if err := judgeHandOver(listing(test.before), listing(test.after), strings.Split(test.answering, ""), leader); (err != nil) != test.refused {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}
