package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const half = epoch.EndRank / 2

// log is a state with one partition, so a label's rank is the start of its hash.
type log struct {
	*State
	t    testing.TB
	live uint64 // what the census says
}

func newLog(t testing.TB) *log {
	return &log{State: Restore(Genesis(kt.Hash{1}, 0, nil, kt.LogFrontier{})), t: t}
}

func write(kind epoch.Kind, rank epoch.Rank, checked kt.Size) epoch.Write {
	w := epoch.Write{Kind: kind, Checked: checked, Leaves: make([]kt.Leaf, 1), Values: make([]epoch.OpenedValue, 1)}
	binary.BigEndian.PutUint32(w.Hash[:], uint32(rank))
	return w
}

func (l *log) do(command Command) Outcome {
	l.t.Helper()
	outcome := l.Apply(command)
	if outcome.Refusal != nil {
		l.t.Fatal(outcome.Refusal)
	}
	return outcome
}

func (l *log) expect(w epoch.Write, want protocol.Verdict) {
	l.t.Helper()
	if got := l.do(&Submit{protocol.Writes{w}}).Verdicts.Each[0]; got != want {
		l.t.Errorf("got verdict %d, want %d", got, want)
	}
}

func (l *log) end(marks epoch.Rank) *epoch.Epoch {
	return l.do(&End{Position: l.Open(), Announced: marks, Fenced: marks}).Epoch
}

func (l *log) head() {
	l.do(&Roots{l.Pending.Chain(), []epoch.State{{Census: epoch.Census{Live: l.live}}}})
}

func (l *log) turn(epochs int, marks epoch.Rank) {
	for range epochs {
		l.end(marks)
		l.head()
	}
}

func (l *log) declare() { l.do(&Steer{Successor: kt.Hash{2}, Until: epoch.EndRank}) }

func TestAWriteNeedsACheckThatNoOtherHasOvertaken(t *testing.T) {
	l := newLog(t)
	l.expect(write(epoch.Value, 1, 0), protocol.Admitted)
	l.expect(write(epoch.Value, 1, 0), protocol.Conflict)
	l.end(0)
	l.expect(write(epoch.Value, 1, 0), protocol.Conflict)
	l.expect(write(epoch.Value, 1, 1), protocol.Stale) // no such head has been signed
	l.head()
	l.expect(write(epoch.Value, 1, 1), protocol.Admitted)

	// Epoch 0 leaves the window while the label's write in epoch 1 is still in it.
	l.turn(window-1, 0)
	l.expect(write(epoch.Value, 2, 0), protocol.Admitted)
	l.turn(1, 0)
	l.expect(write(epoch.Value, 3, 0), protocol.Stale)
	l.expect(write(epoch.Value, 1, 1), protocol.Conflict)
	l.turn(1, 0)
	l.expect(write(epoch.Value, 1, 1), protocol.Stale)
	if l.turn(window, 0); slices.ContainsFunc(l.recent, func(labels labelSet) bool { return len(labels) > 0 }) {
		t.Errorf("labels are remembered for ever: %v", l.recent)
	}
}

func TestTheFenceDividesValuesFromTombstones(t *testing.T) {
	l := newLog(t)
	l.declare()
	l.turn(2, half)
	purge := write(epoch.Erase, 2, 2)
	purge.Leaves, purge.Values = nil, nil

	l.expect(write(epoch.Value, half-1, 2), protocol.Fenced)
	l.expect(write(epoch.Erase, half-1, 2), protocol.Fenced)
	l.expect(write(epoch.Tombstone, half-1, 2), protocol.Admitted)
	l.expect(write(epoch.Reserved, 1, 2), protocol.Admitted)
	l.expect(purge, protocol.Admitted)
	l.expect(write(epoch.Tombstone, half, 2), protocol.Premature)
	l.expect(write(epoch.Value, half, 2), protocol.Admitted)
	l.expect(write(epoch.Erase, half+1, 2), protocol.Admitted)
}

