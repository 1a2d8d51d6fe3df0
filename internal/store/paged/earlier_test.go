package paged

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

func (m *model) advance(s *Store, epochs, most int) {
	for range epochs {
		e, head := m.commit(m.writes(most)...)
		must(0, m.follow(s, e, head))
	}
}

type question func(*kt.Source, kt.LabelReader) ([]byte, error)

// drawQuestion returns one of any kind that reads the past. A few are ones that the log must refuse.
func (m *model) drawQuestion(r *reference, size kt.Size) question {
	p, last := new(kt.Prover), kt.Size(m.Uint64N(uint64(size)+1))
	distinguished := kt.LastDistinguished(m.replica.Log(), size, window, 1+m.IntN(64))
	start, greatest, entries := kt.Some(distinguished[0]), kt.Optional[kt.Version]{}, []kt.MapEntry(nil)
	known := start.Value + kt.Position(m.IntN(2)*m.IntN(int(size))) // an owner may know versions from after its start
	for v := range kt.Version(r.Count()) {
		if r.Position(v) <= known {
			greatest, entries = kt.Some(v), []kt.MapEntry{{Position: r.Position(v), Version: v}}
		}
	}
	kind, closing := m.IntN(10), m.IntN(2) == 0
	return func(s *kt.Source, label kt.LabelReader) ([]byte, error) {
		s.Closing = closing
		switch update := (kt.UpdateRequest{Last: last, Label: r.label, Greatest: greatest}); kind {
		case 0, 9:
			s.Closing, s.Replay = true, []byte("signed")
			return p.OwnerClose(nil, s, kt.OwnerCloseRequest{Last: size, Label: r.label, Start: start, Greatest: greatest, Replayed: kind == 9}, label)
		case 1:
			return p.OwnerInit(nil, s, kt.OwnerInitRequest{Last: last, Label: r.label, Start: start}, label)
		case 2:
			return p.OwnerMonitor(nil, s, kt.OwnerMonitorRequest{Last: last, Label: r.label, Start: start, Greatest: greatest, Entries: entries}, label)
		case 3:
			return p.ContactMonitor(nil, s, kt.ContactMonitorRequest{Last: last, Label: r.label, Entries: entries}, label)
		case 4:
			return p.Update(nil, s, update, label, false)
		case 5:
			return p.Recap(nil, s, update, label)
		case 6:
			response, _, err := p.Search(nil, s, kt.SearchRequest{Last: last, Label: r.label, Version: greatest}, label)
			return response, err
		case 7:
			return p.Distinguished(nil, s, kt.DistinguishedRequest{Last: last})
		}
		return p.Consistency(nil, s, kt.ConsistencyRequest{Size: max(last, 1)})
	}
}

// wholeHistory is a kt.PrefixReader for a store that has every partition's history.
type wholeHistory struct{ *Store }

func (w wholeHistory) ReadPaths(queries []kt.PathQuery, paths []kt.Path) (err error) {
	for i, q := range queries {
		entries, roots := []kt.Position{q.Entry}, make([]epoch.Root, w.config.Bits.All().Len())
		for p := range roots {
			err = errors.Join(err, w.Roots(epoch.Partition(p), entries, func(_ int, root epoch.Root) { roots[p] = root }))
		}
		if !epoch.NewTop(roots).Descend(&q.Key, &paths[i]) {
			err = errors.Join(err, w.Paths(&q.Key, entries, paths[i:i+1]))
		}
	}
	return err
}

// openLabel opens one at a size. It has no VRF but for an absent label's step.
func (m *model) openLabel(s *Store, number int, size kt.Size) (_ *Label, done func()) {
	evaluate := func(v kt.Version) kt.Step {
		if number < len(m.counts) && s.HasVersions(m.bits.OfLabel(hashOf(number))) {
			m.Errorf("the store lacks step %d of label %d", v, number)
		}
		return m.step(name(number), v)
	}
	now, label := new(Reader), new(Label)
	must(0, errors.Join(now.Open(s, hashOf(number), s.Head().Size()), now.Complete(name(number), evaluate)))
	label.Open(now, LabelQuery{Label: name(number), Hash: hashOf(number), Size: size, ShowsEarlier: true, Evaluate: evaluate, Yield: func() {}})
	return label, func() { label.Close(); now.Close() }
}

