package client

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// Storage keeps a client's state as a set of small records. One Client uses it at a time, and
// makes one call at a time.
type Storage interface {
	// Load returns every record.
	Load() ([]Record, error)
	// Save applies changes, and returns once they would survive a crash. A crash or an error
	// must leave all of them applied or none.
	Save(changes []Record) error
}

// NoStorage is the Storage of a client whose state lasts only as long as the Client. Each start
// then forgets what the logs have signed and which labels to watch, so a log can roll this device
// back unnoticed. It suits tests, and callers that keep the state with [Client.Export].
const NoStorage = noStorage(0)

type noStorage int

func (noStorage) Load() ([]Record, error) { return nil, nil }
func (noStorage) Save([]Record) error     { return nil }

// Record is one piece of state. Saving an empty Value deletes its key. Keys are arbitrary bytes,
// and hold labels.
type Record struct {
	Key   string
	Value []byte
}

// recordSet is the result of applying changes in order.
type recordSet map[string][]byte

func (s recordSet) apply(changes []Record) {
	for _, change := range changes {
		if len(change.Value) == 0 {
			delete(s, change.Key)
		} else {
			s[change.Key] = change.Value
		}
	}
}

// size returns about how many bytes the records take in a file.
func (s recordSet) size() (bytes int) {
	for key, value := range s {
		bytes += len(key) + len(value) + 2
	}
	return bytes
}

func (s recordSet) sorted() []Record {
	records := make([]Record, 0, len(s))
	for _, key := range slices.Sorted(maps.Keys(s)) {
		records = append(records, Record{key, s[key]})
	}
	return records
}

func appendRecords(out []byte, records []Record) []byte {
	for _, record := range records {
		out = append(binary.AppendUvarint(out, uint64(len(record.Key))), record.Key...)
		out = append(binary.AppendUvarint(out, uint64(len(record.Value))), record.Value...)
	}
	return out
}

func parseRecords(in []byte) ([]Record, error) {
	var records []Record
	for len(in) > 0 {
		key, rest, keyOK := cutField(in)
		value, rest, valueOK := cutField(rest)
		if !keyOK || !valueOK {
			return nil, fmt.Errorf("%w: a record is cut short", ErrState)
		}
		records, in = append(records, Record{string(key), value}), rest
	}
	return records, nil
}

func cutField(in []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(in)
	if n <= 0 || length > uint64(len(in)-n) {
		return nil, nil, false
	}
	return in[n:][:length:length], in[n:][length:], true
}
