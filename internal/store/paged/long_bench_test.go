package paged

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

// BenchmarkLongHistory makes the first answer to an owner who has missed all of a label's versions, one in each entry,
// and a search for the middle one. Neither should grow much with their number.
func BenchmarkLongHistory(b *testing.B) {
	for _, versions := range []int{benchsize.Of(355, 10), benchsize.Of(3550, 20), benchsize.Of(14200, 40)} {
		m := newModel(b, 1, 0).grow(9, 30)
		s := must(m.load(m.config()))
		m.counts = append(m.counts, 0)
		number := len(m.counts) - 1
		for v := range kt.Version(versions) { // the model would put a third of the keys in one page
			m.steps[fmt.Sprintf("%v %d", name(number), v)] = kt.Step{Version: v, Key: kt.SearchKey(m.bytes(32)), Proof: m.bytes(80)}
		}
		for range versions {
			e, head := m.commit(m.write(number, epoch.Value, 1))
			must(0, m.follow(s, e, head))
		}
		p, size := new(kt.Prover), m.frontier.Size
		for kind, ask := range []question{
			func(s *kt.Source, l kt.LabelReader) ([]byte, error) {
				body, _, err := p.Search(nil, s, kt.SearchRequest{Label: name(number), Version: kt.Some(kt.Version(versions / 2))}, l)
				return body, err
			},
			func(s *kt.Source, l kt.LabelReader) ([]byte, error) {
				return p.Recap(nil, s, kt.UpdateRequest{Label: name(number)}, l)
			},
			func(s *kt.Source, l kt.LabelReader) ([]byte, error) {
				s.Closing = true
				return p.OwnerClose(nil, s, kt.OwnerCloseRequest{Last: size, Label: name(number), Start: kt.Some[kt.Position](7)}, l)
			},
		} {
			b.Run(fmt.Sprint(versions, "/", []string{"search", "recap", "close"}[kind]), func(b *testing.B) {
				for b.Loop() {
					label, done := m.openLabel(s, number, size)
					body := must(ask(&kt.Source{Head: kt.TreeHead{Size: size}, Window: window, Log: s.Log(), Prefix: onePartition{s}}, label))
					b.ReportMetric(float64(len(body)), "B/answer")
					b.ReportMetric(float64(len(label.found)), "versions/op")
					done()
				}
			})
		}
	}
}

// onePartition is a kt.PrefixReader for a store whose tree has no top.
type onePartition struct{ *Store }

func (o onePartition) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	var entries []kt.Position
	for i, q := range queries {
		paths[i], entries = kt.Path{Siblings: paths[i].Siblings[:0]}, append(entries, q.Entry)
		if i+1 == len(queries) || queries[i+1].Key != q.Key {
			must(0, o.Paths(&q.Key, entries, paths[i+1-len(entries):i+1]))
			entries = entries[:0]
		}
	}
	return nil
}
