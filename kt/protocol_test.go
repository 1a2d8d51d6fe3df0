package kt_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// growingLog has a new version of alice in every third entry, from entry 2.
func growingLog(size int) *kttest.Log {
	log := newLog()
	for p := range size {
		if p%3 == 2 {
			log.Put(alice, fmt.Append(nil, p/3))
		}
		log.Commit(time.Second)
	}
	return log
}

func (u *user) fromBareHead(head kt.SignedRoot) (*kt.View, error) {
	response, _, err := u.ask("consistency", kt.ConsistencyRequest{Size: head.Size})
	return u.Consistency(u.basis(), head, must(response, err))
}

func TestEveryPairOfSizes(t *testing.T) {
	log := growingLog(40)
	var views []*kt.View
	for size := kt.Size(1); size <= log.Size(); size++ {
		u := newUser(log.At(size))
		want := must(u.lookUp())
		views = append(views, want.View)
		for _, u.view = range views {
			bare := must(u.fromBareHead(u.view.Head()))
			if from := u.view.Size(); !reflect.DeepEqual(must(u.lookUp()), want) || !reflect.DeepEqual(bare, want.View) {
				t.Fatalf("from size %d to %d gives another answer than a first visit", from, size)
			}
		}
		for v := range kt.Version(size / 3) {
			if found := must(u.search(kt.Some(v))); string(found.Value) != fmt.Sprint(v) || found.Terminal < kt.Position(3*v+2) {
				t.Fatalf("size %d, version %d: found %+v", size, v, found)
			}
		}
	}
}

func TestDistinguishedHeadsAreTheLogsEarlierRoots(t *testing.T) {
	log := growingLog(150)
	source, _ := log.Readers(nil)
	for size := kt.Size(1); size <= log.Size(); size++ {
		u, stop := newUser(log.At(max(size/2, 1))), kt.Optional[kt.Position]{Value: kt.Position(size / 3), Set: size%2 == 0}
		must(u.lookUp())
		u.log = log.At(size)
		var want []kt.DistinguishedHead
		for p := range kt.Position(size) {
			if kt.Distinguished(source.Log, size, window, p) && (!stop.Set || p > stop.Value) {
				want = append(want, kt.DistinguishedHead{Position: p, Timestamp: source.Log.Entry(p).Timestamp, Root: kt.LogRoot(source.Log, p.Size())})
			}
		}
		q := kt.DistinguishedRequest{Last: u.view.Size(), Stop: stop}
		response, _, err := u.ask("distinguished", q)
		_, got, err := u.Distinguished(u.basis(), q, must(response, err))
		if check(t, err); !slices.Equal(got, want[max(len(want)-kt.RecentHeads, 0):]) {
			t.Fatalf("size %d: got %v, want the last of %v", size, got, want)
		}
	}
}

func TestHeadsAge(t *testing.T) {
	log := growingLog(6)
	u, now, head := newUser(log), log.Now(), log.Head()
	response, _, err := u.ask("head", kt.HeadRequest{})
	view := must(u.Head(u.basis(), must(response, err)))
	earlier, later, other := log.At(5).Head(), log.Fork().Commit(0), log.At(5).Commit(0)
	late := now.Add(log.Config.MaxBehind + time.Millisecond)
	for name, c := range map[string]struct {
		kt.Basis
		want error
	}{
		"just fresh":           {kt.Basis{Now: now.Add(log.Config.MaxBehind)}, nil},
		"stale":                {kt.Basis{Now: late}, kt.ErrStale},
		"just not ahead":       {kt.Basis{Now: now.Add(-log.Config.MaxAhead)}, nil},
		"ahead":                {kt.Basis{Now: now.Add(-log.Config.MaxAhead - time.Millisecond)}, kt.ErrAhead},
		"no clock given":       {kt.Basis{}, kt.ErrAhead},
		"evidence":             {kt.Basis{AnyAge: true}, nil},
		"final":                {kt.Basis{Now: late, Final: &head}, nil},
		"before the final":     {kt.Basis{Now: late, Final: &later}, kt.ErrStale},
		"after the final":      {kt.Basis{Now: now, Final: &earlier}, kt.ErrFork},
		"other than the final": {kt.Basis{Now: now, Final: &other}, kt.ErrFork},
	} {
		_, first := u.Head(c.Basis, response)
		c.View = view
		_, kept := u.Head(c.Basis, []byte{1, 0, 0, 0, 0, 0})
		if !errors.Is(first, c.want) || !errors.Is(kept, c.want) {
			t.Errorf("%s: got %v, and %v for the same head; want %v", name, first, kept, c.want)
		}
	}
}

