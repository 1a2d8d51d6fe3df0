package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// LostHeads returns the heads that this device was given, and that a recovery has left out of the directory's
// history. Each is signed by its log, and so is evidence of the loss. Only Log.ID tells which log that was.
func (c *Client) LostHeads() (heads []Head) {
	for _, left := range read(c.d, leftHeads) {
		if left.Fate == state.Lost {
			heads = append(heads, Head{Log: Log{ID: left.End.Log}, SignedRoot: left.Head})
		}
	}
	return heads
}

func leftHeads(s *state.State) []state.LeftHead { return slices.Clone(s.Recovery.Heads) }

// follow acts on a notice unless the device has before.
func follow(ctx context.Context, d *device, notice *chain.Notice) error {
	if notice.Number <= read(d, followedNotice) {
		return nil
	}
	if err := d.calls.endAll(ctx, d.options.Runtime); err != nil {
		return err
	}
	d.calls.judged, d.calls.trial = false, nil
	return d.decide(func(s *state.State) error { return monitor.Adopt(s, notice) })
}

// judgeHeads is Monitor's. It asks the archive about every head that notices have left, even those in doubt.
func judgeHeads(ctx context.Context, d *device) error {
	return keepVerdicts(ctx, d, proveHeads(ctx, d.options.Archive, read(d, leftHeads)))
}

// trial is the proof of the heads that have had no verdict. It runs to its end on a task of its own, and changes nothing.
type trial struct {
	heads    []state.LeftHead
	done     chan struct{}
	verdicts map[kt.Hash]error
}

// awaitTrial is judgeHeads for any other call. It takes silence for doubt, which is the safe verdict, and so waits for
// it only once. A call that meets its deadline stores doubt too, or a program that makes one call would never get through.
func awaitTrial(ctx context.Context, d *device) error {
	t := d.calls.trial
	if t == nil {
		untold := slices.DeleteFunc(read(d, leftHeads), func(left state.LeftHead) bool { return left.Fate != state.Untold })
		t = &trial{heads: untold, done: make(chan struct{})}
		d.calls.trial = t
		d.options.Runtime.Go(func() {
			defer close(t.done)
			t.verdicts = proveHeads(context.WithoutCancel(ctx), impatient(d.options.Archive), t.heads)
		})
	}
	if clock.Pause(ctx, d.options.Runtime, t.done, clock.Forever) != nil {
		return keepVerdicts(ctx, d, proveHeads(ctx, nil, t.heads))
	}
	return keepVerdicts(ctx, d, t.verdicts)
}

func proveHeads(ctx context.Context, files archive.Fetch, heads []state.LeftHead) map[kt.Hash]error {
	verdicts := map[kt.Hash]error{}
	for _, left := range heads {
		verdicts[left.Head.Root] = leadsToEnd(ctx, files, left)
	}
	return verdicts
}

func keepVerdicts(ctx context.Context, d *device, verdicts map[kt.Hash]error) error {
	if errors.Is(ctx.Err(), context.Canceled) { // which says nothing of the archive
		return ctx.Err()
	}
	d.edit(func(s *state.State) { monitor.JudgeHeads(s, verdicts) })
	return worse(ctx.Err(), d.flush(context.WithoutCancel(ctx)))
}

// impatient waits pollLimit for each file, and asks for no more once one has been late.
func impatient(files archive.Fetch) archive.Fetch {
	if files == nil {
		return nil
	}
	var late error
	return func(ctx context.Context, name string) ([]byte, error) {
		if late != nil {
			return nil, late
		}
		ctx, cancel := context.WithTimeout(ctx, pollLimit)
		defer cancel()
		file, err := files(ctx, name)
		late = ctx.Err()
		return file, err
	}
}

// leadsToEnd returns archive.ErrFork for a head that is past the end or on another branch.
func leadsToEnd(ctx context.Context, files archive.Fetch, left state.LeftHead) error {
	switch end := left.End; {
	case left.Head.Size == end.Size && left.Head.Root == end.Root:
		return nil
	case left.Head.Size >= end.Size, left.Fate == state.Lost:
		return archive.ErrFork
	case files == nil:
		return errors.New("the app names no archive")
	default:
		return archive.Ended(files, end.Log, end.Size, end.Root).Prove(ctx, left.Head.Size, left.Head.Root)
	}
}

// judgeLosses sets Reverted or Distrusted in each query that shows its label to have gone back.
func judgeLosses(ctx context.Context, d *device, queries []*monitor.Query) {
	if read(d, func(s *state.State) bool { return d.doubts.Notice(s) == nil && len(s.Distrusted) == 0 }) {
		return
	}
	err := ignoreRetired(d.work(ctx, 0, fetch.Batch, monitor.CompareCopies(queries)))
	unlisted := fetchDoubts(ctx, d, queries)
	d.edit(func(s *state.State) {
		monitor.JudgeLosses(s, queries, err)
		d.doubts.Judge(s, queries, unlisted, errors.As(unlisted, new(*MisbehaviorError)))
		monitor.JudgeDistrust(s, queries)
	})
	if err := d.flush(ctx); err != nil {
		for _, q := range queries {
			q.Fail(worse(d.raise(q.Err), err))
		}
	}
}

