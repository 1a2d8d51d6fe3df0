package present

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func (m *model) buildPast(s *Store) error {
	return s.BuildPast(m.Context(), m, "replica", admission.New(host.OS{}, 2, admission.Unlimited))
}

func closeOwner(log kt.LogReader, q kt.OwnerCloseRequest, prefix kt.PrefixReader, label kt.LabelReader) ([]byte, error) {
	source := &kt.Source{Head: kt.TreeHead{Size: q.Last}, Window: window, Log: log, Prefix: prefix, Closing: true, Replay: []byte("signed")}
	return new(kt.Prover).OwnerClose(nil, source, q, label)
}

// compareClosing requires the past to give the replica's very bytes, and reports whether it held the entries.
func (m *model) compareClosing(s *Store, label int, start kt.Position) (held bool) {
	r, size := &reference{model: m, label: name(label)}, m.frontier.Size
	must(0, m.replica.Label(hashOf(label), size, &r.Record))
	defer r.Release()
	q := kt.OwnerCloseRequest{Last: size, Label: r.label, Start: kt.Some(start), Replayed: m.IntN(3) == 0}
	ahead := kt.Position(m.IntN(2) * m.IntN(int(size))) // an owner may know versions from after its start
	for v := range kt.Version(r.Count()) {
		if r.Position(v) <= start+ahead {
			q.Greatest = kt.Some(v)
		}
	}
	var excerpt protocol.Excerpt
	must(0, wire.Parse(wire.Append(nil, protocol.NewExcerpt(r, start)), &excerpt))
	if excerpt.TooLong {
		return false
	}
	var past PastReader
	past.Open(s.Past())
	defer past.Close()
	got, err := closeOwner(s.Log(), q, &past, &excerpt)
	if errors.Is(err, ErrNotHeld) {
		return false
	}
	if want := must(closeOwner(m.replica.Log(), q, r, r)); err != nil || !bytes.Equal(got, want) {
		m.Fatalf("label %d from entry %d: got %d bytes and %v, not the replica's %d", label, start, len(got), err, len(want))
	}
	return true
}

func TestClosingIsAReplicasByteForByte(t *testing.T) {
	for seed, c := range []struct {
		bits          epoch.Bits
		entries, most int
		spare         int64
	}{{0, 70, 2, 1 << 20}, {0, 300, 90, 1 << 20}, {0, 300, 90, 0}, {1, 257, 40, 1 << 20}, {0, 1000, 8, 1 << 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			m := newModel(t, byte(seed), c.bits).grow(c.entries-20, c.most)
			s := must(m.load(m.config()))
			for range 20 {
				e, head := m.commit(m.writes(c.most)...)
				must(0, m.follow(s, e, head))
			}
			s.config.Budget = s.Bytes() + c.spare
			forgetTail(s)
			must(0, m.buildPast(s))
			held, asked := 0, 0
			for start := range m.frontier.Size.Last() {
				for i := 0; i < 4 && s.Past().Covers(start); i++ {
					if asked++; m.compareClosing(s, m.IntN(len(m.counts)+2), start) {
						held++
					}
				}
			}
			if held < asked/3 || held == asked || asked < 20 {
				t.Errorf("it held %d of %d", held, asked)
			}
		})
	}
}

// forgetTail leaves a store as little of the log tree as one has whose past is longer than LogSpan.
func forgetTail(s *Store) {
	c := *s.confirmed.Load()
	c.log = c.log.trimmed(0)
	s.confirmed.Store(&c)
}

func TestAPastThatDoesNotFitTheFinalHeadIsRefused(t *testing.T) {
	m := newModel(t, 1, 0).grow(100, 5)
	s := must(m.load(m.config()))
	forgetTail(s)
	m.tamper = func(_ string, answer []byte) { answer[len(answer)/2] ^= 1 }
	if err := m.buildPast(s); err == nil || s.Past() != nil {
		t.Errorf("a damaged entry gave %v", err)
	}
	m.tamper = nil
	for i := range s.shards {
		for j := range s.shards[i].sorted {
			s.shards[i].sorted[j].added /= 2
		}
	}
	if err := m.buildPast(s); err == nil || s.Past() != nil {
		t.Errorf("wrong stamps gave %v", err)
	}
}
