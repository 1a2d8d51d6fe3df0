package logfile

import (
	"io"

	"keyferry.example/keyferry/kt"
)

// SoundEntries reads a file that may be damaged or cut short. It returns the entries from one position
// up to a size, or up to the first that it cannot read.
func SoundEntries(file io.ReaderAt, from, to kt.Size) []kt.LogEntry {
	raw := make([]byte, length(to)-length(from))
	n, _ := file.ReadAt(raw, length(from)) // what did not come counts as damaged
	entries, _ := parseEntries(raw[:n], from, to)
	return entries
}
