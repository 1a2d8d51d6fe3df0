package state_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

// records stands for storage.
type records map[string]string

func (r records) save(s *state.State, keys []string) records {
	for _, key := range keys {
		if r[key] = string(s.Encode(key)); r[key] == "" {
			delete(r, key)
		}
	}
	return r
}

func (r records) load(t *testing.T, trust *state.Trust) *state.State {
	t.Helper()
	s := state.New(trust, true)
	err := s.Load(func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(r)) {
			if !yield(key, []byte(r[key])) {
				return
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return &s
}

// After each change, saving only the records that it has noted must leave storage with the whole state.
func TestEveryChangeNotesItsRecords(t *testing.T) {
	trust := new(state.Trust)
	if err := trust.Ship(kttest.New(kt.P256, 0, time.Hour).Config, nil); err != nil {
		t.Fatal(err)
	}
	next, err := trust.Successor(1, chain.Successor{Configuration: kttest.New(kt.P256, 1, time.Hour).Config.Encode(), URLs: []string{"next"}})
	if err != nil {
		t.Fatal(err)
	}
	disk := records{}
	s := disk.load(t, trust)
	alice, tombstone := []byte("alice"), chain.Tombstone{Successor: next.ID, CopiedBy: 3}
	for i, change := range []func(){
		func() { s.TouchLog(s.Logs[0]) },
		func() { s.SetAccount(state.NewAccount(alice, 0)) },
		func() { s.Amend(alice, func(a *state.Account) { a.Writes.Sent = []kt.Hash{{7}} }) },
		func() { s.SetContact(s.Logs[0], "bob", state.Contact{Versions: 1, Value: kt.Hash{8}}) },
		func() { s.SetContact(s.Logs[0], "carol", state.Contact{Versions: 2, Tombstone: tombstone}) },
		func() {
			s.SetContact(s.Logs[0], "dave", state.Contact{Versions: 2, Tombstone: tombstone, Seen: kt.Hash{9}})
		},
		func() { s.Notify(state.Notice{Label: alice, Value: []byte("a")}) },
		func() { s.Notify(state.Notice{Lie: state.LieFork, Evidence: []byte("two heads")}) },
		func() { s.Acknowledge(1) },
		func() {
			s.Logs = append(s.Logs, &state.Log{Identity: next})
			s.TouchLog(s.Logs[1])
		},
		func() { s.ForgetContacts(s.Logs[0]) },
		func() { s.Acknowledge(2) },
		func() { s.Disown(alice) },
	} {
		before := maps.Clone(disk)
		change()
		whole := records{}.save(s, s.Keys())
		if disk.save(s, s.TakeUnsaved()); !maps.Equal(disk, whole) || maps.Equal(disk, before) {
			t.Fatalf("after change %d, storage has\n%q\nand the state\n%q", i, disk, whole)
		}
		if s = disk.load(t, trust); !maps.Equal(records{}.save(s, s.Keys()), whole) {
			t.Fatalf("after change %d, a restart alters the state", i)
		}
	}
	if got := s.Logs[1].Contacts["bob"].Value; got != (kt.Hash{8}) {
		t.Errorf("the value that was verified in the closed log is now %x", got)
	}
	if s.Notify(state.Notice{}); s.Notices[0].Serial != 3 {
		t.Errorf("serial %d was used before", s.Notices[0].Serial)
	}
}

func TestAContactKeepsTheLastValueThatWasVerified(t *testing.T) {
	old, latest, tombstone := kt.Hash{2}, kt.Hash{3}, chain.Tombstone{Successor: kt.Hash{4}}
	known := state.Contact{Versions: 2, Value: old}
	for name, c := range map[string]struct{ shown, want state.Contact }{
		"a later version":  {state.Contact{Versions: 3, Value: latest}, state.Contact{Versions: 3, Value: latest}},
		"a slower reply":   {state.Contact{Versions: 1, Value: latest}, known},
		"a single version": {state.Contact{}, known},
		"a tombstone": {
			state.Contact{Versions: 3, Value: latest, Tombstone: tombstone},
			state.Contact{Versions: 3, Value: old, Tombstone: tombstone},
		},
	} {
		if got, err := known.Merge(c.shown); err != nil || got != c.want {
			t.Errorf("%s gives %+v, %v", name, got, err)
		}
	}
}
