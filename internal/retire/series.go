package retire

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// maxRecord bounds a record of a series.
	maxRecord = api.MaxValue
	// recordsAtOnce bounds the records in one write, and the reads that are under way together.
	recordsAtOnce = 64
)

// series is a list of records about a retiring log, which the logs replicate and which only grows.
//
// The records are under write-once labels, numbered from zero in each log. When a log is sealed
// the series goes on in its successor. An append claims the next numbers, so it fails if the writer
// has not read all that came before. Two writers, or one with a stale disk, cannot undo each other.
type series struct {
	logs   Operator
	prefix []byte // of the labels

	in    string // the log that the series has reached
	left  string // the one before that, if it has been in any
	ended bool   // it has no more records there
	next  uint32 // the first number there that was neither read nor written
}

// errBehind reports that an append met a record that the writer has not read. Some of the appended
// records may be in the series.
var errBehind = &api.Error{Code: api.Unavailable, Message: "the log holds records that the registrar has yet to read: try again", RetryAfter: retryAfter}

// series returns the start of a series that begins in the log that it is about. The kind ends in
// the version of its records' format.
func (o Operator) series(kind string, about *layout.Log, key []byte) *series {
	id := about.ID()
	return &series{logs: o, prefix: slices.Concat([]byte(protocol.RegistrarPrefix+kind+"/"), id[:], key), in: about.Name}
}

// seriesAfterSeal returns a series of records that cannot exist until the log that they describe is sealed.
func (o Operator) seriesAfterSeal(kind string, about *layout.Log, key []byte) *series {
	s := o.series(kind, about, key)
	s.ended = true
	return s
}

func (s *series) label(offset int) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(s.prefix), s.next+uint32(offset))
}

// log returns the log that has the next record or takes it, or nil if there is none yet. A log
// without replicas has retired, and so have all that it held records about.
func (s *series) log() *layout.Log {
	cluster := s.logs.Layout()
	if cluster.Log(s.in) == nil && s.left != "" { // it was replaced, which it can be only before the seal gives it any record
		s.in, s.ended = s.left, true
	}
	log := cluster.Log(s.in)
	for log != nil && (s.ended || len(log.Cells) == 0) {
		log = cluster.Successor(log.Name)
		if log != nil {
			s.left, s.in, s.ended, s.next = s.in, log.Name, false, 0
		}
	}
	return log
}

// reserve moves past some numbers, and returns a series from which to append records under them.
func (s *series) reserve(count int) series {
	s.log()
	from := *s
	s.next += uint32(count)
	return from
}

// isAt reports whether s has reached the same place as another copy of the series.
func (s *series) isAt(other *series) bool {
	s.log()
	return s.in == other.in && s.ended == other.ended && s.next == other.next
}

// read visits the records from here to the end, among them all that were appended before the call.
func (s *series) read(ctx context.Context, visit func(record []byte) error) error {
	for log := s.log(); log != nil; log = s.log() {
		// The seal is read first, or a record written just before it could be passed over.
		seal, err := s.logs.read(ctx, log, chain.TopicSealed.Label(log.ID()))
		if err != nil {
			return err
		}
		if err := s.readIn(ctx, log, visit); err != nil || seal == nil {
			return err
		}
		s.ended = true
	}
	return nil
}

// readIn stops at the first number that is absent. An append that was cut short may have left
// records beyond it, but none that was acknowledged.
func (s *series) readIn(ctx context.Context, log *layout.Log, visit func(record []byte) error) error {
	for count := 1; ; count = min(2*count, recordsAtOnce) {
		records := make([][]byte, count)
		err := host.Each(s.logs.Host, count, count, func(i int) (err error) {
			records[i], err = s.logs.read(ctx, log, s.label(i))
			return err
		})
		if err != nil {
			return err
		}
		for _, record := range records {
			if record == nil {
				return nil
			}
			if err := visit(record); err != nil {
				return err
			}
			s.next++
		}
	}
}

// append returns once signed heads hold the records, none of which may be empty.
// One that is written as a log is sealed may be in the series twice.
func (s *series) append(ctx context.Context, records ...[]byte) error {
	for len(records) > 0 {
		saved, err := s.put(ctx, records[:min(len(records), recordsAtOnce)])
		if err != nil {
			return err
		}
		records = records[saved:]
	}
	return nil
}

// put returns how many of the first records are now in the series.
func (s *series) put(ctx context.Context, records [][]byte) (saved int, err error) {
	log := s.log()
	if log == nil {
		return 0, api.Errorf(api.Unavailable, "no log after %q takes records: add its successor to the cluster file", s.in)
	}
	items := make([]protocol.Item, len(records))
	for i, record := range records {
		items[i] = protocol.Item{Label: s.label(i), Value: chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode()}
	}
	results, err := s.logs.logs().Put(ctx, log.Name, protocol.Record, items)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(results.Each, func(r protocol.PutResult) bool { return r.Outcome == protocol.Differs }) {
		return 0, errBehind
	}
	for _, result := range results.Each {
		if result.Outcome == protocol.Refused {
			s.ended = true
			break
		}
		saved, s.next = saved+1, s.next+1
	}
	return saved, nil
}

// packRows cuts rows of one width, end to end, into records.
func packRows(rows []byte, width int) [][]byte {
	return slices.Collect(slices.Chunk(rows, maxRecord/width*width))
}

func malformed(what string) error { return fmt.Errorf("the logs hold a malformed %s", what) }
