package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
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

// follow acts on a notice unless the device has before. If thorough, it asks again about heads in doubt.
func follow(ctx context.Context, d *device, notice *chain.Notice, thorough bool) error {
	if notice.Number > read(d, followedNotice) {
		if err := d.calls.endAll(ctx, d.options.Runtime); err != nil {
			return err
		}
		if err := d.decide(func(s *state.State) error { return monitor.Adopt(s, notice) }); err != nil {
			return err
		}
	} else if d.calls.judged && !thorough {
		return nil
	}
	var verdicts []error
	for _, left := range read(d, leftHeads) {
		verdicts = append(verdicts, leadsToEnd(ctx, d.options.Archive, left))
	}
	if d.calls.judged = ctx.Err() == nil; d.calls.judged {
		d.edit(func(s *state.State) { monitor.JudgeHeads(s, verdicts) })
	}
	return worse(ctx.Err(), d.flush(ctx))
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

// judgeLosses sets Reverted in each query that shows its label to have gone back.
func judgeLosses(ctx context.Context, d *device, queries []*monitor.Query) {
	if !read(d, func(s *state.State) bool { return s.Recovery.Notice != nil }) {
		return
	}
	err := ignoreRetired(d.work(ctx, 0, fetch.Batch, monitor.CompareCopies(queries)))
	d.edit(func(s *state.State) { monitor.JudgeLosses(s, queries, err) })
	if err := d.flush(ctx); err != nil {
		for _, q := range queries {
			q.Fail(worse(d.raise(q.Err), err))
		}
	}
}

// checkRecovery is Monitor's part after a notice: the user hears of a loss without asking for the label.
func checkRecovery(ctx context.Context, d *device) (err error) {
	var queries []*monitor.Query
	uncompared := read(d, func(s *state.State) bool {
		for _, label := range slices.Sorted(maps.Keys(s.Recovery.Former)) {
			queries = append(queries, &monitor.Query{Label: []byte(label)})
		}
		return s.Recovery.First && !s.Recovery.Compared
	})
	if uncompared {
		err = compareNotice(ctx, d)
	}
	_, failure := resolve(fetch.During(ctx, fetch.Batch), d, fetch.Batch, queries)
	return worse(err, failure)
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
