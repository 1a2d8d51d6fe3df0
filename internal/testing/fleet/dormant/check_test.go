package dormant

import (
	"errors"
	"slices"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

var people = population.Population{Seed: 1, Accounts: 100}

func accountWith(versions int) (a population.Account) {
	for people.Versions(a) != versions {
		a++
	}
	return a
}

// honestMorning returns the check of a sleeper that missed two past versions and a live one, and its report.
func honestMorning(t *testing.T) (func(*client.Report) error, *client.Report) {
	s := &Device{Account: accountWith(3), Known: 1}
	label, final := people.Label(s.Account), kt.SignedRoot{TreeHead: kt.TreeHead{Size: 90}, Root: kt.Hash{1}}
	old, next := client.Head{SignedRoot: final, Sealed: true}, client.Head{Log: client.Log{Index: 1}}
	saved := client.Answer{Head: next, Label: label, Found: true, Version: 1, Value: []byte("live")}
	book := &phone.Ledger{Prior: func(*client.Answer) error { return errors.New("nobody wrote that") }}
	if err := book.Save(book.Send(label, saved.Value), &saved); err != nil {
		t.Fatal(err)
	}
	judge := &Judge{People: people, Ledger: book}
	return func(r *client.Report) error { return judge.CheckClosed(s, r, final) }, &client.Report{
		Logs:  []client.LogReport{{Head: old, History: client.HistoryClosed}, {Head: next}},
		Owned: []client.Answer{saved},
		Changes: []client.Change{
			{Label: label, Version: 1, Value: people.Value(s.Account, 1)},
			{Label: label, Version: 2, Value: people.Value(s.Account, 2)},
			{Log: next.Log, Label: label, Version: 1, Value: saved.Value},
		},
	}
}

func TestOnlyATrueReportPasses(t *testing.T) {
	if check, report := honestMorning(t); check(report) != nil {
		t.Fatal(check(report))
	}
	for name, spoil := range map[string]func(*client.Report){
		"not closed":            func(r *client.Report) { r.Logs[0].History = client.HistoryUnverified },
		"another final root":    func(r *client.Report) { r.Logs[0].Root[0]++ },
		"another final size":    func(r *client.Report) { r.Logs[0].Size++ },
		"no value":              func(r *client.Report) { r.Owned = nil },
		"still in the old log":  func(r *client.Report) { r.Owned[0].Head = r.Logs[0].Head },
		"a wrong value":         func(r *client.Report) { r.Owned[0].Value = []byte("forged") },
		"no news":               func(r *client.Report) { r.Changes = nil },
		"a skipped version":     func(r *client.Report) { r.Changes = slices.Delete(r.Changes, 0, 1) },
		"a repeated version":    func(r *client.Report) { r.Changes[0] = r.Changes[1] },
		"versions out of order": func(r *client.Report) { slices.Reverse(r.Changes[:2]) },
		"the latest first":      func(r *client.Report) { r.Changes = slices.Concat(r.Changes[2:], r.Changes[:2]) },
		"a caveat":              func(r *client.Report) { r.Changes[2].Caveat = client.CaveatSeal },
		"a wrong past version":  func(r *client.Report) { r.Changes[1].Value[9]++ },
		"a wrong live version":  func(r *client.Report) { r.Changes[2].Value = []byte("forged") },
		"an unwritten version":  func(r *client.Report) { r.Changes[2].Version++ },
		"an alarm in the past":  func(r *client.Report) { r.Changes[0].Lie = client.LieHiddenVersion },
		"an alarm in the drill": func(r *client.Report) { r.Changes[2].Lie = client.LieHiddenVersion },
	} {
		check, report := honestMorning(t)
		if spoil(report); check(report) == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestAPastAnswerMustHaveTheVersionOfItsMoment(t *testing.T) {
	c, account := &calendar{people: people, start: 5000}, accountWith(3)
	written := c.start + kt.Timestamp(1000*people.Schedule(account).Second(1))
	answer := &client.Answer{Label: people.Label(account), Found: true, Version: 1, Value: people.Value(account, 1)}
	for at, right := range map[kt.Timestamp]bool{c.start: false, written - 1: false, written: true, written + 1: true} {
		if err := c.checkPast(answer, &past.Moment{Timestamp: at}); (err == nil) != right {
			t.Errorf("at %d, for a version written at %d: %v", at, written, err)
		}
	}
}

func TestAContactIsLookedUpForAWindowAfterItChanges(t *testing.T) {
	const week, start = 7 * 24 * 3600 * 1000, 1 << 40
	c, a := calendar{people: people, start: start, window: week}, accountWith(1)
	born := start + kt.Timestamp(1000*people.Schedule(a).Second(0))
	for head, want := range map[kt.Timestamp]bool{born - 1: false, born: true, born + week - 1: true, born + week: false} {
		if c.changedLately(a, head) != want {
			t.Errorf("%d ms after its only version, it must be %t", head-born, want)
		}
	}
}
