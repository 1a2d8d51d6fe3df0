package past

import (
	"cmp"
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// A fragment is part of what one entry adds to one partition: a header of the entry's position and
// the length of the rest, and then an epoch.Slice. Fragments can be joined in any order.
type fragment []byte

const fragmentHeader = 8 + 4

func (f fragment) entry() kt.Position { return kt.Position(binary.BigEndian.Uint64(f)) }
func (f fragment) length() int        { return fragmentHeader + int(binary.BigEndian.Uint32(f[8:])) }

func appendFragment(out []byte, entry kt.Position, part *epoch.Slice) []byte {
	out = append(binary.BigEndian.AppendUint64(out, uint64(entry)), 0, 0, 0, 0)
	body := len(out)
	out = wire.Append(out, part)
	binary.BigEndian.PutUint32(out[body-4:], uint32(len(out)-body))
	return out
}

// placed is a fragment with its entry beside it, so that sorting need not follow a pointer.
type placed struct {
	entry kt.Position
	body  []byte
}

// sortFragments puts fragments in the order of their entries.
func sortFragments(in fragment) (all []placed, err error) {
	for ; len(in) > 0; in = in[in.length():] {
		if len(in) < fragmentHeader || len(in) < in.length() {
			return nil, wire.ErrMalformed
		}
		all = append(all, placed{in.entry(), in[fragmentHeader:in.length()]})
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.entry, b.entry) })
	return all, nil
}

// eachSlice joins fragments into the slices of their entries, and visits those in order.
// A slice is valid only during its visit.
func eachSlice(fragments []byte, visit func(kt.Position, *epoch.Slice) error) error {
	all, err := sortFragments(fragments)
	if err != nil {
		return err
	}
	var whole, part epoch.Slice
	for i, f := range all {
		if err := wire.Parse(f.body, &part); err != nil {
			return err
		}
		whole.Writes, whole.Leaves = append(whole.Writes, part.Writes...), append(whole.Leaves, part.Leaves...)
		if i+1 < len(all) && all[i+1].entry == f.entry {
			continue
		}
		if err := visit(f.entry, &whole); err != nil {
			return err
		}
		whole.Writes, whole.Leaves = whole.Writes[:0], whole.Leaves[:0]
	}
	return nil
}
