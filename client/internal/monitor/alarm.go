package monitor

import (
	"bytes"
	"cmp"
	"fmt"

	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// Alarm reports that a log broke the protocol. client.MisbehaviorError describes the fields.
type Alarm struct {
	Log      state.Name
	Lie      state.Lie
	Detail   string
	Label    []byte
	Evidence []byte
	Unproven bool
	// Later is a head past the final one, if that is the lie. With a proof of the seal it makes evidence.
	Later kt.SignedRoot

	stored bool
}

func (a *Alarm) Error() string { return string(a.Lie) + ": " + a.Detail }

func lied(l *state.Log, lie state.Lie, label []byte, detail string) *Alarm {
	return &Alarm{Log: l.Name, Lie: lie, Label: label, Detail: detail}
}

func ranOn(l *state.Log, later kt.SignedRoot) *Alarm {
	alarm := lied(l, state.LieFinalHead, nil, "it signed a head after its final one")
	alarm.Later = later
	return alarm
}

// pastFinal returns the alarm for a head that is not the final one, and is no shorter.
func pastFinal(l *state.Log, final, other kt.SignedRoot) *Alarm {
	alarm := ranOn(l, other)
	if evidence := fork.TwoHeads(final, other); evidence != nil {
		alarm.Later, alarm.Evidence = kt.SignedRoot{}, evidence.Encode(l.Config)
	}
	return alarm
}

// Forked returns the alarm for evidence of a fork, or nil if there is none.
func Forked(l *state.Log, evidence *fork.Evidence) error {
	if evidence == nil {
		return nil
	}
	alarm := lied(l, state.LieFork, nil, evidence.String())
	alarm.Evidence = evidence.Encode(l.Config)
	return alarm
}

// OutOfOrder returns the alarm for a head that predates the device's shorter one. The evidence may be nil.
func OutOfOrder(l *state.Log, evidence *fork.Evidence) error {
	return cmp.Or(Forked(l, evidence), error(lied(l, state.LieFork, nil, "the device's head is newer than a later entry that it shows others")))
}

// Suspicion is a lie that rests on unsigned bytes: a proof that fails, or a refusal. Anything on the way could have made either.
type Suspicion struct{ Alarm *Alarm }

func (s Suspicion) Error() string { return s.Alarm.Error() }

// mostAlike bounds the stored alarms of one kind about a log's contacts, of which a server may have millions.
const mostAlike = 100

// Keep stores an alarm until the app acknowledges it, since the log may never show its cause again. An unproven
// one shows nothing and ends no duty, so it lasts only as long as its cause does.
func Keep(s *state.State, a *Alarm) {
	if a.stored || a.Unproven {
		return
	}
	kept := state.Notice{Log: a.Log, Label: a.Label, Lie: a.Lie, Detail: a.Detail, Evidence: a.Evidence}
	if kept.OfLog() {
		kept.Label = nil
	}
	alike := 0
	for _, n := range s.Notices {
		if n.Log.ID != kept.Log.ID || n.Lie != kept.Lie {
			continue
		}
		if alike++; bytes.Equal(n.Label, kept.Label) && (len(n.Evidence) > 0 || len(kept.Evidence) == 0) {
			return
		}
	}
	if alike < mostAlike || kept.OfLog() || s.Accounts[string(kept.Label)] != nil {
		s.Notify(kept)
	}
}

// Standing returns the first alarm that the app has not acknowledged, or nil.
func Standing(s *state.State) error {
	return firstAlarm(s, func(*state.Notice) bool { return true })
}

// StandingFor is Standing for the alarms about one label, or about a whole log.
func StandingFor(s *state.State, label []byte) error {
	return firstAlarm(s, func(n *state.Notice) bool { return n.OfLog() || bytes.Equal(n.Label, label) })
}

// firstAlarm prefers one that has evidence.
func firstAlarm(s *state.State, counts func(*state.Notice) bool) error {
	var first *state.Notice
	for i := range s.Notices {
		if n := &s.Notices[i]; n.Lie != "" && counts(n) && (first == nil || len(first.Evidence) == 0 && len(n.Evidence) > 0) {
			first = n
		}
	}
	if first == nil {
		return nil
	}
	detail := fmt.Sprintf("at version %d of a label", first.Version)
	if first.OfLog() {
		detail = "others are shown another history"
	}
	return &Alarm{Log: first.Log, Lie: first.Lie, Detail: cmp.Or(first.Detail, detail), Label: first.Label, Evidence: first.Evidence, stored: true}
}

// AgainstPins returns an alarm if the device holds anything of a log that the app's pin rules out.
func AgainstPins(s *state.State) error {
	for _, l := range s.Logs {
		if l.Defies(l.Pin) {
			return offPin(l)
		}
	}
	return nil
}

func offPin(l *state.Log) *Alarm { return lied(l, state.LieFinalHead, nil, state.OffPin) }
