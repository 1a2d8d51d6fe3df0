package retire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// A receipt may be too long for one value, so its record may be only a summary. The whole of it then
// goes first into a series that is named by the record's hash. Each part starts with its number, since
// one that is written as a log is sealed may be in the series twice.
const partNumberSize = 2

func (d *retirement) wholeSeries(record []byte) *series {
	name := sha256.Sum256(record)
	return d.seriesAfterSeal("receipt-1", d.log, name[:])
}

func (d *retirement) recordReceipt(ctx context.Context, r *receipt.Receipt) error {
	if r.Summarised() && !d.has(chain.TopicReceipt) {
		var parts [][]byte
		for part := range slices.Chunk(r.Encode(), maxRecord-partNumberSize) {
			parts = append(parts, append(binary.BigEndian.AppendUint16(nil, uint16(len(parts))), part...))
		}
		if err := d.wholeSeries(r.Record()).append(ctx, parts...); err != nil {
			return err
		}
	}
	return d.record(ctx, chain.TopicReceipt, r.Record())
}

// recorded returns the whole of the receipt that the home log has a record of.
func (d *retirement) recorded(ctx context.Context) (*receipt.Receipt, error) {
	record := d.records[chain.TopicReceipt]
	r, err := d.accept(record)
	if !errors.Is(err, receipt.ErrSummary) {
		return r, err
	}
	file := durable.File{Name: fmt.Sprintf("receipt-%x", d.log.ID()), Magic: "keyferry receipt 1\n"}
	var whole protocol.Blob
	if d.copies != nil && file.Load(d.copies, &whole) == nil {
		if r, err := d.acceptWhole(whole); err == nil {
			return r, nil
		}
	}
	whole, err = d.readWhole(ctx, record)
	if err != nil {
		return nil, err
	}
	r, err = d.acceptWhole(whole)
	if err != nil || d.copies == nil {
		return r, err
	}
	return r, file.Save(d.copies, &whole)
}

func (d *retirement) acceptWhole(whole []byte) (*receipt.Receipt, error) {
	r, err := d.accept(whole)
	if err == nil && !bytes.Equal(r.Record(), d.records[chain.TopicReceipt]) {
		return nil, malformed("receipt")
	}
	return r, err
}

func (d *retirement) readWhole(ctx context.Context, record []byte) (whole []byte, err error) {
	var next uint16
	err = d.wholeSeries(record).read(ctx, func(part []byte) error {
		if len(part) > partNumberSize && binary.BigEndian.Uint16(part) == next {
			whole, next = append(whole, part[partNumberSize:]...), next+1
		}
		return nil
	})
	if err == nil && next == 0 {
		err = api.Errorf(api.Retired, "only a summary of the receipt of log %q is left in the logs: its published folder has the whole", d.log.Name)
	}
	return whole, err
}

// recordedReceipt is a receipt from which the registrar answers inquiries.
type recordedReceipt struct {
	*receipt.Receipt
	index    map[string]int // of each cohort
	extracts [][]byte
}

func newRecordedReceipt(r *receipt.Receipt) recordedReceipt {
	index := make(map[string]int)
	for i, c := range r.Cohorts {
		index[c.Name] = i
	}
	return recordedReceipt{r, index, r.Extracts()}
}

var errNoReceiptSeen = &api.Error{Code: api.Unavailable, Message: "the registrar has not seen the log's receipt", RetryAfter: retryAfter}

func (r *Registrar) readReceipt(l *ledger) (recordedReceipt, error) {
	log := r.env.Layout().LogWithID(l.id)
	if log == nil {
		return recordedReceipt{}, errUnknownLog
	}
	d, err := r.logs.open(r.life, log.Name)
	if err != nil || !d.has(chain.TopicReceipt) {
		return recordedReceipt{}, errors.Join(errNoReceiptSeen, err)
	}
	whole, err := d.recorded(r.life)
	if err != nil {
		return recordedReceipt{}, err
	}
	recorded := newRecordedReceipt(whole)
	l.receipt.known.Store(&recorded) // before Run wakes to tally for it
	r.changed.Fire()
	return recorded, nil
}

// appendSeat appends the proof of how the receipt counted one seat.
func (r recordedReceipt) appendSeat(answer []byte, s seat) ([]byte, error) {
	i := r.index[s.Cohort.Name]
	var tally *table
	if r.Closed(i) > 0 {
		tally = s.open.tallyOf(r.Closed(i))
		if s.open.journal.count() < r.Closed(i) { // it has all that the logs have
			return nil, errGone
		} else if tally == nil {
			return nil, errTallying
		} else if tally.root != r.Outcomes[i].Statements {
			return nil, api.Errorf(api.Unavailable, "the registrar's statements of cohort %q are not the receipt's: its operator should start it on an empty folder", s.Cohort.Name)
		}
	}
	m, err := s.open.membership(s.Cohort.Name, s.index, tally)
	if err != nil {
		return nil, err
	}
	return m.Append(append(answer, r.extracts[i]...)), nil
}
