package paged

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// keptFiles is a disk that lets a test reach the files which have no names.
type keptFiles struct {
	host.Disk
	files []host.File
}

func (d *keptFiles) Create(name string) (host.File, error) {
	file, err := d.Disk.Create(name)
	d.files = append(d.files, file)
	return file, err
}

// hurried shortens every sleep.
type hurried struct{ host.OS }

func (h hurried) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	return h.OS.Wait(ctx, done, min(limit, time.Millisecond))
}

var wholeReach = past.Reach{Distinguished: 1000, Stride: 1}

// buildPast keeps the log going meanwhile, as a past waits for an epoch.
func (m *model) buildPast(s *Store, reach past.Reach, levels, most int, tamper func(*kt.LogEntry)) (p *past.Past, disk *keptFiles, err error) {
	disk = &keptFiles{Disk: host.Dir(m.TempDir())}
	config := past.Config{Host: hurried{}, Disk: disk, Scheduler: admission.New(host.OS{}, 2, admission.Unlimited), Workers: 2, Window: s.config.Window, Reach: reach}
	watched, built := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(built)
		p, err = past.Build(m.Context(), watchedStore{s, watched, levels}, config, func(ctx context.Context, from, to kt.Size, add func(kt.LogEntry) error) error {
			return store.Donors{Host: host.OS{}, Net: m}.CopyLog(ctx, "replica", from, to, func(e kt.LogEntry) error { tamper(&e); return add(e) })
		})
	}()
	<-watched
	m.advance(s, 1, most)
	<-built
	m.Cleanup(p.Close)
	return p, disk, err
}

// watchedStore tells when it is watched.
type watchedStore struct {
	*Store
	watched chan struct{}
	levels  int
}

func (w watchedStore) Watch(show func(*epoch.Epoch, past.Nodes)) (stop func()) {
	defer close(w.watched)
	return w.Store.Watch(show)
}

// Tail leaves the past to read its own archive.
func (w watchedStore) Tail() (kt.LogReader, kt.Size) { return w.Log(), w.opened.Size() &^ 255 }

// Leaves overstates them, so that the table has the levels of a large log.
func (w watchedStore) Leaves() int { return 128 << w.ShardBits() << w.levels / 2 }

func (m *model) advance(s *Store, epochs, most int) {
	for range epochs {
		e, head := m.commit(m.writes(most)...)
		must(0, m.follow(s, e, head))
	}
}

// replicaRecord is an Earlier that has everything.
type replicaRecord struct{ *reference }

func (r replicaRecord) Value(v kt.Version) (kt.Opening, []byte, bool) {
	opening, value, _ := r.reference.Value(v)
	return opening, value, true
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

// comparePast requires the replica's very bytes, or its refusal, to some questions. It returns how many were not held.
func (m *model) comparePast(s *Store, p *past.Past, questions int) (lacked int) {
	var (
		now     Reader
		earlier past.Reader
		history History
	)
	for questions > 0 {
		label, size := m.IntN(1+m.IntN(len(m.counts)+4)), m.frontier.Size-kt.Size(m.IntN(2))
		if !s.Holds(hashOf(label)) {
			continue
		}
		r := &reference{model: m, label: name(label)}
		must(0, m.replica.Label(hashOf(label), size, &r.Record))
		ask := m.drawQuestion(r, size)
		want, refusal := ask(&kt.Source{Head: kt.TreeHead{Size: size}, Window: window, Log: m.replica.Log(), Prefix: r}, r)
		must(0, errors.Join(now.Open(s, hashOf(label), size), now.Complete(r.label, r.Step), earlier.Open(p, size, &now, nil)))
		history.Open(&now, r.label, replicaRecord{r})
		got, err := ask(&kt.Source{Head: kt.TreeHead{Size: size}, Window: window, Log: earlier.Log(), Prefix: &earlier}, &history)
		if errors.Is(err, past.ErrNotHeld) || earlier.Err() != nil {
			lacked++
		} else if !bytes.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(refusal) || history.Lacking() {
			m.Fatalf("label %d at size %d: got %d bytes and %v, not the replica's %d and %v", label, size, len(got), err, len(want), refusal)
		}
		history.Close()
		earlier.Close()
		now.Close()
		r.Release()
		questions--
	}
	return lacked
}

func honest(*kt.LogEntry) {}

func TestMonitoringIsAReplicasByteForByte(t *testing.T) {
	partial := past.Reach{Distinguished: 12, Stride: 8, Recent: 40}
	for seed, c := range []struct {
		bits                        epoch.Bits
		before, after, most, levels int
		reach                       past.Reach
	}{
		{0, 1, 70, 30, 0, partial}, {0, 70, 2, 2, 1, wholeReach}, {0, 70, 20, 40, 8, wholeReach},
		{1, 255, 10, 6, 2, wholeReach}, {3, 100, 10, 10, 0, partial}, {0, 1100, 10, 1, 3, partial},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			m := newModel(t, byte(seed), c.bits).grow(c.before, c.most)
			s := must(m.load(m.config()))
			p, _, err := m.buildPast(s, c.reach, c.levels, c.most, honest)
			must(0, err)
			m.advance(s, c.after, c.most)
			const questions = 70
			lacked, lacks := m.comparePast(s, p, questions), c.reach == partial && c.before > int(partial.Recent)
			if lacks != (lacked > 0) || lacked > questions*2/3 || p.Err() != nil {
				t.Errorf("it lacked %d of %d, with %v", lacked, questions, p.Err())
			}
		})
	}
}

