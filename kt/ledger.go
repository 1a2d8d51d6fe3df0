package kt

import "slices"

// maxVector is the most timestamps, prefix proofs, ladder steps or values that a response holds.
const maxVector = 255

// ledger holds the log entries that one response has touched, in ascending order of position.
type ledger []ledgerEntry

type ledgerEntry struct {
	position Position
	LogEntry
	hasRoot  bool // the verifier has the prefix root without being sent it
	retained bool // the verifier had the whole entry before this response
}

// find returns the index where p is, or belongs.
func (l ledger) find(p Position) (int, bool) {
	low, high := 0, len(l)
	for low < high {
		if middle := (low + high) / 2; l[middle].position < p {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(l) && l[low].position == p
}

func (l *ledger) insert(i int, entry ledgerEntry) { *l = slices.Insert(*l, i, entry) }