// compareEarlier requires the replica's very bytes, or its refusal, to some questions at any size.
func (m *model) compareEarlier(s *Store, questions int) {
	for questions > 0 {
		number, size := m.IntN(1+m.IntN(len(m.counts)+4)), m.frontier.Size-kt.Size(m.IntN(2)*m.IntN(int(m.frontier.Size)))
		if !s.config.Share.HasAll(m.bits.OfLabel(hashOf(number))) {
			continue
		}
		r := &reference{model: m, label: name(number)}
		must(0, m.replica.Label(hashOf(number), size, &r.Record))
		ask := m.drawQuestion(r, size)
		want, refusal := ask(&kt.Source{Head: kt.TreeHead{Size: size}, Window: window, Log: m.replica.Log(), Prefix: r}, r)
		label, done := m.openLabel(s, number, size)
		got, err := ask(&kt.Source{Head: kt.TreeHead{Size: size}, Window: window, Log: s.Log(), Prefix: wholeHistory{s}}, label)
		if !bytes.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(refusal) || label.Err() != nil {
			m.Fatalf("label %d at size %d: got %d bytes, %v and %v, not the replica's %d and %v", number, size, len(got), err, label.Err(), len(want), refusal)
		}
		done()
		r.Release()
		questions--
	}
}

// backfillFrom has the server backfill from some donors, and returns how each attempt has ended.
func (s *server) backfillFrom(donors ...string) (ended *[]error) {
	ended = new([]error)
	s.config.Backfill = &Backfill{Net: s.model, Donors: func(epoch.Partition) []string { return donors }, Ended: func(err error) { *ended = append(*ended, err) }}
	return ended
}

func TestMonitoringIsAReplicasByteForByte(t *testing.T) {
	for seed, c := range []struct {
		bits                epoch.Bits
		before, after, most int
	}{{0, 0, 70, 30}, {0, 70, 2, 2}, {0, 70, 20, 40}, {1, 246, 10, 6}, {3, 100, 10, 10}, {0, 1100, 10, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newServer(t, uint64(seed), c.bits)
			s.grow(c.before, c.most).commit(s.write(0, epoch.Erase, 1))
			s.backfillFrom("peer", "replica")
			s.catchUp()
			s.commit(s.write(1, epoch.Erase, 1))
			s.live(c.after)
			s.compareEarlier(s.store, 100)
			s.stop()
		})
	}
}

// The versions of one label take several pages, from a replica and then from a peer that is ahead.
func TestALongHistoryIsBackfilledInPages(t *testing.T) {
	s := newServer(t, 1, 0)
	for s.counts[0] < 7100 {
		s.commit(s.write(0, epoch.Value, 100))
	}
	for _, donor := range []string{"replica", "peer"} {
		s.config, s.store, s.calls = s.model.config(), nil, map[string]int{}
		ended := s.backfillFrom(donor)
		s.catchUp()
		if s.live(2); !slices.Equal(*ended, []error{nil}) || s.calls[versionsCall.Name] < 2 {
			t.Fatalf("a backfill from a %s made %d calls, and gave %v", donor, s.calls[versionsCall.Name], *ended)
		}
		s.compareEarlier(s.store, 20)
		label, done := s.openLabel(s.store, 0, s.frontier.Size)
		for v := range s.counts[0] {
			if _, _, ok := label.Value(v); !ok || label.Err() != nil { // which is checked against its leaf
				t.Fatalf("version %d from a %s gave %v", v, donor, label.Err())
			}
		}
		done()
		defer s.close()
		if lender := s.store; donor == "replica" {
			ServePeers(&s.peer, admission.New(host.OS{}, 2, admission.Unlimited), func() *Store { return lender }, func(context.Context, kt.Size) {})
		}
	}
}

