package wal

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
)

func entry(term, index uint64) Entry {
	return Entry{ID{term, index}, fmt.Appendf(nil, "%s %d.%d", frameMagic, term, index)}
}

func run(term, first, last uint64) (entries []Entry) {
	for i := first; i <= last; i++ {
		entries = append(entries, entry(term, i))
	}
	return entries
}

// life is one of each kind of change, and the log after it.
var life = []struct {
	change func(*Writer) error
	after  Log
}{
	{func(w *Writer) error { return w.Replace(&Log{entry(1, 1), run(1, 2, 3)}) }, Log{entry(1, 1), run(1, 2, 3)}},
	{func(w *Writer) error { return w.Append(run(1, 4, 6)) }, Log{entry(1, 1), run(1, 2, 6)}},
	{func(w *Writer) error { return w.Append(run(2, 4, 4)) }, Log{entry(1, 1), append(run(1, 2, 3), entry(2, 4))}},
	{func(w *Writer) error { return w.Trim(entry(2, 4)) }, Log{entry(2, 4), nil}},
	{func(w *Writer) error { return w.Append(run(2, 5, 8)) }, Log{entry(2, 4), run(2, 5, 8)}},
	{func(w *Writer) error { return w.Trim(entry(2, 6)) }, Log{entry(2, 6), run(2, 7, 8)}},
	{func(w *Writer) error { return w.Replace(&Log{entry(3, 20), run(3, 21, 22)}) }, Log{entry(3, 20), run(3, 21, 22)}},
	{func(w *Writer) error { return w.Trim(entry(2, 8)) }, Log{entry(3, 20), run(3, 21, 22)}},
	{func(w *Writer) error { return w.Append(run(3, 23, 23)) }, Log{entry(3, 20), run(3, 21, 23)}},
	{func(w *Writer) error { return w.Append(run(3, 24, 24)) }, Log{entry(3, 20), run(3, 21, 24)}},
}

// live makes the changes until one fails, and returns how many succeeded.
func live(t *testing.T, disk *sim.Disk, afterFirst func()) int {
	w := NewWriter(disk)
	if err := errors.Join(w.SetTerm(3), life[0].change(w)); err != nil {
		t.Fatal(err)
	}
	afterFirst()
	for done := 1; done < len(life); done++ {
		if life[done].change(w) != nil {
			return done
		}
	}
	return len(life)
}

func TestAFaultAtAnyOperationLeavesTheLogBeforeOrAfterTheChange(t *testing.T) {
	for seed := range uint64(20) {
		for n, done := 0, 0; done < len(life); n++ {
			disk := sim.NewDisk(seed)
			done = live(t, disk, func() { disk.FailFrom(sim.AnyOp, n) })
			disk.Mend()
			disk.PowerCut()
			got, err := Read(disk)
			if err != nil {
				t.Fatalf("seed %d, operation %d: %v", seed, n, err)
			}
			before, after := life[done-1].after, life[min(done, len(life)-1)].after
			if got.Term != 3 || !reflect.DeepEqual(got.Log, before) && !reflect.DeepEqual(got.Log, after) {
				t.Fatalf("seed %d, operation %d of change %d left %+v", seed, n, done, got)
			}
		}
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	disk := sim.NewDisk(1)
	live(t, disk, func() {})
	for name, content := range disk.Snapshot() {
		for bit := range 8 * len(content) {
			disk.FlipBit(name, bit)
			got, err := Read(disk)
			// In the last frame, a flip cannot be told from a torn write.
			torn := err == nil && got.Torn && reflect.DeepEqual(got.Log, life[len(life)-2].after)
			if !torn && !errors.Is(err, durable.ErrDamaged) {
				t.Fatalf("bit %d of %s: %+v, %v", bit, name, got, err)
			}
			disk.FlipBit(name, bit)
		}
	}
}

func TestAFrameInsideAValueIsNoFrame(t *testing.T) {
	forged := generation(1).frame(nil, run(1, 2, 2))
	torn := generation(2).frame(nil, batch{{ID{1, 2}, append(forged, "tail"...)}})
	log := &Log{Snapshot: entry(1, 1)}
	if _, intact := log.replay(2, torn[:len(torn)-1]); !intact || log.Entries != nil {
		t.Errorf("a torn tail was taken for damage, or gave %v", log.Entries)
	}
}

func FuzzSegment(f *testing.F) {
	f.Add(generation(0).frame(nil, run(1, 2, 4)))
	f.Add(wire.Append(nil, new(batch(run(1, 1, 3)))))
	f.Fuzz(func(t *testing.T, in []byte) {
		segment := in
		if body := new(batch); wire.Parse(in, body) == nil { // takes the fuzzer past the checksums
			segment = slices.Concat(generation(0).frame(nil, *body), in)
		}
		log := &Log{Snapshot: entry(1, 1)}
		log.replay(0, segment)
		if err := wire.Parse(wire.Append(nil, log), new(Log)); err != nil {
			t.Errorf("the entries have a gap: %v", log)
		}
	})
}

func TestAFailedStartLeavesNothingBehind(t *testing.T) {
	log := &Log{entry(1, 1), run(1, 2, 200)}
	for name, fail := range map[string]func(*sim.Disk, int){
		"a full disk": func(disk *sim.Disk, room int) { disk.Fill(room / 2) },
		"a crash":     func(disk *sim.Disk, _ int) { disk.FailFrom(sim.Write, 3) },
	} {
		disk, room := sim.NewDisk(1), 0
		if err := errors.Join(NewWriter(disk).SetTerm(1), NewWriter(disk).Replace(log)); err != nil {
			t.Fatal(err)
		}
		for _, content := range disk.Snapshot() {
			room += len(content)
		}
		segments := func() (n int) {
			for name := range disk.Snapshot() {
				n += strings.Count(name, segmentPrefix)
			}
			return n
		}
		for range 4 {
			fail(disk, room)
			if NewWriter(disk).Replace(log) == nil {
				t.Fatalf("%s did not stop the start", name)
			}
			disk.Mend()
		}
		if most := map[string]int{"a full disk": 2, "a crash": 4}[name]; segments() > most {
			t.Errorf("after %s, four times over, there are %d segments", name, segments())
		}
		if err := NewWriter(disk).Rehearse(log); err != nil || segments() != 2 {
			t.Errorf("a rehearsal left %d segments, with %v", segments(), err)
		}
		if got, err := Read(disk); err != nil || !reflect.DeepEqual(&got.Log, log) {
			t.Errorf("after %s the log is changed, with %v", name, err)
		}
	}
}
