package monitor

import (
	"cmp"
	"crypto/sha256"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Doubts has what logs have shown of a recovery's list of copies that are known to be out of date. A move takes the list along.
// The records never change, and every head that a device accepts for a copy holds them all, so devices may share it.
type Doubts struct {
	records sync.Map
	// Newest is the latest notice that the app knows of. It still names the list if it is from before the app's first log.
	Newest atomic.Pointer[chain.Notice]
	// Shipped is the app's own notice, or nil. Its list counts beside that of Newest, which may be another directory's.
	Shipped *chain.Notice
}

// Notice returns the one whose list a device goes by, or nil.
func (d *Doubts) Notice(s *state.State) *chain.Notice {
	return cmp.Or(s.Recovery.Notice, d.Newest.Load())
}

func doubtsKey(log kt.Hash, label []byte) string { return string(log[:]) + string(label) }

// check reports whether a query's answer is such a copy, or else returns the label of a record that would tell.
func (d *Doubts) check(s *state.State, q *Query) (doubted bool, needs []byte) {
	found, notice := q.Sighting, d.Notice(s)
	if q.Err != nil || found.Absent || found.Version > 0 || found.Opened.Kind != chain.KindUser || notice == nil {
		return false, nil
	}
	if doubted, needs = d.listed(notice, found.Log.ID, found.Commitment); doubted || needs != nil || s.Recovery.Notice != nil || d.Shipped == nil {
		return doubted, needs
	}
	return d.listed(d.Shipped, found.Log.ID, found.Commitment)
}

func (d *Doubts) listed(notice *chain.Notice, log, commitment kt.Hash) (doubted bool, needs []byte) {
	return chain.Doubted(sha256.Sum256(notice.Successor.Configuration), commitment, func(label []byte) ([]byte, bool) {
		kept, known := d.records.Load(doubtsKey(log, label))
		record, _ := kept.([]byte)
		return record, known
	})
}

// Read fetches the records that some queries need of the log that answered them.
func (d *Doubts) Read(queries []*Query) Task {
	return func(r *Round) error {
		asked := map[string]bool{}
		for _, q := range queries {
			if _, label := d.check(r.State, q); label != nil && q.Sighting.Log.ID == r.Log.ID && !asked[string(label)] && len(r.questions) < searchPage {
				asked[string(label)] = true
				r.ask(&doubtsSearch{greatest(label), d})
			}
		}
		return nil
	}
}

// Along adds a record of the list to each round of a task that asks about an owned copy, which saves a round trip afterwards.
func (d *Doubts) Along(task Task) Task {
	return func(r *Round) error {
		err := task(r)
		a, notice := r.State.Accounts[string(r.Owner)], d.Notice(r.State)
		if err != nil || r.Owner == nil || a == nil || notice == nil || r.Basis.Final != nil || !a.LivesIn(r.Log.Index) || a.Home().Versions() != 1 {
			return err
		}
		if _, label := d.listed(notice, r.Log.ID, a.Home().Owner.Commitment()); label != nil {
			r.ask(&doubtsSearch{greatest(label), d})
		}
		return nil
	}
}

// Judge sets Reverted in each query that shows such a copy. If Read has failed, so do the queries that needed it.
// The list can only add the flag, so one that has it already fails only for an alarm.
func (d *Doubts) Judge(s *state.State, queries []*Query, failure error, alarm bool) {
	for _, q := range queries {
		doubted, needs := d.check(s, q)
		if q.listed, q.Reverted = doubted, q.Reverted || doubted; needs != nil && failure != nil && (alarm || !q.Reverted) {
			q.Fail(failure)
		}
	}
}

// doubtsSearch reads one record. It starts no monitoring, since a log that would lie about it could as well list nothing.
type doubtsSearch struct {
	search
	into *Doubts
}

func (q *doubtsSearch) judge(*Round) error { return nil }

func (q *doubtsSearch) apply(_ *state.State, l *state.Log) {
	q.into.records.Store(doubtsKey(l.ID, q.label), q.found.Opened.Bytes)
}
