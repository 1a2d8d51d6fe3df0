package retire

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// change is a step of a log's enrolment, as a record of a series.
type change struct {
	kind      changeKind
	cohort    receipt.Cohort      // that is enrolled or excepted
	exception receipt.Exception   // if excepted
	operator  receipt.OperatorKey // if frozen
}

type changeKind uint8

const (
	enrolled changeKind = iota + 1 // recorded only after the roster
	excepted
	frozen
)

// Code implements wire.Message.
func (x *change) Code(c *wire.Codec) {
	wire.Uint(c, &x.kind)
	c.Require(enrolled <= x.kind && x.kind <= frozen)
	if x.kind == frozen {
		c.Fixed(x.operator[:])
		return
	}
	codeCohort(&x.cohort, c)
	if x.kind == excepted {
		codeException(&x.exception, c)
	}
}

// apply makes a change that its writer has already checked.
func (m *manifest) apply(log kt.Hash, x change) {
	switch x.kind {
	case enrolled:
		m.add(log, x.cohort).replicated = true
	case excepted:
		m.add(log, x.cohort).Exception = x.exception
	case frozen:
		if !m.frozen(log) {
			m.Frozen = append(m.Frozen, protocol.Freezing{Log: log, Operator: x.operator})
		}
	}
	operator, isFrozen := m.operator(log)
	for _, e := range m.of(log) {
		affected := x.kind == frozen || e.Cohort.Name == x.cohort.Name
		if isFrozen && affected && !e.Exception.SignedBy(operator, log, e.Cohort) {
			e.Exception = receipt.Exception{} // no verifier would accept it
		}
	}
}

// add returns the entry with a cohort's name, which it makes if there is none.
func (m *manifest) add(log kt.Hash, c receipt.Cohort) *entry {
	if e := m.named(log, c.Name); e != nil {
		return e
	}
	i, _ := slices.BinarySearchFunc(m.Entries, c.Name, func(e entry, name string) int { return strings.Compare(e.Cohort.Name, name) })
	m.Entries = slices.Insert(m.Entries, i, entry{Log: log, Cohort: c})
	return &m.Entries[i]
}

// history is where a log's enrolment is recorded.
type history struct {
	log     *layout.Log
	changes *series
	// receipt, once it is recorded, is the last word. Nothing that changes later needs to be kept,
	// and the log that holds the first changes may be gone.
	receipt *receipt.Receipt
}

// record appends a change, and applies it to a manifest.
func (h *history) record(ctx context.Context, m *manifest, x change) error {
	if h.receipt == nil {
		if err := h.changes.append(ctx, wire.Append(nil, &x)); err != nil {
			return err
		}
	}
	m.apply(h.log.ID(), x)
	return nil
}

// replay returns a log's enrolment as the logs have it, in a manifest that names no files.
func (o Operator) replay(ctx context.Context, log *layout.Log) (*history, *manifest, error) {
	h, m := &history{log: log, changes: o.series("changes-1", log, nil)}, new(manifest)
	d := new(retirement)
	if o.Layout().Successor(log.Name) != nil {
		var err error
		d, err = o.open(ctx, log.Name)
		if err != nil {
			return nil, nil, err
		}
	}
	if d.has(chain.TopicReceipt) {
		return h, m, h.adoptReceipt(ctx, d, m)
	}
	err := h.changes.read(ctx, func(record []byte) error {
		var x change
		if wire.Parse(record, &x) != nil {
			return malformed("change of enrolment")
		}
		m.apply(log.ID(), x)
		return nil
	})
	if err == nil && d.has(chain.TopicEnrolment) {
		err = m.adoptRecord(log.ID(), d.records[chain.TopicEnrolment])
	}
	return h, m, err
}

func (h *history) adoptReceipt(ctx context.Context, d *retirement, m *manifest) error {
	r, err := d.recorded(ctx)
	if err != nil {
		return err
	}
	h.receipt = r
	for i, outcome := range r.Outcomes {
		if outcome.Exception != nil {
			m.apply(r.Log, change{kind: excepted, cohort: r.Cohorts[i], exception: *outcome.Exception})
		}
	}
	return m.adoptList(&r.Enrolment)
}

// adoptRecord adds the recorded list. Of an enrolment that release 0.2.0 made, the logs hold nothing
// else. A list that is only summarised is newer, and the changes have all of it.
func (m *manifest) adoptRecord(log kt.Hash, record []byte) error {
	list, err := receipt.ParseEnrolment(record)
	if errors.Is(err, receipt.ErrSummary) {
		return m.checkList(log, record)
	} else if err != nil {
		return err
	}
	return m.adoptList(list)
}

func (m *manifest) adoptList(list *receipt.Enrolment) error {
	for _, c := range list.Cohorts {
		m.add(list.Log, c)
	}
	m.apply(list.Log, change{kind: frozen, operator: list.Operator})
	return m.checkList(list.Log, list.Encode())
}

// checkList refuses a list for freezing that is not exactly the manifest's.
func (m *manifest) checkList(log kt.Hash, record []byte) error {
	own := m.enrolment(log)
	if !bytes.Equal(own.Encode(), record) {
		return api.Errorf(api.Invalid, "the frozen list of cohorts is not what the logs show was enrolled: upgrade or restart the registrar")
	}
	return nil
}
