package paged

import (
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

// version is the record of a version before its label's last. Its position and commitment are its leaf's.
// Both in files and between nodes it is:
//
//	a byte with the length of its VRF proof, and that proof, which is empty if no write brought it, or if the label's front has it for good
//	its search key, unless the proof is empty or gives that quickly
//	its opening and its value, unless those were erased
type version struct {
	rung
	opening kt.Opening
	value   []byte // empty if it was erased
}

func (v *version) appendTo(out []byte) []byte {
	if v.version&(v.version+1) == 0 { // versions 0, 1, 3, 7 and so on are on every later ladder
		out = append(out, 0)
	} else {
		out = append(append(append(out, byte(len(v.proof))), v.proof...), v.key...)
	}
	if len(v.value) == 0 {
		return out
	}
	return append(append(out, v.opening[:]...), v.value...)
}

// parse makes v share memory with a record, and reports whether that is well formed.
func (v *version) parse(number kt.Version, record []byte) bool {
	step := stepLength(record)
	if len(record) < step || len(record) > step && len(record) <= step+len(v.opening) {
		return false
	}
	*v = version{rung: rung{number, record[1 : 1+int(record[0])], record[1+int(record[0]) : step]}}
	if len(record) > step {
		v.opening, v.value = kt.Opening(record[step:]), record[step+len(v.opening):]
	}
	return true
}

// stepLength returns the length of a record's part before the opening.
func stepLength(record []byte) int {
	if len(record) == 0 || record[0] == 0 {
		return 1
	}
	length := 1 + int(record[0])
	if length > len(record) || !vrf.HasQuickOutput(record[1:length]) {
		length += len(kt.SearchKey{})
	}
	return length
}

// redact implements tree.Config.Redact.
func redact(_ []byte, _ kt.Version, record []byte) []byte {
	return record[:min(stepLength(record), len(record))]
}

// supersede implements tree.Config.Supersede, for a write that follow has accepted.
func supersede(encoded []byte, w *epoch.Write, add func(kt.Version, []byte)) error {
	pair := recordPairs.Get().(*[2]Record)
	before := &pair[0]
	defer func() { before.clear(); recordPairs.Put(pair) }()
	if len(encoded) > 0 && wire.Parse(encoded, before) != nil {
		return errMisfit
	}
	if len(w.Values) == 0 || w.First != before.count { // a record that was lent with this write in it is left to the backfill
		return nil
	}
	var record []byte
	push := func(number kt.Version, opening kt.Opening, value []byte) {
		v := version{before.rungAfter(w, number), opening, value}
		record = v.appendTo(slices.Grow(record[:0], 160+len(value)))
		add(number, record)
	}
	if before.count > 0 {
		push(before.count-1, before.opening, before.value)
	}
	for i, earlier := range w.Values[:len(w.Values)-1] {
		push(w.First+kt.Version(i), earlier.Opening, earlier.Value)
	}
	return nil
}

// rungAfter returns a version's step, from the write that follows r or else from r.
func (r *Record) rungAfter(w *epoch.Write, v kt.Version) rung {
	found := rung{version: v}
	if i := slices.IndexFunc(w.Steps, func(s kt.Step) bool { return s.Version == v }); i >= 0 {
		found.setStep(&w.Steps[i])
	} else if held := r.rung(v); held != nil {
		found = *held
	}
	return found
}

// HasVersions reports whether the store has every earlier version of a partition's labels.
func (s *Store) HasVersions(p epoch.Partition) bool {
	return s.Share().HasAll(p) && s.tree.HasVersions(p)
}

// Withhold erases labels from a sealed log: each keeps no value but its last, which is its tombstone.
//
// The values cannot be read once it returns, and they leave the files with the next sweep. A crash
// before then brings them back, so the caller must repeat every erasure after each Open.
func (s *Store) Withhold(_ context.Context, hashes []epoch.LabelHash) error {
	if !s.Head().Final {
		return errors.New("a running log is erased through its epochs")
	}
	for _, hash := range hashes {
		if err := s.tree.Withhold(hash); err != nil {
			return s.fail(err)
		}
	}
	return nil
}
