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
		entries, _, err := r.Log.entries(kt.Size(p), p.Size(), true)
		if err != nil {
			return kt.LogEntry{}, err
		}
		return entries[0], nil
	})
}

// AppendEntries appends the entries that the log gained between two sizes. It bypasses the cache, which they would empty.
func (r *Reader) AppendEntries(out []kt.LogEntry, from, to kt.Size) []kt.LogEntry {
	const atOnce = 4096
	for ; from < to; from += atOnce {
		end := min(from+atOnce, to)
		entries, err := r.Log.Entries(kt.Position(from), end)
		if err != nil {
			r.Failed(err)
			return append(out, make([]kt.LogEntry, to-from)...)
		}
		out = append(out, entries...)
	}
	return out
}

// Subtree implements kt.LogReader.
func (r *Reader) Subtree(level int, index uint64) kt.Hash {
	return r.cache.get(item{level, index}, r.Failed, func() (kt.LogEntry, error) {
		head, err := r.Log.subtree(level, index, true)
		return kt.LogEntry{PrefixRoot: head}, err
	}).PrefixRoot
}
