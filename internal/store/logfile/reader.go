package logfile

import "keyferry.example/keyferry/kt"

// Reader is a kt.LogReader that takes no lock and allocates nothing for the entries and heads
// that most proofs share.
type Reader struct {
	Log *Log
	// Failed is told why a read returned zeros.
	Failed func(error)

	cache cache
}

// Entry implements kt.LogReader.
func (r *Reader) Entry(p kt.Position) kt.LogEntry {
	return r.cache.get(item{entryLevel, uint64(p)}, r.Failed, func() (kt.LogEntry, error) {
		entries, err := r.Log.Entries(p, p.Size())
		if err != nil {
			return kt.LogEntry{}, err
		}
		return entries[0], nil
	})
}

// Subtree implements kt.LogReader.
func (r *Reader) Subtree(level int, index uint64) kt.Hash {
	return r.cache.get(item{level, index}, r.Failed, func() (kt.LogEntry, error) {
		head, err := r.Log.Subtree(level, index)
		return kt.LogEntry{PrefixRoot: head}, err
	}).PrefixRoot
}