func TestSealedHeadMayBeOldUnlessTheLogIsSeenToGoOn(t *testing.T) {
	log, sealed := growingLog(5), []byte("sealed")
	log.Put(sealed, nil)
	for _, want := range []error{nil, kt.ErrProof} {
		log.Commit(time.Second)
		u := newUser(log)
		response, _, err := u.ask("search", kt.SearchRequest{Label: sealed})
		_, err = u.Final(kt.Basis{Now: log.Now().AddDate(1, 0, 0)}, sealed, must(response, err))
		wantError(t, err, want)
	}
}

func TestClosingNeedsTheFinalHead(t *testing.T) {
	log := growingLog(6)
	u := newOwner(t, log.At(5))
	u.final = new(log.Head())
	wantError(t, u.monitor(), kt.ErrStale)
}

// Without closing, a version after the last distinguished entry never reaches its owner.
func TestClosingShowsWhatMonitoringNeverWould(t *testing.T) {
	log := newLog()
	log.Advance(9, time.Second)
	log.Put(alice, []byte("forged"))
	log.Advance(2, time.Second)
	u := newOwner(t, log)
	if check(t, u.monitor()); len(u.learnt) != 0 {
		t.Fatal("the version is not after the last distinguished entry")
	}
	u.seal()
	if check(t, u.monitor()); !reflect.DeepEqual(u.learnt, list("forged")) {
		t.Fatalf("closing showed %q", u.learnt)
	}
}

func TestOwnerMonitoringIsPaged(t *testing.T) {
	log := newLog()
	log.Advance(300, window)
	u, pages := newOwner(t, log), 1
	for ; !must(u.monitorPage()).Complete; pages++ {
	}
	if pages != 5 || u.owner.Verified().Value != log.Size().Last() {
		t.Fatalf("%d pages reached %v", pages, u.owner.Verified())
	}
}

func TestLongMonitoringMapIsPaged(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, time.Hour)
	log.Advance(512, 0)
	owner, contact := newOwner(t, log), newUser(log)
	for range 270 {
		must(owner.update(list("")))
	}
	for v := range kt.Version(270) {
		must(contact.search(kt.Some(v)))
	}
	if n := len(contact.contact.Entries()); n <= 255 {
		t.Fatalf("only %d versions to monitor", n)
	}
	check(t, owner.monitor())
	check(t, contact.watch())
	owner.seal()
	contact.seal()
	check(t, owner.monitor())
	if check(t, contact.watch()); contact.contact != nil || len(owner.owner.MonitorRequest(owner.view).Entries) > 0 {
		t.Fatal("closing left versions to monitor")
	}
}

func TestRacingDeviceIsTold(t *testing.T) {
	log := growingLog(2)
	first, second := newOwner(t, log), newOwner(t, log)
	won, lost := must(first.update(list("a"))), must(second.update(list("b")))
	if !won.Own || lost.Own || !reflect.DeepEqual(lost.Values, list("a")) || log.Count(alice) != 1 {
		t.Fatalf("got %+v and %+v", won, lost)
	}
	if found := must(second.lookUp()); found.Commitment != second.owner.Commitment() {
		t.Fatal("the owner and a search disagree")
	}
}

func TestOwnerPassesErasedVersions(t *testing.T) {
	log := growingLog(9)
	log.Erase(alice, 2)
	log.Commit(time.Second)
	u := newUser(log)
	u.owner = must(u.lookUp()).Owner()
	_, err := u.search(kt.Some[kt.Version](1))
	wantError(t, err, kt.ErrErased)
	u.seal()
	if check(t, u.monitor()); !reflect.DeepEqual(u.learnt, [][]byte{nil, nil, []byte("2")}) {
		t.Fatalf("learnt %q", u.learnt)
	}
}

