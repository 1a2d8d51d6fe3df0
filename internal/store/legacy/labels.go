package legacy

// A layer's label records are its pasts, its fronts and then its index. A delta has only what its labels gained.
//
//	index entry     label hash, offset of its front, checksum
//	base's front    label length (1), label, summary, a length and a piece for each rung of the last version's ladder,
//	                the offset of the past's table if there is one, checksum
//	delta's front   label length (1) and label if the label is new, or else a zero; summary; the past's first version;
//	                a version, a length and a piece for each rung that gained anything; that offset; checksum
//	summary         versions, twice those erased plus one if tombstoned; if publishedFlag is added to that,
//	                then the publication's two numbers and the size at which it was written
//	past            a piece and a checksum for each version but the last, then a table of how far
//	                before the table each of them starts
//	piece           some of what is known about one version: a byte that names its parts, and then those in order
//
// Offsets and distances take five bytes, and the other numbers are varints.

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/kt"
)

const (
	offsetSize    = 5
	hashSize      = len(epoch.LabelHash{})
	publishedFlag = 1 << 33
)

// The parts of a piece.
const (
	positionPart   = 1 << iota // 4 bytes
	commitmentPart             // may be left out where the value gives it
	keyPart                    // left out where the proof gives it
	proofPart                  // its length (1), and the proof
	valuePart                  // the opening and the value, to the end; left out once erased
)

// Labels reads a partition's labels in order of hash.
type Labels struct {
	partition *Partition
	next      [MostLayers]int // in each layer's index
	label     record.Whole
	found     []byte // the parts that each of the label's versions has so far
}

// Labels returns a reader that starts at the first label.
func (p *Partition) Labels() *Labels { return &Labels{partition: p} }

// Next returns the next label, or nil after the last. The label holds until the next call.
func (r *Labels) Next() (label *record.Whole, err error) {
	err = guard(func() error { label = r.read(); return nil })
	return label, err
}

func (r *Labels) read() *record.Whole {
	var holders []*layer
	var least epoch.LabelHash
	for _, l := range r.partition.layers {
		if r.next[l.depth] == l.labelCount() {
			continue
		}
		if hash, _ := l.entry(r.next[l.depth]); len(holders) == 0 || hash.Compare(least) < 0 {
			holders, least = append(holders[:0], l), hash
		} else if hash == least {
			holders = append(holders, l)
		}
	}
	if len(holders) == 0 {
		return nil
	}
	r.label, r.found = record.Whole{Hash: least, Versions: r.label.Versions[:0], Steps: r.label.Steps[:0]}, r.found[:0]
	for _, l := range holders {
		if l.format == firstBaseFormat {
			r.addFirstFormat(l, r.next[l.depth])
		} else {
			r.addRecord(l, r.next[l.depth])
		}
		r.next[l.depth]++
	}
	r.finish()
	return &r.label
}

func (l *layer) entrySize() int {
	if l.format == firstBaseFormat {
		return hashSize + 8 + checked.Overhead
	}
	return hashSize + offsetSize + checked.Overhead
}

func (l *layer) labelCount() int { return (l.labels.end - l.labels.index) / l.entrySize() }

// entry returns the i-th label's hash, and where in the file its front starts.
func (l *layer) entry(i int) (epoch.LabelHash, int) {
	at := l.labels.index + i*l.entrySize()
	entry := checked.Open(checked.Cut(l.mapped, at, at+l.entrySize()), checked.Tag(i))
	return epoch.LabelHash(entry), l.labels.fronts + offsetAt(entry, hashSize)
}

// tag seeds the checksums of the label's record.
func (r *Labels) tag() checked.Tag { return checked.Tag(le.Uint32(r.label.Hash[hashSize-4:])) }

// addRecord adds the i-th record of a layer to what the layers below it have given.
func (r *Labels) addRecord(l *layer, i int) {
	_, from := l.entry(i)
	to := l.labels.index
	if i+1 < l.labelCount() {
		_, to = l.entry(i + 1)
	}
	front := cursor(checked.Open(checked.Cut(l.mapped, from, to), r.tag()))
	if label := front.take(front.byte()); len(r.label.Versions) == 0 {
		r.label.Label = label
	}
	r.readSummary(&front)
	first, last := 0, len(r.label.Versions)-1
	if l.depth > 0 {
		first = front.number()
	}
	if first < last {
		end := len(front) - offsetSize
		r.addPast(l, l.labels.pasts+offsetAt(front, end), first, last)
		front = front[:end]
	}
	if l.depth == 0 {
		for _, v := range kt.AppendLadder(nil, kt.Version(last)) {
			r.addPiece(v, front.take(front.number()))
		}
	}
	for len(front) > 0 {
		v := kt.Version(front.number())
		r.addPiece(v, front.take(front.number()))
	}
}

func (r *Labels) readSummary(front *cursor) {
	r.grow(front.number())
	state := front.number()
	r.label.Erased, r.label.Tombstoned = kt.Version(state>>1), state%2 == 1
	if state&publishedFlag != 0 {
		r.label.Published = epoch.Publication{Next: uint64(front.number()), Versions: kt.Version(front.number())}
		r.label.PublishedAt = kt.Size(front.number())
	}
}

// grow gives the label so many versions.
func (r *Labels) grow(count int) {
	r.label.Count = kt.Version(count)
	more := count - len(r.found)
	checked.Require(count > 0 && more >= 0, "a label has lost versions")
	r.label.Versions, r.found = append(r.label.Versions, make([]record.Version, more)...), append(r.found, make([]byte, more)...)
}

// addPast adds the pieces of the versions from first up to the one before last.
func (r *Labels) addPast(l *layer, table, first, last int) {
	end := table
	for v := last - 1; v >= first; v-- {
		start := table - offsetAt(l.mapped, table+(v-first)*offsetSize)
		r.addPiece(kt.Version(v), checked.Open(checked.Cut(l.mapped, start, end), r.tag()+1+checked.Tag(v)))
		end = start
	}
}

func (r *Labels) addPiece(v kt.Version, piece cursor) {
	if len(piece) == 0 {
		return
	}
	parts := byte(piece.byte())
	if parts&(positionPart|commitmentPart|valuePart) != 0 {
		checked.Require(int(v) < len(r.found), "a label has a version beyond its last")
		r.found[v] |= parts
	}
	if parts&positionPart != 0 {
		r.label.Versions[v].Position = kt.Position(piece.uint32())
	}
	if parts&commitmentPart != 0 {
		r.label.Versions[v].Commitment = piece.hash()
	}
	if parts&proofPart != 0 {
		r.label.Steps = append(r.label.Steps, piece.step(v, parts&keyPart != 0))
	}
	if parts&valuePart != 0 {
		r.label.Versions[v].Opening, r.label.Versions[v].Value = piece.value()
	}
}

// finish derives the commitments that no layer has, and drops any erased value that a lower layer still has.
func (r *Labels) finish() {
	l := &r.label
	for i, parts := range r.found {
		v := &l.Versions[i]
		checked.Require(parts&positionPart != 0 && parts&(commitmentPart|valuePart) != 0, "a version has no position or no commitment")
		if parts&commitmentPart == 0 {
			v.Commitment = kt.Commit(v.Opening, l.Label, kt.Version(i), v.Value)
		}
		if kt.Version(i) < l.Erased {
			v.Opening, v.Value = kt.Opening{}, nil
		}
	}
	slices.SortFunc(l.Steps, func(a, b kt.Step) int { return int(a.Version) - int(b.Version) })
	l.Steps = slices.CompactFunc(l.Steps, func(a, b kt.Step) bool { return a.Version == b.Version })
}
