package labels

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Withhold drops the values and openings that come before a label's tombstone, and leaves the
// tally as it is. It returns the tombstone's version, which is zero if the label has none, and
// whether there was anything to drop. Only the writer may call it.
func (t *Table) Withhold(hash epoch.LabelHash) (tombstone kt.Version, dropped bool) {
	var r Record
	t.load(&r, &hash)
	if !r.tombstoned {
		return 0, false
	}
	tombstone = r.count - 1
	for v := r.erased; v < tombstone && !dropped; v++ {
		dropped = r.valuePiece(v) != nil
	}
	if dropped {
		if !r.changed {
			r.id = t.addChange(&r, &epoch.Write{Hash: hash})
		}
		after := r.summary
		after.withheld = tombstone
		t.publish(r.id, after, r.count)
	}
	return tombstone, dropped
}

// Withheld appends the labels that lack a value before their tombstone, though no epoch has erased it.
// No write may be under way.
func (t *Table) Withheld(hashes []epoch.LabelHash) []epoch.LabelHash {
	var r Record
	t.each(0, epoch.EndRank, func(l label) bool {
		t.loadLabel(&r, l)
		for v := r.erased; r.tombstoned && v < r.count-1; v++ {
			if _, _, ok := r.Value(v); !ok {
				hashes = append(hashes, *l.hash)
				break
			}
		}
		return true
	})
	return hashes
}
