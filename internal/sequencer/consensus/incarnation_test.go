package consensus

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/incarnation"
)

func TestCheckSurvey(t *testing.T) {
	id := incarnation.ID{Number: 2, Nonce: 1}
	known, last := incarnation.Table{"e": id}, wal.ID{Term: 1, Index: 1}
	var (
		running  = surveyAnswer{position: position{last: last, stamp: incarnation.Stamp{ID: id, Joined: true, Known: known}}}
		starting = surveyAnswer{position: position{last: last, stamp: incarnation.Stamp{ID: id, Known: known}}}
		empty    = surveyAnswer{position: position{stamp: starting.stamp}}
		unaware  = surveyAnswer{position: position{last: last, stamp: incarnation.Stamp{ID: id, Joined: true}}}
		legacy   = surveyAnswer{position: position{last: last}}
	)
	for i, c := range []struct {
		size    int
		answers []surveyAnswer
		want    error
	}{
		{1, nil, nil},
		{3, []surveyAnswer{running}, errTooFew},
		{3, []surveyAnswer{running, empty}, errTooFew},
		{3, []surveyAnswer{starting, starting}, nil},
		{5, []surveyAnswer{running, running, running}, nil},
		{5, []surveyAnswer{running, running, legacy}, errNeedsAll},
		{5, []surveyAnswer{running, running, starting}, errNeedsAll},
		{5, []surveyAnswer{starting, starting, starting, empty}, nil},
		{5, []surveyAnswer{running, running, unaware, starting}, errUnsettled},
	} {
		if got := checkSurvey(c.size, known, c.answers); !errors.Is(got, c.want) {
			t.Errorf("case %d: got %v, want %v", i, got, c.want)
		}
	}
}

// Only one follower hears of the other's successor. The leader must learn of it from that follower's messages.
func TestARefusalTravelsWithRaftsMessages(t *testing.T) {
	g := newGroup(t)
	leader := g.Machine(g.awaitLeader(t))
	var followers []*sim.Machine
	for _, node := range g.Layout.Logs[0].Sequencers {
		if node.Name != leader.Name {
			followers = append(followers, g.Machine(node.Name))
		}
	}
	informed, doubled, refused := followers[0], followers[1], false
	g.Net.Intercept = func(m sim.Message) bool {
		refused = refused || m.From == leader && m.To == doubled && m.Refusal != nil && m.Refusal.Code == api.Forbidden
		return m.To != doubled // which therefore goes on, and stands for election
	}
	news := &envelope{stamp: incarnation.Stamp{Known: incarnation.Table{doubled.Name: {Number: 1 << 62, Nonce: 1}}}}
	if _, err := control.Call(t.Context(), g.Operator.Net, informed.Name, news, time.Second); err != nil {
		t.Fatal(err)
	}
	if !g.Until(5*time.Second, func() bool { return refused }) {
		t.Error("the leader still hears the superseded process")
	}
	var ending error
	g.Net.Intercept, doubled.OnExit = nil, func(err error) { ending = err }
	if g.Sleep(5 * time.Second); !errors.Is(ending, incarnation.ErrOutranked) { // no process has the later ID
		t.Errorf("the superseded process ended with %v", ending)
	}
}
