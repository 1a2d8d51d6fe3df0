package paged

import (
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/kt"
)

func TestARangeOfEntriesMaySpanTheFileAndTheHeap(t *testing.T) {
	const size, firstInHeap = kt.Size(12), 5
	file := must(logfile.Open(nil, 0))
	whole := logTree{file: &logfile.Reader{Log: file, Failed: func(err error) { t.Error(err) }}}
	for n := range size {
		entry := kt.LogEntry{Timestamp: kt.Timestamp(n)}
		file.Append(entry)
		whole.append(entry)
	}
	trimmed := whole.from(firstInHeap)
	for to := range size + 1 {
		for from := range to + 1 {
			if got := trimmed.AppendEntries(nil, from, to); !slices.Equal(got, whole.entries[from:to]) {
				t.Errorf("from size %d to %d it read %v", from, to, got)
			}
		}
	}
}