func TestMarksOnlyRiseAndKeepToThePlan(t *testing.T) {
	l := newLog(t)
	expect := func(asked, announced, fenced epoch.Rank) {
		t.Helper()
		if l.turn(1, asked); l.Head.Marks.Announced != announced || l.Head.Marks.Fenced != fenced {
			t.Errorf("asked for %d, the marks are %+v", asked, l.Head.Marks)
		}
	}
	expect(10, 0, 0) // no move is declared
	l.do(&Steer{Successor: kt.Hash{2}, Until: 30})
	expect(10, 10, 0)
	expect(20, 20, 10)
	expect(5, 20, 10)
	l.do(&Steer{Successor: kt.Hash{2}, Until: 30, Paused: true})
	expect(40, 20, 10)
	l.do(&Steer{Successor: kt.Hash{2}, Until: 30})
	expect(40, 30, 20)
	expect(40, 30, 30)
}

func TestTheSealWaitsForACensusTakenBehindTheWholeFence(t *testing.T) {
	l := newLog(t)
	seal := func() epoch.Write { return write(epoch.Seal, 7, l.Frontier.Size) }
	l.declare()
	l.turn(1, epoch.EndRank)
	l.expect(write(epoch.Value, 1, 1), protocol.Admitted) // a last sign-up
	l.end(epoch.EndRank)
	l.expect(seal(), protocol.Premature) // all is fenced, and the latest census has no live label
	l.live = 1
	l.head()
	l.expect(seal(), protocol.Premature)
	l.live = 0
	l.turn(1, epoch.EndRank)
	l.expect(seal(), protocol.Admitted)
	l.expect(write(epoch.Reserved, 8, 3), protocol.Sealed)

	if l.turn(1, epoch.EndRank); !l.Sealed() || l.Apply(&End{Position: l.Open()}).Refusal == nil {
		t.Error("an epoch followed the seal")
	}
}

func TestOnlyThePendingEpochGetsAHead(t *testing.T) {
	l := newLog(t)
	chain := l.end(0).Chain()
	for _, command := range []Command{&End{Position: 0}, &End{Position: 1}, &Roots{States: make([]epoch.State, 1)}, &Roots{Chain: chain}} {
		if l.Apply(command).Refusal == nil {
			t.Errorf("%+v was applied", command)
		}
	}
	l.do(&Halt{"a reason"})
	if l.Apply(&Roots{chain, make([]epoch.State, 1)}).Head != nil {
		t.Error("a halted log made a head")
	}
}

// busy returns a log in the middle of a move, just after an epoch has ended.
func busy(t testing.TB) *log {
	l := newLog(t)
	l.declare()
	for i := range epoch.Rank(2 * window) {
		l.expect(write(epoch.Value, half+i, l.Frontier.Size), protocol.Admitted)
		l.turn(1, i)
	}
	l.do(&Sweep{Partitions: []epoch.Partition{0}, Rank: 3})
	l.end(0)
	return l
}

func TestASnapshotHoldsTheWholeStateAndNeverChanges(t *testing.T) {
	l := busy(t)
	kept := l.Snapshot
	encoded := wire.Append(nil, &kept)
	var decoded Snapshot
	if err := wire.Parse(encoded, &decoded); err != nil {
		t.Fatal(err)
	}
	twin := &log{State: Restore(&decoded), t: t}
	if !reflect.DeepEqual(l.recent, twin.recent) {
		t.Error("the windows differ")
	}
	for _, each := range []*log{l, twin} {
		each.head()
		each.do(&Sweep{Partitions: []epoch.Partition{0}, Rank: 9})
		each.expect(write(epoch.Value, half+2*window-1, 2*window-1), protocol.Conflict)
		each.turn(3, half)
	}
	if !bytes.Equal(wire.Append(nil, &l.Snapshot), wire.Append(nil, &twin.Snapshot)) {
		t.Error("the restored state went another way")
	}
	if !bytes.Equal(wire.Append(nil, &kept), encoded) {
		t.Error("later commands changed the snapshot")
	}
}

