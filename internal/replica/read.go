package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// Suite returns the suite of the replica's proofs.
func (r *Replica) Suite() kt.Suite { return r.config.Suite }

// read answers a query at a recent head of the replica's choosing.
func (r *Replica) read(ctx context.Context, q *query, latest *follow.View, out []byte) (api.Reply, error) {
	v := r.follower.Settled(latest, q.least)
	newer, err := r.outdated(ctx, q, v, v.Size())
	if err != nil {
		return api.Reply{}, err
	}
	if newer != nil {
		v = newer
	}
	return r.prove(ctx, q, v, v.Head.Signed().TreeHead, false, out)
}

// readAt answers a query at the head that the question names.
func (r *Replica) readAt(ctx context.Context, q *query, v *follow.View, question *protocol.Question, out []byte) (api.Reply, error) {
	if question.Current {
		newer, err := r.outdated(ctx, q, v, question.At.Size)
		if err != nil {
			return api.Reply{}, err
		}
		if newer != nil {
			return api.Reply{}, api.Errorf(api.Behind, "that label has just moved")
		}
	}
	return r.prove(ctx, q, v, question.At, false, out)
}

// outdated keeps promise P3. It returns nil if answering at the given size cannot pass off as
// current a label that had left the log before the query arrived. If it had, outdated returns a
// view that shows so. Without a lease, it needs the sequencers to tell.
func (r *Replica) outdated(ctx context.Context, q *query, v *follow.View, size kt.Size) (*follow.View, error) {
	if !q.asksCurrent() || r.follower.Leased(r.bits.Rank(q.hash)) {
		return nil, nil
	}
	if left, err := hasLeft(v, r.bits, q.hash, size); left || err != nil {
		return nil, err
	}
	v, err := r.freshFor(ctx, v, r.bits.Rank(q.hash))
	if err != nil || v.Size() == size {
		return nil, err
	}
	if left, err := hasLeft(v, r.bits, q.hash, v.Size()); !left {
		return nil, err
	}
	return v, nil
}

// proving is the memory that one proof needs, kept from one request to the next.
type proving struct {
	kt.Prover
	source kt.Source
	prefix cell.Reader
	label  kt.LabelReader
	stored labelReader
	draft  []byte
}

var provings = sync.Pool{New: func() any { return new(proving) }}

// prove answers a query at a head that v has reached. An update is own if it added the versions shown.
func (r *Replica) prove(ctx context.Context, q *query, v *follow.View, at kt.TreeHead, own bool, out []byte) (api.Reply, error) {
	reply := api.Reply{Sealed: v.SealedAt(at.Size)}
	if q.Closing && !reply.Sealed {
		return api.Reply{}, api.Errorf(api.Behind, "this replica has not seen the log sealed")
	}
	if err := r.awaitErasures(ctx, q, v, at.Size); err != nil {
		return api.Reply{}, err
	}
	p := provings.Get().(*proving)
	defer provings.Put(p)
	log := v.Store.Log()
	p.prefix.Reset(ctx, r.cell, log, v.Store, q.lane())
	p.source = kt.Source{Head: at, Window: r.config.Window, Log: log, Prefix: &p.prefix, Closing: q.Closing}
	if q.lane() == cell.Urgent {
		p.source.Cache = r.proofs
	}
	err := r.openLabel(ctx, p, q, v)
	if err != nil {
		return api.Reply{}, err
	}
	defer p.stored.Release()
	if err := p.prefix.Begin(); err != nil {
		return api.Reply{}, err
	}
	defer p.prefix.End()
	reply.Body, reply.Absent, err = p.write(q, own, out)
	if err = cmp.Or(v.Store.Err(), err); err != nil {
		return api.Reply{}, refusal(err)
	}
	return reply, nil
}

// openLabel sets the readers for the query's label, if it has one.
func (r *Replica) openLabel(ctx context.Context, p *proving, q *query, v *follow.View) error {
	if q.needsHolder() {
		p.label, p.stored.name, p.stored.vrf = &p.stored, q.label, r.preparer.VRF
		return loadLabel(v, r.bits, q.hash, p.source.Head.Size, &p.stored.Record)
	}
	if !q.labelled {
		return nil
	}
	if protocol.IsErasuresLabel(q.label) { // they are the operator's business, and too many to keep at hand
		return api.Errorf(api.Forbidden, "that label is reserved for the log's operator")
	}
	reserved, err := r.openReserved(ctx, q.label, p.source.Head.Size, &p.prefix)
	p.label, p.source.Prefix = reserved, reserved
	return err
}

// write spares a caller that has no buffer the growing of one, step by step.
func (p *proving) write(q *query, own bool, out []byte) (body []byte, absent bool, err error) {
	if cap(out) > 0 {
		return p.run(q, own, out)
	}
	p.draft, absent, err = p.run(q, own, p.draft[:0])
	return bytes.Clone(p.draft), absent, err
}

func (p *proving) run(q *query, own bool, out []byte) (body []byte, absent bool, err error) {
	switch q.Op {
	case api.OpSearch:
		body, absent, err = p.Search(out, &p.source, q.search, p.label)
		if errors.Is(err, kt.ErrErased) && !q.search.Version.Set {
			// An erasure destroys the value at earlier heads too. Its own head has a version to show.
			err = kt.ErrBehind
		}
		return body, absent, err
	case api.OpUpdate:
		body, err = p.Update(out, &p.source, q.update, p.label, own)
	case api.OpOwnerRecap:
		body, err = p.Recap(out, &p.source, q.update, p.label)
	case api.OpOwnerInit:
		body, err = p.OwnerInit(out, &p.source, q.ownerInit, p.label)
	case api.OpOwnerMonitor:
		body, err = p.OwnerMonitor(out, &p.source, q.ownerMonitor, p.label)
	case api.OpContactMonitor:
		body, err = p.ContactMonitor(out, &p.source, q.contact, p.label)
	case api.OpDistinguished:
		body, err = p.Distinguished(out, &p.source, q.distinguished)
	case api.OpConsistency:
		body, err = p.Consistency(out, &p.source, q.consistency)
	default:
		body, err = p.Head(out, &p.source, q.head)
	}
	return body, false, err
}

var refusals = []struct {
	cause error
	code  api.Code
}{
	{kt.ErrInvalidRequest, api.Invalid},
	{kt.ErrNotFound, api.NotFound},
	{kt.ErrErased, api.Erased},
	{kt.ErrBehind, api.Behind},
	{kt.ErrTooLarge, api.TooLarge},
}

// refusal gives a prover's error its code.
func refusal(err error) error {
	for _, r := range refusals {
		if errors.Is(err, r.cause) {
			return &api.Error{Code: r.code, Message: err.Error()}
		}
	}
	return err
}

// labelReader is a kt.LabelReader. It evaluates the VRF only for what the record lacks.
type labelReader struct {
	store.Record
	name []byte
	vrf  *kt.VRFKey
}

func (l *labelReader) Step(v kt.Version) kt.Step {
	if step, ok := l.StoredStep(v); ok {
		return step
	}
	return l.vrf.Step(l.name, v)
}