// The longer the window, the more entries the present keeps, and the more of an earlier path is taken from those.
func TestEarlierPathsAreAReplicas(t *testing.T) {
	m := newModel(t, 2, 0).grow(85, 100)
	for i, window := range []time.Duration{4 * time.Second, 20 * time.Second, time.Hour} {
		config := m.config()
		config.Window = window
		s := must(m.load(config))
		p, _, err := m.buildPast(s, past.Reach{Distinguished: 1000, Stride: 1 << (i % 2)}, 2*i+1, 100, honest)
		must(0, err)
		m.advance(s, 5, 20<<i)
		var (
			now     Reader
			earlier past.Reader
		)
		for range 400 {
			size, key := m.frontier.Size-kt.Size(m.IntN(2)), m.step(name(m.IntN(len(m.counts))), kt.Version(m.IntN(2))).Key
			var queries []kt.PathQuery
			for entry := kt.Position(m.Uint64N(uint64(size))); entry < kt.Position(size) && len(queries) < 6; entry += 1 << m.IntN(5) {
				queries = append(queries, kt.PathQuery{Key: key, Entry: entry})
				entry |= kt.Position(m.IntN(2) * 7) // distinguished entries end in ones
			}
			got, want := make([]kt.Path, len(queries)), make([]kt.Path, len(queries))
			now.OpenTree(s, size)
			earlier.Fetch = (&reference{model: m}).ReadPaths
			must(0, errors.Join(earlier.Open(p, size, &now, nil), earlier.ReadPaths(queries, got), (&reference{model: m}).ReadPaths(queries, want)))
			for i := range got {
				if !slices.Equal(got[i].Siblings, want[i].Siblings) || got[i].HasLeaf != want[i].HasLeaf || got[i].Leaf != want[i].Leaf {
					t.Fatalf("with a window of %v, the path at entry %d of %d is wrong", window, queries[i].Entry, size)
				}
			}
		}
	}
}

func TestDamagedFilesGiveNoWrongAnswer(t *testing.T) {
	m := newModel(t, 1, 0).grow(270, 6)
	s := must(m.load(m.config()))
	for i, file := range []string{"live tiles", "archive", "table", "built tiles"} {
		p, disk, err := m.buildPast(s, wholeReach, 4, 6, honest)
		must(0, err)
		for i == 0 && must(disk.files[i].Size()) < 24<<10 {
			m.advance(s, 1, 30)
		}
		b := make([]byte, 1)
		for at := int64(0); at < must(disk.files[i].Size()); at += 1 + m.Int64N(400) {
			must(disk.files[i].ReadAt(b, at))
			b[0] ^= 1 << m.IntN(8)
			must(disk.files[i].WriteAt(b, at))
		}
		if lacked := m.comparePast(s, p, 60); lacked == 0 || p.Err() == nil {
			t.Errorf("damage to the %s went unnoticed", file)
		}
		p.Close()
	}
}

func TestAPastThatDoesNotFitTheHeadIsRefused(t *testing.T) {
	m := newModel(t, 1, 0).grow(260, 2)
	s := must(m.load(m.config()))
	if _, _, err := m.buildPast(s, wholeReach, 4, 5, func(e *kt.LogEntry) { e.Timestamp &^= 8 }); err == nil {
		t.Error("wrong entries were taken")
	}
	m.tamper = func(method string, answer []byte) { // no entry that a search reads shows this
		var copies shardCopies
		if method == shardsCall.Name && wire.Parse(answer, &copies) == nil {
			for leaves := copies[5].leaves; len(leaves) > 0; leaves = leaves[leafSize:] {
				if added := le.Uint32(leaves[64:]); added < 200 {
					le.PutUint32(leaves[64:], added/2)
				}
			}
		}
	}
	s = must(m.load(m.config()))
	if _, _, err := m.buildPast(s, wholeReach, 4, 0, honest); err == nil {
		t.Error("wrong stamps were taken")
	}
}

func TestAnEarlierValueMustFitItsLeaf(t *testing.T) {
	m := newModel(t, 1, 0).grow(60, 20)
	s, r := must(m.load(m.config())), &reference{model: m, label: name(0)}
	must(0, m.replica.Label(hashOf(1), m.frontier.Size, &r.Record)) // another label's
	defer r.Release()
	var now Reader
	must(0, errors.Join(now.Open(s, hashOf(0), m.frontier.Size), now.Complete(r.label, r.Step)))
	var history History
	history.Open(&now, r.label, replicaRecord{r})
	if history.Value(0); !history.Lacking() {
		t.Error("a wrong value was taken")
	}
}