func fetchDoubts(ctx context.Context, d *device, queries []*monitor.Query) (err error) {
	for log := range d.logs() {
		if slices.ContainsFunc(queries, func(q *monitor.Query) bool { return q.Err == nil && q.Sighting.Log.Index == log }) {
			err = worse(err, ignoreRetired(d.work(ctx, log, fetch.Batch, d.doubts.Read(queries))))
		}
	}
	return err
}

// readDoubt reports whether the directory lists a value as replaced.
func readDoubt(ctx context.Context, d *device, found monitor.Sighting) (bool, error) {
	if read(d, d.doubts.Notice) == nil {
		return false, nil
	}
	queries := []*monitor.Query{{Sighting: found}}
	err := fetchDoubts(ctx, d, queries)
	d.edit(func(s *state.State) { d.doubts.Judge(s, queries, err, false) })
	return queries[0].Reverted, queries[0].Err
}

// trustSent exempts from the flag a value that the device is about to send in place of the latest. It first compares
// that one, since a device's first update of a label may be its only sight of the loss.
func trustSent(ctx context.Context, d *device, latest monitor.Sighting, value []byte) error {
	if read(d, func(s *state.State) bool { return s.Recovery.Marks[string(latest.Label)].Uncompared() }) {
		if _, err := ownersAnswer(ctx, d, latest); err != nil {
			return err
		}
	}
	d.edit(func(s *state.State) { s.TrustSent(latest.Label, value) })
	return nil
}

// Monitor's part after a notice follows: the user hears of a contact's loss without asking for the label.

// uncomparedContacts returns, in no order, those that have yet to be compared with their copies.
// A label whose ownership has begun during the call counts, since the call may be past monitoring it as its own.
func (m *monitoring) uncomparedContacts(s *state.State) (labels []string) {
	for label, mark := range s.Recovery.Marks {
		if mark.Uncompared() && (s.Accounts[label] == nil || !slices.Contains(m.ownedAtStart, label)) {
			labels = append(labels, label)
		}
	}
	return labels
}

// checkRecovery compares the notice with its record, and the contacts with their copies. It needs nothing that monitoring shows.
func (m *monitoring) checkRecovery(ctx context.Context) error {
	d := m.d
	var notice, copies error
	meterOf(ctx).each(ctx, d, func() {
		if read(d, func(s *state.State) bool { return s.Recovery.First && !s.Recovery.Compared }) {
			notice = compareNotice(ctx, d)
		} else {
			notice = inheritNotice(ctx, d)
		}
	}, func() { copies = m.compareContacts(ctx) })
	return worse(notice, copies)
}

// comparePage bounds how many labels are judged under one hold of the lock that lookups need.
const comparePage = 10_000

// compareContacts looks up those that are uncompared. One that the token no longer covers stays so, until a lookup is allowed to show it.
func (m *monitoring) compareContacts(ctx context.Context) (err error) {
	d := m.d
	labels := read(d, m.uncomparedContacts)
	slices.Sort(labels)
	ctx = fetch.During(ctx, fetch.Batch)
	for page := range slices.Chunk(labels, comparePage) {
		var queries []*monitor.Query
		d.edit(func(s *state.State) {
			for _, label := range page {
				if s.Recovery.Marks[label].Uncompared() {
					queries = append(queries, &monitor.Query{Label: []byte(label)})
				}
			}
		})
		lookups := newResolver(d, fetch.Batch, queries)
		meterOf(ctx).each(ctx, d, func() { lookups.followChain(ctx) }, func() {
			if meterOf(ctx).hurries() {
				_ = d.work(ctx, 0, fetch.Batch, monitor.CompareCopiesEarly(queries)) // what it leaves is asked again
			}
		})
		results, _ := resultsOf(ctx, d, queries) // each has its own error
		for _, result := range results {
			if !api.Is(result.Err, api.Forbidden) {
				err = worse(err, result.Err)
			}
		}
		if err != nil && ctx.Err() != nil {
			break
		}
	}
	return err
}

func compareNotice(ctx context.Context, d *device) error {
	l, _ := d.snapshot(0)
	record, err := readRecord(ctx, d, chain.TopicRecovery, l.ID)
	if err != nil {
		return err
	}
	if record.Absent {
		return Log(l.Name).refused(time.Second, api.Errorf(api.Behind, "it has yet to record the notice that sent phones to it"))
	}
	d.edit(func(s *state.State) { monitor.JudgeNotice(s, record) })
	return nil
}

// inheritNotice tells of the losses in an archived notice from before the app's first log. Another directory may have the
// same recovery keys, so it first makes sure that this one records the end of the log which that notice began.
func inheritNotice(ctx context.Context, d *device) error {
	notice := d.doubts.Newest.Load()
	if notice == nil || !read(d, func(s *state.State) bool { return s.Recovery.Notice == nil && monitor.Uninherited(s, notice) }) {
		return nil
	}
	record, err := readRecord(ctx, d, chain.TopicFinal, sha256.Sum256(notice.Successor.Configuration))
	if err == nil && !record.Absent {
		d.edit(func(s *state.State) { monitor.Inherit(s, notice) })
	}
	return err
}
