package witness_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// reservation continues the shown log from a size, and adds entries with the given timestamps.
func (s *scene) reservation(from, padding kt.Size, added ...kt.Timestamp) *protocol.Reservation {
	source, _ := s.shown.Readers(nil)
	r := &protocol.Reservation{From: kt.ReadLogFrontier(source.Log, from), Padding: padding, Signed: s.shown.Head()}
	for p := from; p < r.Signed.Size; p++ {
		r.Entries = append(r.Entries, source.Log.Entry(kt.Position(p)))
	}
	for _, at := range added {
		r.Entries = append(r.Entries, kt.LogEntry{Timestamp: at})
	}
	return r
}

// takes cuts the witness's power after its answer, so that only what was on disk affects the next one.
func (s *scene) takes(r *protocol.Reservation) bool {
	s.t.Helper()
	s.Sleep(time.Second)
	state, err := protocol.Reserve.Call(s.t.Context(), s.Operator.Net, "witness", r, time.Second)
	if err != nil {
		s.t.Fatal(err)
	}
	s.witness.PowerCut()
	s.witness.Restart()
	return state.Holds(r.Last())
}

func TestAReservationMustExtendTheOneHeld(t *testing.T) {
	for name, c := range map[string]struct {
		padding kt.Size
		added   []kt.Timestamp
		taken   bool
	}{
		"the same again":             {2, []kt.Timestamp{1}, true},
		"the same, from its padding": {1, []kt.Timestamp{1, 1}, true},
		"the next":                   {0, []kt.Timestamp{1, 1, 1, 2}, true},
		"a later one":                {9, []kt.Timestamp{1, 1, 1, 2, 3}, true},
		"an earlier one":             {1, []kt.Timestamp{1}, false},
		"another of that size":       {2, []kt.Timestamp{2}, false},
		"a longer branch":            {0, []kt.Timestamp{1, 1, 2, 3, 4}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			if !s.takes(s.reservation(3, 2, 1)) {
				t.Fatal("the first reservation was refused")
			}
			if taken := s.takes(s.reservation(3, c.padding, c.added...)); taken != c.taken {
				t.Errorf("taken: %v", taken)
			}
		})
	}
}

func TestAGreaterSizeAloneIsNotReserved(t *testing.T) {
	s := newScene(t)
	r := s.reservation(s.shown.Head().Size, 0, 2)
	r.From.Append(kt.LogEntry{Timestamp: 1})
	if r.Signed = (kt.SignedRoot{}); s.takes(r) {
		t.Error("a reservation that starts past the witness's head was taken")
	}
}

func TestASignedHeadFreesAWitnessFromAReservationThatLost(t *testing.T) {
	s := newScene(t)
	s.takes(s.reservation(3, 0, 1))
	s.expect(s.shown.Commit(time.Second), false)
	if !s.takes(s.reservation(3, 0, 2)) {
		t.Error("the witness still holds to the reservation")
	}
}

func TestAClosedLogGetsNoReservation(t *testing.T) {
	s := newScene(t)
	for _, step := range []struct {
		closure        protocol.Closure
		refused, taken bool
	}{
		{protocol.Closed, false, false}, {protocol.Open, false, true}, {protocol.Closed, false, false},
		{protocol.ClosedForGood, false, false}, {protocol.Closed, false, false}, {protocol.Open, true, false},
	} {
		s.Sleep(time.Second)
		_, err := protocol.SetClosure.Call(t.Context(), s.Operator.Net, "witness", &step.closure, time.Second)
		if taken := s.takes(s.reservation(3, 0, 1)); taken != step.taken || api.Is(err, api.Forbidden) != step.refused {
			t.Errorf("closure %d gave %v, and then taken: %v", step.closure, err, taken)
		}
	}
}
