package read

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// ErrUnsealed refuses a part of a closing at a head that is not the final one.
var ErrUnsealed = api.Errorf(api.Behind, "this server has not seen the log sealed")

// proving is the memory that one proof needs, kept from one request to the next.
type proving struct {
	kt.Prover
	session Session
	source  kt.Source
	label   kt.LabelReader
	draft   []byte
	tops    *kt.TopCache
	short   bool // an owner's closing is in the short form
	past    pastValues

	usualTops *kt.TopCache
}

// Prove answers a query at a head that v has reached. An update is own if it added the versions shown.
func (r *Path) Prove(ctx context.Context, q *query.Query, v *follow.View, at kt.TreeHead, own bool, out []byte) (api.Reply, error) {
	defer q.Turn.End()
	return r.prove(ctx, q, v, at, own, out)
}

func (r *Path) prove(ctx context.Context, q *query.Query, v *follow.View, at kt.TreeHead, own bool, out []byte) (_ api.Reply, err error) {
	defer r.contain(&err)
	if q.Closing && !v.SealedAt(at.Size) {
		return api.Reply{}, ErrUnsealed
	}
	reply, err := r.proveShowing(ctx, r.confirmed(q, v), q, v, at, own, out)
	if !errors.Is(err, errNeedsRound) {
		return reply, err
	}
	past, err := r.confirm(ctx, q)
	if err != nil {
		return api.Reply{}, err
	}
	return r.proveShowing(ctx, past, q, v, at, own, out)
}

func (r *Path) proveShowing(ctx context.Context, past pastValues, q *query.Query, v *follow.View, at kt.TreeHead, own bool, out []byte) (api.Reply, error) {
	audited, err := r.follower.Audits.For(ctx, v, at.Size)
	if err != nil {
		return api.Reply{}, err
	}
	if q.NeedsHolder() { // it waits with no buffers, which would each grow to the longest proof
		if err := q.Turn.Begin(); err != nil {
			return api.Reply{}, err
		}
	}
	p := r.provings.Get().(*proving)
	p.source = kt.Source{Head: at, Window: r.config.Window, Closing: q.Closing, Auditor: audited, Ends: chain.IsTombstone}
	p.past = past
	reply, err := r.proveIn(ctx, p, q, v, own, out)
	r.provings.Put(p) // but not after a panic
	return reply, err
}

func (r *Path) proveIn(ctx context.Context, p *proving, q *query.Query, v *follow.View, own bool, out []byte) (api.Reply, error) {
	at := p.source.Head
	reply := api.Reply{Sealed: v.SealedAt(at.Size), Short: q.Short && q.Op == api.OpSearch}
	defer p.session.Close()
	readers, err := p.session.Open(ctx, q, v, at.Size)
	if err != nil {
		return api.Reply{}, err
	}
	if err := q.Turn.Begin(); err != nil {
		return api.Reply{}, err
	}
	p.source.Log, p.source.Prefix, p.label = readers.Log, readers.Prefix, readers.Label
	p.tops = cmp.Or(readers.Tops, p.usualTops)
	if err := r.withhold(q, v, p, own); err != nil {
		return api.Reply{}, refusal(cmp.Or(v.Store.Err(), p.session.Judge(err)))
	}
	if q.OwnerClose.Replayed {
		p.source.Replay = r.follower.Audits.Replay(at.Size)
	}
	if q.Lane == cell.Urgent || q.Op == api.OpSearch && !q.NeedsHolder() { // every phone asks for the same reserved labels
		p.source.Cache = r.proofs
	}
	if q.NeedsHolder() && !q.Writes() && (q.Op != api.OpSearch || q.Search.Version.Set) {
		r.Questions.Add(1)
	}
	p.short = false
	reply.Body, reply.Absent, err = p.write(q, own, out)
	reply.Short = reply.Short || p.short
	current := err == nil && q.NeedsLease()
	moved := current && !reply.Absent && (reply.Sealed || v.Head.Marks.Fenced > 0) && isTombstoned(p.label)
	q.Settled = current && !moved && !reply.Sealed
	// Its tombstone leads the phone on. The hint would have every phone search for the seal too, within seal.RecordTime.
	if moved && q.Crossing {
		reply.Sealed = false
	}
	if err = cmp.Or(v.Store.Err(), p.session.Judge(err)); err != nil {
		return api.Reply{}, refusal(err)
	}
	return reply, nil
}

// write spares a caller that has no buffer the growing of one, step by step.
func (p *proving) write(q *query.Query, own bool, out []byte) (body []byte, absent bool, err error) {
	if cap(out) > 0 {
		return p.run(q, own, out)
	}
	p.draft, absent, err = p.run(q, own, p.draft[:0])
	return bytes.Clone(p.draft), absent, err
}

func (p *proving) run(q *query.Query, own bool, out []byte) (body []byte, absent bool, err error) {
	switch q.Op {
	case api.OpSearch:
		return p.search(q, out)
	case api.OpSealSource:
		body, err = seal.Append(out, &p.source, q.Search, p.label)
	case api.OpTop:
		body, err = p.Top(out, &p.source, q.Top, p.tops)
	case api.OpUpdate:
		body, err = p.Update(out, &p.source, q.Update, p.label, own)
	case api.OpOwnerRecap:
		body, err = p.Recap(out, &p.source, q.Update, p.label)
	case api.OpOwnerInit:
		body, err = p.OwnerInit(out, &p.source, q.OwnerInit, p.label)
	case api.OpOwnerMonitor:
		body, err = p.OwnerMonitor(out, &p.source, q.OwnerMonitor, p.label)
	case api.OpOwnerClose:
		if q.Short && len(q.Landmarks) > 0 && q.NeedsHolder() { // all phones share the answers about reserved labels
			body, p.short, err = p.OwnerCloseShort(out, &p.source, q.OwnerClose, p.label, q.Landmarks)
			break
		}
		body, err = p.OwnerClose(out, &p.source, q.OwnerClose, p.label)
	case api.OpContactMonitor:
		body, err = p.ContactMonitor(out, &p.source, q.Contact, p.label)
	case api.OpDistinguished:
		body, err = p.Distinguished(out, &p.source, q.Distinguished)
	case api.OpConsistency:
		body, err = p.Consistency(out, &p.source, q.Consistency)
	default:
		body, err = p.Head(out, &p.source, q.Head)
	}
	return body, false, err
}

func (p *proving) search(q *query.Query, out []byte) (body []byte, absent bool, err error) {
	if q.Short {
		body, absent, err = p.SearchShort(out, &p.source, q.Search, p.label, q.Tops)
	} else {
		body, absent, err = p.Search(out, &p.source, q.Search, p.label)
	}
	if errors.Is(err, kt.ErrErased) && !q.Search.Version.Set {
		// An erasure destroys the value at earlier heads too. Its own head has a version to show.
		err = kt.ErrBehind
	}
	return body, absent, err
}

var refusals = []struct {
	cause error
	code  api.Code
}{
	{kt.ErrInvalidRequest, api.Invalid},
	{kt.ErrUnseen, api.Forbidden},
	{kt.ErrNotFound, api.NotFound},
	{kt.ErrNoReplay, api.NotFound},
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