func TestAValueThatIsLackingOrWrongIsNeverShown(t *testing.T) {
	s := newServer(t, 1, 0)
	first := s.feed[slices.IndexFunc(s.feed, func(e signedEpoch) bool { return len(e.epoch.Slices[0].Writes) > 0 })].epoch.Slices[0].Writes[0]
	s.commit(s.write(0, epoch.Value, 2))
	s.tamper = func(method string, answer []byte) {
		if at := bytes.Index(answer, first.Values[0].Opening[:]); at >= 0 && method == versionsCall.Name {
			answer[at]++
		}
	}
	for _, want := range []error{ErrNotHeld, errUnreadable} {
		s.catchUp()
		s.live(1)
		label, done := s.openLabel(s.store, 0, s.frontier.Size)
		if label.Value(0); !errors.Is(label.Err(), want) || errors.Is(want, errUnreadable) != errors.Is(s.store.Err(), store.ErrDamaged) {
			t.Errorf("the value gave %v and the store %v, where %v was due", label.Err(), s.store.Err(), want)
		}
		done()
		s.stop()
		s.backfillFrom("replica")
	}
}

func TestMirroredHistoryGivesWayOnAShortDisk(t *testing.T) {
	s := newServer(t, 1, 1)
	defer s.stop()
	if s.catchUp(); !s.store.HasHistory(1) {
		t.Fatal("an ample disk does not mirror history")
	}
	s.live(60)
	s.config.Mirror = shortDisk{s.config.Mirror}
	s.stop()
	s.catchUp()
	if s.live(1); s.store.HasHistory(1) || !s.store.HasHistory(0) || !errors.Is(s.store.Roots(1, []kt.Position{2}, nil), ErrNotHeld) {
		t.Error("the history outside the share was not dropped, or that of the share was")
	}
	s.catchUp()
}

// shortDisk says that it is nearly full.
type shortDisk struct{ host.Disk }

func (shortDisk) Free() (int64, error) { return 1000, nil }

func TestHistoryIsMirroredOnlyWithRoomToSpare(t *testing.T) {
	for _, c := range []struct {
		versions uint64
		free     int64
		mirrors  bool
	}{{0, 1 << 20, true}, {200e6, 24 << 30, false}, {200e6, 100e9, false}, {200e6, 150e9, true}, {2e9, 1e12, false}} {
		if startsMirror(c.versions, c.free) != c.mirrors {
			t.Errorf("%+v is wrong", c)
		}
	}
}

// The next shard is written at a later size, and an erasure that came between is not applied to it again.
func TestABackfillUsesNoPageFromBeforeItsSize(t *testing.T) {
	first, second := epoch.LabelHash{1}, epoch.LabelHash{2}
	stream := versionStream{fetch: func(q *versionsRequest) (*versionsPage, error) {
		page := new(versionsPage)
		page.add(tree.Place{Hash: second}, []byte{byte(q.size)})
		return page, nil
	}}
	var got []byte
	must(0, errors.Join(stream.label(first, 10, nil), stream.label(second, 11, func(record []byte) { got = record })))
	if !bytes.Equal(got, []byte{11}) {
		t.Errorf("the record is from size %d", got)
	}
}

// One reader may put a version in the cache just after another has looked for it there.
func TestReadersOfOneLabelShareItsVersions(t *testing.T) {
	s := newServer(t, 1, 0)
	for s.counts[0] < 500 {
		s.commit(s.write(0, epoch.Value, 100))
	}
	s.backfillFrom("replica")
	s.catchUp()
	s.live(2)
	defer s.close()
	must(0, host.Each(host.OS{}, 4, 4, func(int) error {
		for round := range 3000 {
			label, done := s.openLabel(s.store, 0, s.frontier.Size)
			v := kt.Version(100 + round/1000)
			label.Position(v)
			label.slot(v).Store(nil) // as another label's version would displace it
			err := label.Err()
			if done(); err != nil {
				return err
			}
		}
		return nil
	}))
}
