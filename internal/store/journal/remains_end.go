package journal

import (
	"bytes"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// EpochAt returns the epoch at a position, or nil.
func (r *Remains) EpochAt(position kt.Position) *epoch.Epoch {
	e := new(epoch.Epoch)
	if _, ok := r.read(2*place(position), e); !ok {
		return nil
	}
	return e
}

// EndsSoundly reports whether Cursor is where the journal ended, since no damage follows the last record that can be read.
func (r *Remains) EndsSoundly() bool {
	last, ok := r.records[place(r.Cursor.Epochs+r.Cursor.Heads)-1]
	if !ok || last.segment != r.journal.tail {
		return false
	}
	data, err := last.readRemains()
	end := last.offset + int64(last.size)
	if err != nil || end > int64(len(data)) {
		return false
	}
	rest, mark := data[end:], markOf(data)
	if checked.Read(last.file, last.name(), rest, end) != nil { // the zeros of an unreadable page would pass for a torn tail
		return false
	}
	for bytes.HasPrefix(rest, mark) {
		rest = rest[len(mark):]
	}
	_, soundSalt := checked.Verify(data[:headerSize], 0)
	return len(rest) == 0 || soundSalt && !bytes.Contains(rest, mark)
}
