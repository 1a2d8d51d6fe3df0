package route

import (
	"encoding/binary"
	"sync/atomic"

	"keyferry.example/keyferry/internal/model/epoch"
)

// Runs is into how many stretches of neighbouring labels a partition is cut. A stretch's records share pages on disk.
const Runs = 64

// AppendPreferred appends a label's holders in the order in which to ask them. Every edge and replica that lists them as the
// layout does prefers the same one, so the holders' caches have different labels. The labels of a holder that fails
// are divided among all the others, a run at a time, so that those can find theirs without reading the rest.
// A caller that gives a shift prefers a later holder, which spreads a popular label.
func AppendPreferred(to, holders []string, bits epoch.Bits, hash *epoch.LabelHash, shift uint32) []string {
	return AppendForRun(to, holders, RunOf(bits, hash), shift)
}

// RunOf numbers a label's run among those of all partitions.
func RunOf(bits epoch.Bits, hash *epoch.LabelHash) uint32 {
	return uint32(bits.OfLabel(*hash))*Runs + uint32(bits.Rank(*hash)/(epoch.EndRank/Runs))
}

// AppendForRun is AppendPreferred for any label of a run.
func AppendForRun(to, holders []string, run, shift uint32) []string {
	n := uint32(len(holders))
	if n < 2 {
		return append(to, holders...)
	}
	first, second := (run+shift)%n, run/n%(n-1)
	to = append(to, holders[first])
	for i := range n - 1 {
		to = append(to, holders[(first+1+(second+i)%(n-1))%n])
	}
	return to
}

// RecentLabels has a mark of the labels of the last few hundred lookups, or more where many servers share those.
// Its zero value is ready for concurrent use.
type RecentLabels [8192]atomic.Uint32

// Repeats notes a lookup, and reports whether its label was among them. However popular a label is, about one lookup in
// as many as there are marks misses it, and goes to its first holder. So that gets a sixteenth of a server's share at most.
func (r *RecentLabels) Repeats(hash *epoch.LabelHash, servers int) bool {
	const fewestMarks, marksPerServer = 256, 16
	mark, marks := binary.BigEndian.Uint32(hash[len(hash)-4:]), min(max(marksPerServer*servers, fewestMarks), len(r))
	return r[mark%uint32(marks)].Swap(mark) == mark
}