func TestProverRefusals(t *testing.T) {
	log := growingLog(12) // versions 0 to 3, at entries 2, 5, 8 and 11
	log.Put([]byte("pair"), nil, nil)
	log.Put([]byte("many"), make([][]byte, 256)...)
	log.Commit(time.Second)
	at, version := kt.Some[kt.Position], kt.Some[kt.Version]
	watching := func(entries ...kt.MapEntry) kt.ContactMonitorRequest {
		return kt.ContactMonitorRequest{Label: alice, Entries: entries}
	}
	for i, c := range []struct {
		op   string
		q    interface{ Encode() []byte }
		want error
	}{
		{"search", kt.SearchRequest{Last: 14}, kt.ErrBehind},
		{"consistency", kt.ConsistencyRequest{Size: 14}, kt.ErrBehind},
		{"consistency", kt.ConsistencyRequest{}, kt.ErrMalformed},
		{"search", kt.SearchRequest{Label: alice, Version: version(4)}, kt.ErrNotFound},
		{"update", kt.UpdateRequest{Label: alice, Greatest: version(3)}, kt.ErrNotFound},
		{"update", kt.UpdateRequest{Label: alice, Greatest: version(1<<32 - 1)}, kt.ErrInvalidRequest},
		{"update", kt.UpdateRequest{Label: []byte("pair"), Greatest: version(0)}, kt.ErrInvalidRequest},
		{"update", kt.UpdateRequest{Label: []byte("many")}, kt.ErrTooLarge},
		{"owner-init", kt.OwnerInitRequest{Label: alice, Start: at(12)}, kt.ErrInvalidRequest},
		{"owner-init", kt.OwnerInitRequest{Label: alice, Start: at(1<<64 - 1)}, kt.ErrInvalidRequest},
		{"owner-monitor", kt.OwnerMonitorRequest{Label: alice, Start: at(13), Greatest: version(3)}, kt.ErrInvalidRequest},
		{"owner-monitor", kt.OwnerMonitorRequest{Label: alice, Start: at(7), Greatest: version(0)}, kt.ErrInvalidRequest},
		{"owner-monitor", kt.OwnerMonitorRequest{Label: alice, Greatest: version(4)}, kt.ErrInvalidRequest},
		{"contact-monitor", watching(kt.MapEntry{Position: 8, Version: 2}, kt.MapEntry{Position: 5, Version: 1}), kt.ErrInvalidRequest},
		{"contact-monitor", watching(kt.MapEntry{Position: 6, Version: 1}), kt.ErrInvalidRequest},
		{"contact-monitor", watching(kt.MapEntry{Position: 15, Version: 1}), kt.ErrInvalidRequest},
		{"contact-monitor", watching(kt.MapEntry{Position: 11, Version: 4}), kt.ErrInvalidRequest},
	} {
		if response, _, err := log.Answer(c.op, c.q.Encode(), false); !errors.Is(err, c.want) || len(response) > 0 {
			t.Errorf("case %d, %s: got %d bytes and %v, want %v", i, c.op, len(response), err, c.want)
		}
	}
}

func TestProverNoticesAMissingRecord(t *testing.T) {
	log := growingLog(9)
	source, _ := log.Readers(alice)
	_, outdated := log.At(8).Readers(alice)
	out, _, err := new(kt.Prover).Search([]byte("kept"), source, kt.SearchRequest{Label: alice}, outdated)
	if wantError(t, err, kt.ErrInconsistent); string(out) != "kept" {
		t.Fatalf("left %q", out)
	}
}

func TestNewStepsCoverEveryLadderOnce(t *testing.T) {
	for adding := 1; adding <= 9; adding++ {
		var stored []kt.Version
		for had := 0; had < 300; had += adding {
			stored = kt.AppendNewSteps(stored, had, adding)
			slices.Sort(stored)
			for _, v := range append(kt.AppendLadder(nil, kt.Version(had+adding-1)), kt.Version(had)) {
				if i, ok := slices.BinarySearch(stored, v); !ok || i+1 < len(stored) && stored[i+1] == v {
					t.Fatalf("adding %d to %d: version %d is missing or repeated", adding, had, v)
				}
			}
		}
	}
}

// A tiny memo is shared by two logs and many goroutines, so it evicts all the time.
func TestMemoChangesNoAnswer(t *testing.T) {
	tiny, q := kt.NewMemo(4), kt.SearchRequest{Label: alice}
	logs := []*kttest.Log{growingLog(9), kttest.New(kt.Ed25519, 2, window)}
	response, _, err := logs[0].Answer("search", q.Encode(), false)
	check(t, err)
	var group sync.WaitGroup
	for i := range 8 {
		group.Go(func() {
			verifier := must(kt.NewVerifier(logs[i%2].Config, tiny))
			for range 10 {
				if _, err := verifier.Search(kt.Basis{AnyAge: true}, q, response, false); (err == nil) != (i%2 == 0) {
					t.Errorf("log %d: %v", i%2, err)
				}
			}
		})
	}
	group.Wait()
}
