package past

import (
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/deploy"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/write"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// compareWithLive takes a plan through a live store, one epoch and one head at a time, and requires
// every node of a finished build to agree with it. It returns the head that they hold.
func compareWithLive(t *testing.T, folder *deploy.Folder, plan Plan) *epoch.Head {
	t.Helper()
	keys := must(readKeys(folder, 0))(t)
	built := map[string]*store.Store{}
	for _, n := range keys.log.Replicas() {
		must(store.Check(host.OS{}, disk(folder, n), 1))(t)
		built[n.Name] = openStore(t, disk(folder, n), keys.log.PartitionBits, n.Partitions)
	}
	live := newLiveLog(t, keys, plan, built)
	for entry := range kt.Position(plan.Timeline.Size()) {
		live.commit(entry)
	}
	want := live.store.Head()
	for name, s := range built {
		if got := s.Head(); got.Root != want.Root || got.Timestamp != want.Timestamp || !slices.Equal(got.States, want.States) {
			t.Errorf("%s holds\n%+v\nbut live epochs give\n%+v", name, got, want)
		}
		if err := keys.config.VerifyHead(s.Head().Signed()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, n := range keys.log.Sequencers {
		if summary := must(sequencer.Check(disk(folder, n)))(t); summary.Size != want.Size() {
			t.Errorf("%s has %v", n.Name, summary)
		}
	}
	return want
}

func openStore(t *testing.T, disk host.Disk, bits epoch.Bits, held epoch.Range) *store.Store {
	s := must(store.Open(host.OS{}, disk, store.Config{Bits: bits, Range: held}))(t)
	t.Cleanup(func() { s.Close() })
	return s
}

// liveLog plays both the sequencers and a replica that holds everything.
type liveLog struct {
	t *testing.T
	*keys
	plan      Plan
	histories []History
	built     map[string]*store.Store // the source of the openings, which are random
	store     *store.Store
	frontier  kt.LogFrontier
}

func newLiveLog(t *testing.T, keys *keys, plan Plan, built map[string]*store.Store) *liveLog {
	l := &liveLog{t: t, keys: keys, plan: plan, built: built}
	l.store = openStore(t, host.Dir(t.TempDir()), keys.log.PartitionBits, keys.log.PartitionBits.All())
	for i := range plan.Labels {
		l.histories = append(l.histories, plan.History(i))
	}
	return l
}

func (l *liveLog) commit(entry kt.Position) {
	bits := l.log.PartitionBits
	e := &epoch.Epoch{Range: bits.All(), Slices: make([]epoch.Slice, bits.All().Len())}
	e.Header = epoch.Header{Position: entry, Timestamp: l.plan.Timeline.Timestamp(entry), Previous: l.store.Chain()}
	for i := range l.histories {
		if w, due := l.write(&l.histories[i], &e.Header); due {
			slice := &e.Slices[bits.OfLabel(w.Hash)]
			slice.Writes = append(slice.Writes, w)
			for _, leaf := range w.Leaves {
				slice := &e.Slices[bits.OfKey(&leaf.Key)]
				slice.Leaves = append(slice.Leaves, leaf)
			}
		}
	}
	must(0, l.store.Apply(e))(l.t)
	head := &epoch.Head{Header: e.Header, States: l.store.States()}
	l.frontier.Append(kt.LogEntry{Timestamp: e.Timestamp, PrefixRoot: head.Top().Root()})
	head.Root = l.frontier.Root()
	must(0, l.store.Confirm(head))(l.t)
}

// write takes from a history the versions that are due by an epoch.
func (l *liveLog) write(h *History, e *epoch.Header) (w epoch.Write, due bool) {
	if len(h.Versions) == 0 || h.Versions[0].Time > e.Timestamp {
		return w, false
	}
	preparer := write.Preparer{VRF: kt.NewVRFKey(l.config.Suite, l.VRF), Placement: l.PlacementKey()}
	hash := preparer.Placement.Hash(h.Label)
	var before, final store.Record
	holder := l.log.Cells[0].Holder(l.log.PartitionBits.OfLabel(hash))
	must(0, l.built[holder.Name].Label(hash, l.plan.Timeline.Size(), &final))(l.t)
	defer final.Release()
	must(0, l.store.Label(hash, kt.Size(e.Position), &before))(l.t)
	defer before.Release()
	draft := write.Draft{Label: h.Label, First: kt.Version(before.Count())}
	for v := draft.First; len(h.Versions) > 0 && h.Versions[0].Time <= e.Timestamp; v, h.Versions = v+1, h.Versions[1:] {
		opening, _, _ := final.Value(v)
		value := chain.Value{Kind: chain.KindUser, Bytes: h.Versions[0].Value}
		draft.Values = append(draft.Values, epoch.OpenedValue{Opening: opening, Value: value.Encode()})
	}
	return preparer.Prepare(draft, before.StoredStep), true
}
