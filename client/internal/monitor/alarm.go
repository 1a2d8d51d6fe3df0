package monitor

import (
	"bytes"
	"fmt"

	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/state"
)

// Alarm reports that a log broke the protocol. client.MisbehaviorError describes the fields.
type Alarm struct {
	Log      state.Name
	Lie      state.Lie
	Detail   string
	Label    []byte
	Evidence []byte
}

func (a *Alarm) Error() string { return string(a.Lie) + ": " + a.Detail }

func lied(l *state.Log, lie state.Lie, label []byte, detail string) *Alarm {
	return &Alarm{Log: l.Name, Lie: lie, Label: label, Detail: detail}
}

func ranOn(l *state.Log) *Alarm {
	return lied(l, state.LieFinalHead, nil, "it signed a head after its final one")
}

// Forked returns the alarm for evidence of a fork, or nil if there is none.
func Forked(l *state.Log, evidence *fork.Evidence) error {
	if evidence == nil {
		return nil
	}
	alarm := lied(l, state.LieFork, nil, fmt.Sprintf("it has two roots at size %d", evidence.Size))
	alarm.Evidence = evidence.Encode(l.Config)
	return alarm
}

// Suspicion is a lie that rests on unsigned bytes: a proof that fails, or a refusal. Anything on the way could have made either.
type Suspicion struct{ Alarm *Alarm }

func (s Suspicion) Error() string { return s.Alarm.Error() }

// Standing returns the first alarm that the app has not acknowledged, or nil.
func Standing(s *state.State) error {
	return firstAlarm(s, func(*state.Notice) bool { return true })
}

// StandingFor is Standing for the alarms about one label.
func StandingFor(s *state.State, label []byte) error {
	return firstAlarm(s, func(n *state.Notice) bool { return !n.Lie.OfLog() && bytes.Equal(n.Label, label) })
}

func firstAlarm(s *state.State, counts func(*state.Notice) bool) error {
	for i := range s.Notices {
		switch n := &s.Notices[i]; {
		case n.Lie == "" || !counts(n):
		case n.Lie.OfLog():
			return &Alarm{Log: n.Log, Lie: n.Lie, Detail: "others are shown another history", Evidence: n.Evidence}
		default:
			return &Alarm{Log: n.Log, Lie: n.Lie, Detail: fmt.Sprintf("at version %d of a label", n.Version), Label: n.Label}
		}
	}
	return nil
}
