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
	data, err := checked.ReadAll(last.file, last.name())
	if err != nil {
		return false
	}
	rest, mark := data[last.offset+int64(last.size):], appendBody(nil, data[len(format):][:saltSize])
	for bytes.HasPrefix(rest, mark) {
		rest = rest[len(mark):]
	}
	_, soundSalt := checked.Verify(data[:headerSize], 0)
	return len(rest) == 0 || soundSalt && !bytes.Contains(rest, mark)
}