// FuzzState applies any command to any snapshot.
func FuzzState(f *testing.F) {
	l := busy(f)
	for _, command := range []Command{
		&Submit{protocol.Writes{write(epoch.Value, half, 2*window)}}, &End{Position: l.Open()}, &Halt{"why"},
		&Roots{l.Pending.Chain(), make([]epoch.State, 1)}, &Steer{Rate: 1}, &Sweep{Partitions: []epoch.Partition{0}, Rank: 5},
	} {
		f.Add(wire.Append(nil, &l.Snapshot), AppendCommand(nil, command))
	}
	f.Fuzz(func(t *testing.T, encodedSnapshot, encodedCommand []byte) {
		var snapshot Snapshot
		command, err := ParseCommand(encodedCommand)
		if err != nil || wire.Parse(encodedSnapshot, &snapshot) != nil {
			return
		}
		s := Restore(&snapshot)
		if s.Apply(command); wire.Parse(wire.Append(nil, &s.Snapshot), new(Snapshot)) != nil {
			t.Errorf("%+v left a state that cannot be restored", command)
		}
	})
}

func TestPaddingRepeatsOneEntryAndLeavesWaitingWritesTheirVerdicts(t *testing.T) {
	l := newLog(t)
	l.do(&StartReserving{})
	l.declare()
	l.turn(2*window, 0)
	checked := l.Frontier.Size
	l.expect(write(epoch.Value, 1, checked), protocol.Admitted)
	first := l.do(&EndAndPad{End{Position: l.Open(), Timestamp: 7}, protocol.MaxPadding}).Epoch
	for l.head(); l.Padding(); l.head() {
		if refusal := l.Apply(&Submit{protocol.Writes{write(epoch.Value, 2, checked)}}).Refusal; !errors.Is(refusal, ErrPadding) {
			t.Fatalf("a write in the padding gave %v", refusal)
		}
		padded := l.do(&End{Position: l.Open(), Timestamp: 8, Announced: half}).Epoch
		var snapshot Snapshot
		if err := wire.Parse(wire.Append(nil, &l.Snapshot), &snapshot); err != nil || padded.Timestamp != first.Timestamp || padded.Marks != first.Marks {
			t.Fatalf("an epoch of the padding is %+v: %v", padded.Header, err)
		}
		l.State = Restore(&snapshot)
	}
	if l.Frontier.Size != checked+1+protocol.MaxPadding {
		t.Errorf("the padding ended at size %d", l.Frontier.Size)
	}
	l.expect(write(epoch.Value, 1, checked), protocol.Conflict)
	l.expect(write(epoch.Value, 2, checked), protocol.Admitted)
	l.turn(1, 0)
	l.expect(write(epoch.Value, 1, checked), protocol.Stale)
}

// The model remembers only the last epoch to write each label.
func TestAWriteConflictsExactlyIfItsCheckMissedARememberedWrite(t *testing.T) {
	r, l, last := rand.New(rand.NewPCG(5, 5)), newLog(t), map[epoch.Rank]kt.Position{}
	for range 20_000 {
		rank, checked := epoch.Rank(r.IntN(200)), kt.Size(max(int(l.Open())+1-r.IntN(window+4), 0))
		at, written := last[rank]
		want := written && at >= l.windowStart() && (at.Size() > checked || at == l.Open())
		verdict := l.do(&Submit{protocol.Writes{write(epoch.Value, rank, checked)}}).Verdicts.Each[0]
		if (verdict == protocol.Conflict) != want {
			t.Fatalf("in epoch %d, a write that was checked at %d gets verdict %d after one in epoch %d", l.Open(), checked, verdict, at)
		}
		if verdict == protocol.Admitted {
			last[rank] = l.Open()
		}
		if r.IntN(20) > 0 {
			continue
		}
		if l.end(0); r.IntN(4) == 0 {
			l.State = Restore(&l.Snapshot)
		}
		l.head()
	}
}
