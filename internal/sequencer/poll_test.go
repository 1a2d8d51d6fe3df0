package sequencer

import (
	"fmt"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// pollOf describes the three seated witnesses of a log whose first epoch awaits its head. A letter says that one
// holds that head (h), does so after a restart (r), is silent (-), has reserved a later head (l), or is closed (c) or closed for good (g).
func pollOf(witnesses string) (poll, *state.Snapshot) {
	now := &state.Snapshot{Pending: &epoch.Header{}, Panel: state.Panel{Reserving: true}}
	p := poll{wanted: protocol.Checkpoint{Size: 1, Root: kt.Hash{1}}, complete: true}
	for i, letter := range witnesses {
		a := answer{name: fmt.Sprint(i), state: &protocol.WitnessState{Reserved: p.wanted, Incarnation: 1}}
		now.Panel.Seats = append(now.Panel.Seats, a.seat())
		switch letter {
		case 'r':
			a.state.Incarnation++
		case '-':
			a.state = nil
		case 'l':
			a.state.Reserved.Size++
		case 'c':
			a.state.Closure = protocol.Closed
		case 'g':
			a.state.Closure = protocol.ClosedForGood
		}
		a.willing = a.holds(p.wanted)
		p.answers = append(p.answers, a)
	}
	return p, now
}

func TestWhatTheWitnessesAllow(t *testing.T) {
	for _, c := range []struct {
		witnesses  string
		vouched    bool
		warm, cold string
	}{
		{"hhh", false, "sign", "<nil>"},
		{"hh-", false, "sign", "<nil>"},
		{"hhl", false, "sign", "<nil>"},
		{"hhc", false, "sign", "<nil>"},
		{"hhr", false, "hand over", "<nil>"},
		{"h--", false, "wait", "start 1, 2"},
		{"h--", true, "wait", "<nil>"},
		{"hr-", false, "wait", "start 2"},
		{"hr-", true, "hand over on that word", "<nil>"},
		{"hrr", false, "wait", "keyferry vouch log 0"},
		{"hrr", true, "hand over on that word", "<nil>"},
		{"rrr", false, "wait", "keyferry vouch log 0"},
		{"rrr", true, "hand over on that word", "<nil>"},
		{"r", false, "wait", "keyferry vouch log 0"},
		{"r", true, "hand over on that word", "<nil>"},
		{"rr-", false, "wait", "keyferry vouch log 0"},
		{"rrl", true, "wait", "is reserved at 2"},
		{"hrc", true, "wait", "closed the log at 2"},
	} {
		p, now := pollOf(c.witnesses)
		warm := "wait"
		switch consent, change := p.decide(now, c.vouched); {
		case consent:
			warm = "sign"
		case change != nil && change.Vouched:
			warm = "hand over on that word"
		case change != nil:
			warm = "hand over"
		}
		if cold := fmt.Sprint(p.clears(now, "log", c.vouched)); warm != c.warm || !strings.Contains(cold, c.cold) {
			t.Errorf("%+v: a running log would %s, and a cold start gives %s", c, warm, cold)
		}
	}
}

// Status tells the operator to stop no other witness while one is unseated.
func TestAWitnessIsSeatedOnlyOnceTheNextMayStop(t *testing.T) {
	p, now := pollOf("hhr")
	restarted, left := p.answers[2], []state.Seat{p.answers[1].seat(), p.answers[2].seat()}
	_, change := p.decide(now, false)
	for _, panel := range []state.Panel{now.Panel, now.Panel.After(change), {Reserving: true, Seats: change.Seats}} {
		now.Panel = panel
		if got := restarted.standing(now); (got == protocol.Seated) != panel.Quorum(left) {
			t.Errorf("it is %s in %+v", got, panel)
		}
	}
}

func TestOneWitnessNeitherEndsNorReopensALog(t *testing.T) {
	verdict := func(c closure) string {
		switch {
		case c.final:
			return "ended"
		case len(c.at) > 0:
			return "closed"
		}
		return "open"
	}
	for _, c := range []struct{ witnesses, seated, unseated string }{
		{"hhg", "open", "open"},
		{"hhc", "open", "open"},
		{"hhhrg", "open", "open"},
		{"rr-", "open", "open"},
		{"hrg", "closed", "open"},
		{"hrc", "open", "open"},
		{"hhrgg", "closed", "open"},
		{"h-g", "closed", "closed"},
		{"hcg", "closed", "closed"},
		{"hgg", "ended", "ended"},
	} {
		p, now := pollOf(c.witnesses)
		if seated, unseated := verdict(p.closure(closure{}, now.Panel)), verdict(p.closure(closure{}, state.Panel{})); seated != c.seated || unseated != c.unseated {
			t.Errorf("%+v: a log that reserves is %s, and any other %s", c, seated, unseated)
		}
	}
}

func TestASequencerRemembersWhatWitnessesSaidOfAClosure(t *testing.T) {
	for polls, closed := range map[string]bool{
		"hg- hr-":         true,  // the only closed witness that answers is emptied
		"hg- hr- hrh":     false, // it was alone
		"hhc -hc":         false, // one missed a cancellation, and another is lost
		"hhc hh- -hc":     false,
		"hhg hrg":         false,
		"hhc -cc":         true,
		"hhc -hg":         true,
		"hhc hhh -hc":     true,
		"hhc hcc -hc":     true,
		"hcc h-- --- hh-": false,
	} {
		var known closure
		for witnesses := range strings.FieldsSeq(polls) {
			p, now := pollOf(witnesses)
			known = p.closure(known, now.Panel)
		}
		if len(known.at) > 0 != closed {
			t.Errorf("after %s, the log is closed at %v", polls, known.at)
		}
	}
}
