package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// stalled is a log whose epoch 30 is empty, and the other epoch 30 that restored sequencers would end.
func stalled() (m *model, voted, other *epoch.Epoch) {
	m = newModel(64, 2).growWithoutErasing(30, 8)
	m.commit()
	m.commit()
	other = new(*m.epochs[30])
	other.Timestamp++
	return m, m.epochs[30], other
}

// awaiting returns the files of a store of size 30 that also has an epoch.
func (m *model) awaiting(t *testing.T, config Config, e *epoch.Epoch) sim.Snapshot {
	disk := diskOf(m.filesAt(t, config, 30))
	s := open(t, disk, config)
	must(t, errors.Join(s.Apply(new(e.Within(config.Range))), s.Sync(), s.Close()))
	return disk.Snapshot()
}

func sequencerWith(w *sim.World, e *epoch.Epoch) []*layout.Node {
	node := &layout.Node{Identity: layout.Identity{Name: "sequencer", Role: layout.Sequencer}}
	w.Add(node.Identity).Start(func(ctx context.Context, env *role.Env) error {
		protocol.Pull.Handle(env.Mux, func(_ context.Context, q *protocol.PullRequest) (*epoch.Feed, error) {
			return &epoch.Feed{Epochs: []epoch.Epoch{e.Within(q.Range)}}, nil
		})
		return env.Host.Wait(ctx, nil, host.Forever)
	})
	w.Sleep(time.Second)
	return []*layout.Node{node}
}

// keepsItsVote repairs a folder that has voted on epoch 30, beside a replica and sequencers that may have another.
func keepsItsVote(t *testing.T, own, theirs sim.Snapshot, held, given Config, sequenced, voted *epoch.Epoch, mends bool) {
	t.Helper()
	w, disk := sim.New(t, 1), diskOf(own)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", theirs, held, false)})
	from.Sequencers = sequencerWith(w, sequenced)
	if err := settle(t, w, disk, given, from); mends {
		must(t, err)
	} else {
		wantWait(t, err, "epoch 30")
	}
	s, err := OpenSalvage(w.Operator.Host, disk, given)
	if must(t, err); s.Chain() != voted.Chain() {
		t.Error("it no longer has the epoch that it voted on")
	}
}

func TestARepairTakesNoOtherEpochThanItVotedOn(t *testing.T) {
	m, voted, other := stalled()
	whole := m.config(0)
	t.Run("from a replica", func(t *testing.T) {
		own := m.awaiting(t, whole, voted)
		delete(own, LogFile)
		keepsItsVote(t, own, m.awaiting(t, whole, voted), whole, whole, voted, voted, true)
		keepsItsVote(t, own, m.awaiting(t, whole, other), whole, whole, other, voted, false)
	})
	t.Run("from the sequencers", func(t *testing.T) {
		lower, upper := halves(whole)
		disk, none := diskOf(m.awaiting(t, lower, voted)), lower
		none.Range.End = 0 // it has handed all its partitions over
		must(t, errors.Join(writeManifest(disk, none), tree.Remove(disk, 0), tree.Remove(disk, 1)))
		keepsItsVote(t, disk.Snapshot(), m.filesAt(t, upper, 30), upper, upper, voted, voted, true)
		keepsItsVote(t, disk.Snapshot(), m.filesAt(t, upper, 30), upper, upper, other, voted, false)
	})
}

// The only holder of the partitions to be gained has started its journal afresh, at the next head.
func TestARepairTakesAnEpochThatNoJournalHasFromTheSequencers(t *testing.T) {
	m, voted, other := stalled()
	lower, upper := halves(m.config(0))
	disk := diskOf(m.filesAt(t, upper, 30))
	s := open(t, disk, upper)
	must(t, errors.Join(saveWith(s, tree.SweepAll), m.feed(s, 31), s.rotate(), tend(s), m.next(s), s.Sync()))
	if start, _ := s.journal.Span(); start != 31 {
		t.Fatalf("the journal starts at %d", start)
	}
	keepsItsVote(t, m.awaiting(t, lower, voted), disk.Snapshot(), upper, m.config(0), voted, voted, true)
	// Here the sequencers agree with this replica, but the log went on from another epoch.
	keepsItsVote(t, m.awaiting(t, lower, other), disk.Snapshot(), upper, m.config(0), other, other, false)
}

// The sequencers have trimmed the epoch too. In the second case the holder's journal starts later still.
func TestARepairChoosesALaterHeadIfNobodyHasTheEpochThatItVotedOn(t *testing.T) {
	for _, later := range []kt.Size{31, 32} {
		m, voted, _ := stalled()
		m.commit()
		lower, upper := halves(m.config(0))
		theirs := diskOf(m.filesAt(t, upper, 30))
		s := open(t, theirs, upper)
		must(t, errors.Join(saveWith(s, tree.SweepAll), m.feed(s, later), s.rotate(), tend(s), m.next(s), s.Sync()))
		w, disk := sim.New(t, 1), diskOf(m.awaiting(t, lower, voted))
		must(t, settle(t, w, disk, m.config(0), sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", theirs.Snapshot(), upper, false)})))
		m.recovers(t, disk, m.config(0), epoch.Cursor{Epochs: later, Heads: later})
	}
}
