package kttest

import (
	"cmp"
	"fmt"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Answer answers a request at the latest head. The operations have the names of api.Op. An update
// that has values and is up to date is first applied, in a new entry.
//
// Where an entry contradicts the label's record, as it may after Remove, the log bluffs: it proves
// from a tree that agrees with the record, and that it never signed.
func (l *Log) Answer(op string, request []byte, closing bool) (response []byte, absent bool, err error) {
	return l.AnswerAs(0, op, request, closing)
}

// AnswerAs is Answer with the labels' records as they were at an earlier size, or the latest if zero.
// It lets a log tell one user about versions that it has disowned to another.
func (l *Log) AnswerAs(size kt.Size, op string, request []byte, closing bool) (response []byte, absent bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := answer{log: l, records: size, closing: closing}
	switch op {
	case "search":
		response, err = serve(request, kt.ParseSearchRequest, a.search)
	case "update":
		response, err = serve(request, kt.ParseUpdateRequest, a.update)
	case "owner-recap":
		response, err = serve(request, kt.ParseUpdateRequest, func(q kt.UpdateRequest) ([]byte, error) {
			return a.Recap(nil, a.source(), q, a.label(q.Label))
		})
	case "owner-init":
		response, err = serve(request, kt.ParseOwnerInitRequest, func(q kt.OwnerInitRequest) ([]byte, error) {
			return a.OwnerInit(nil, a.source(), q, a.label(q.Label))
		})
	case "owner-monitor":
		response, err = serve(request, kt.ParseOwnerMonitorRequest, func(q kt.OwnerMonitorRequest) ([]byte, error) {
			return a.OwnerMonitor(nil, a.source(), q, a.label(q.Label))
		})
	case "owner-close":
		response, err = serve(request, kt.ParseOwnerCloseRequest, func(q kt.OwnerCloseRequest) ([]byte, error) {
			return a.OwnerClose(nil, a.source(), q, a.label(q.Label))
		})
	case "contact-monitor":
		response, err = serve(request, kt.ParseContactMonitorRequest, func(q kt.ContactMonitorRequest) ([]byte, error) {
			return a.ContactMonitor(nil, a.source(), q, a.label(q.Label))
		})
	case "distinguished":
		response, err = serve(request, kt.ParseDistinguishedRequest, unlabelled(&a, a.Distinguished))
	case "head":
		response, err = serve(request, kt.ParseHeadRequest, unlabelled(&a, a.Head))
	case "consistency":
		response, err = serve(request, kt.ParseConsistencyRequest, unlabelled(&a, a.Consistency))
	default:
		err = fmt.Errorf("%w: no operation %q", kt.ErrInvalidRequest, op)
	}
	return response, a.absent, err
}

func serve[Request any](in []byte, parse func([]byte) (Request, error), prove func(Request) ([]byte, error)) ([]byte, error) {
	q, err := parse(in)
	if err != nil {
		return nil, err
	}
	return prove(q)
}

func unlabelled[Request any](a *answer, prove func([]byte, *kt.Source, Request) ([]byte, error)) func(Request) ([]byte, error) {
	return func(q Request) ([]byte, error) { return prove(nil, a.source(), q) }
}

// answer is one response in the making. The log is locked.
type answer struct {
	kt.Prover
	log             *Log
	records         kt.Size
	closing, absent bool
	record          record
}

func (a *answer) search(q kt.SearchRequest) (response []byte, err error) {
	response, a.absent, err = a.Search(nil, a.source(), q, a.label(q.Label))
	return response, err
}

func (a *answer) update(q kt.UpdateRequest) ([]byte, error) {
	l := a.log
	own := len(q.Values) > 0 && q.Last <= kt.Size(len(l.entries)) && q.Next() == uint64(len(l.versions(q.Label, len(l.changes))))
	if own {
		var openings []kt.Opening
		for i := 0; i < len(q.Values) && q.Nonce != (kt.Hash{}); i++ {
			openings = append(openings, q.Opening(l.Config.Hash(), i))
		}
		l.put(q.Label, q.Values, openings)
		l.commit(time.Second)
	}
	return a.Update(nil, a.source(), q, a.label(q.Label), own)
}

func (a *answer) source() *kt.Source {
	l := a.log
	return &kt.Source{Head: l.head().TreeHead, Window: l.Config.Window, Log: l.entries, Prefix: a, Closing: a.closing, Auditor: l.audited, Replay: l.replay, Ends: chain.IsTombstone}
}

func (a *answer) label(label []byte) kt.LabelReader {
	r := record{keys: a.log.keys, label: string(label)}
	if size := cmp.Or(a.records, kt.Size(len(a.log.entries))); size > 0 {
		r.versions = a.log.versions(label, a.log.entries[size.Last()].changes)
	}
	a.record = r
	return r
}

// ReadPaths makes each tree agree with the record before it searches any key there.
func (a *answer) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	trees := make(map[kt.Position]*node)
	for _, q := range queries {
		tree, ok := trees[q.Entry]
		if !ok {
			tree = a.log.entries[q.Entry].tree
		}
		if leaf := a.record.leaf(q); !tree.holds(&q.Key, leaf) {
			tree = tree.with(&q.Key, leaf, 0)
		}
		trees[q.Entry] = tree
	}
	for i := range queries {
		trees[queries[i].Entry].search(&queries[i].Key, &paths[i])
	}
	return nil
}

// Readers returns what a kt.Prover needs to answer about a label at the latest head.
func (l *Log) Readers(label []byte) (*kt.Source, kt.LabelReader) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := answer{log: l}
	source := a.source()
	source.Prefix = l.entries
	return source, a.label(label)
}

type record struct {
	keys     *keys
	label    string
	versions []version
}

func (r record) Count() int                        { return len(r.versions) }
func (r record) Position(v kt.Version) kt.Position { return r.versions[v].position }
func (r record) Commitment(v kt.Version) kt.Hash   { return r.versions[v].leaf.Commitment }
func (r record) Step(v kt.Version) kt.Step         { return r.keys.step(r.label, v) }

func (r record) Value(v kt.Version) (kt.Opening, []byte, bool) {
	return r.versions[v].opening, r.versions[v].value, !r.versions[v].erased
}

// leaf returns what the record says a search finds, or nil.
func (r record) leaf(q kt.PathQuery) *kt.Leaf {
	for i := range r.versions {
		if v := &r.versions[i]; v.leaf.Key == q.Key && v.position <= q.Entry {
			return &v.leaf
		}
	}
	return nil
}
