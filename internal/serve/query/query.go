// Package query parses a client's request, and checks it against its token and the limits.
package query

import (
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Query is a parsed request for any operation but a batch. It shares memory with the request.
type Query struct {
	*api.Request
	Least kt.Size // of a head that can answer it
	Lane  cell.Lane
	// Turn is the one in which the proof is computed. The router sets it.
	Turn admission.Turn
	// Absence is the step for version 0, if the router found the label absent and has evaluated it already.
	Absence *kt.Step
	// Heard is what other nodes have said about its label since it arrived.
	Heard lease.Heard
	// Round is the first of this server's rounds for past values to begin after it arrived, or zero if nobody noted that.
	Round lease.Round
	// Freshness is the outcome of the read path's check of promise P3.
	Freshness Freshness
	// TokenKey is the key of the token that authorised it, at whichever server the phone called.
	TokenKey tokenkey.Use
	// Remote is set by whatever calls another server on the query's behalf. The router then counts the search as such, and does not reuse its memory.
	Remote bool
	// Borrows says that a replica which does not hold the label is to answer with a borrowed record. The router sets it.
	Borrows bool
	// Settled says that this server has proved a user's current value, or lack of one, and that the phone need ask no other log.
	Settled bool
	// Unlisted marks a search that the token does not cover. Its answer must pass [Screen].
	Unlisted bool
	// Guesser has the token's labels, if the query is about another and its commitment is all that allows it.
	Guesser *token.Labels
	// Curbed marks a query about a reserved label by a token with a list of labels. The router answers it only if phones need that label.
	Curbed bool

	Labelled bool
	Label    []byte
	Hash     epoch.LabelHash

	// The one that Op names is set.
	Search        kt.SearchRequest
	Update        kt.UpdateRequest
	OwnerInit     kt.OwnerInitRequest
	OwnerMonitor  kt.OwnerMonitorRequest
	OwnerClose    kt.OwnerCloseRequest
	Contact       kt.ContactMonitorRequest
	Distinguished kt.DistinguishedRequest
	Head          kt.HeadRequest
	Consistency   kt.ConsistencyRequest
	Top           kt.TopRequest
}

// Freshness says whether a query may be answered at the head for which it was checked.
type Freshness struct {
	Checked bool
	Refusal error
	// Least, unless it is zero, says that the head is outdated, and is the size of a later one that will do.
	Least kt.Size
}

// Parse fills in q from a request that the grant allows. Another node's request has no grant.
func (q *Query) Parse(request *api.Request, grant *Grant, placement *epoch.PlacementKey) error {
	q.Request = request
	if err := q.parseBody(); errors.Is(err, kt.ErrMalformed) {
		return api.Errorf(api.Invalid, "malformed %s request", q.Op)
	} else if err != nil {
		return err
	}
	if q.Writes() && q.Closing {
		return api.Errorf(api.Invalid, "an update that has values cannot be part of a closing")
	}
	q.Least = max(q.Least, request.MinSize)
	if q.Labelled {
		q.Hash = placement.Hash(q.Label)
	}
	if q.Monitors() {
		q.Lane = cell.Background
	}
	if err := q.authorise(grant); err != nil {
		return err
	}
	return q.checkValues()
}

func (q *Query) parseBody() (err error) {
	switch q.Op {
	case api.OpSearch:
		q.Search, err = kt.ParseSearchRequest(q.Body)
		q.about(q.Search.Label, q.Search.Last)
	case api.OpSealSource:
		q.Search, err = kt.ParseSearchRequest(q.Body)
		if q.about(q.Search.Label, q.Search.Last); q.NeedsHolder() { // a user's value must pass the checks of a search
			err = kt.ErrMalformed
		}
		q.Closing, q.Lane = true, cell.Bulk
	case api.OpUpdate, api.OpOwnerRecap:
		q.Update, err = kt.ParseUpdateRequest(q.Body)
		q.about(q.Update.Label, q.Update.Last)
	case api.OpOwnerInit:
		q.OwnerInit, err = kt.ParseOwnerInitRequest(q.Body)
		q.about(q.OwnerInit.Label, q.OwnerInit.Last)
	case api.OpOwnerMonitor:
		q.OwnerMonitor, err = kt.ParseOwnerMonitorRequest(q.Body)
		q.about(q.OwnerMonitor.Label, q.OwnerMonitor.Last)
	case api.OpOwnerClose:
		q.OwnerClose, err = kt.ParseOwnerCloseRequest(q.Body)
		q.about(q.OwnerClose.Label, q.OwnerClose.Last)
		q.Closing = q.Closing || !q.OwnerClose.Descent
	case api.OpContactMonitor:
		q.Contact, err = kt.ParseContactMonitorRequest(q.Body)
		q.about(q.Contact.Label, q.Contact.Last)
	case api.OpDistinguished:
		q.Distinguished, err = kt.ParseDistinguishedRequest(q.Body)
		q.Least = q.Distinguished.Last
	case api.OpHead:
		q.Head, err = kt.ParseHeadRequest(q.Body)
		q.Least = q.Head.Last
	case api.OpConsistency:
		q.Consistency, err = kt.ParseConsistencyRequest(q.Body)
		q.Least = q.Consistency.Size
	case api.OpTop:
		q.Top, err = kt.ParseTopRequest(q.Body)
		q.Lane = cell.Bulk
	default:
		err = api.Errorf(api.Invalid, "unknown operation")
	}
	return err
}

func (q *Query) about(label []byte, last kt.Size) { q.Labelled, q.Label, q.Least = true, label, last }

// Step returns a step that the label's record lacks.
func (q *Query) Step(key *kt.VRFKey, v kt.Version) kt.Step {
	if q.Absence != nil && v == q.Absence.Version {
		return *q.Absence
	}
	q.Turn.Yield()
	return key.Step(q.Label, v)
}

// NeedsHolder reports whether only a replica that holds the query's label can answer it.
func (q *Query) NeedsHolder() bool { return q.Labelled && !chain.IsReserved(q.Label) }

// Writes reports whether the query would add versions.
func (q *Query) Writes() bool { return len(q.Update.Values) > 0 }

// AsksCurrent reports whether the answer could be taken for a user's current value, or lack of one.
func (q *Query) AsksCurrent() bool {
	return q.Op == api.OpSearch && !q.Search.Version.Set && !chain.IsReserved(q.Label)
}

// AsksTombstone reports whether the query is a search that may be answered only with the tombstone whose commitment it carries.
func (q *Query) AsksTombstone() bool { return q.AsksCurrent() && q.Search.Seen != kt.Hash{} }

// NeedsLease reports whether the answer could go out of date. A tombstone cannot.
func (q *Query) NeedsLease() bool { return q.AsksCurrent() && !q.AsksTombstone() }

// Monitors reports whether the query is work that nobody waits for, and that may be shed.
func (q *Query) Monitors() bool { return q.Op.Monitors() }

// BatchLane returns the quickest lane in which the query may go as part of a batch.
func (q *Query) BatchLane() cell.Lane {
	switch {
	case q.Monitors():
		return cell.Background
	case q.Op == api.OpOwnerInit, q.Op == api.OpUpdate:
		return cell.Owner
	default:
		return cell.Bulk
	}
}

// Class returns the query's place in the server's order of work.
func (q *Query) Class() admission.Class {
	switch {
	case q.Lane == cell.Background:
		return admission.Monitor
	case q.Lane == cell.Owner, q.Op == api.OpSearch && q.ThenSearch: // one head ends a whole epoch's updates at once
		return admission.Update
	case q.Op == api.OpTop && !q.Closing, q.Op == api.OpSealSource: // each spares the server many lookups' work
		return admission.Top
	case q.Lane == cell.Bulk, q.Closing:
		return admission.Sync
	default:
		return admission.Lookup
	}
}

// IsLoneSearch reports whether the query is a search that a phone waits for, and is no part of a batch or an update.
func (q *Query) IsLoneSearch() bool { return q.Op == api.OpSearch && q.Class() == admission.Lookup }

func (q *Query) checkValues() error {
	if q.Op == api.OpOwnerRecap && q.Writes() {
		return api.Errorf(api.Invalid, "a recap cannot have values")
	}
	if len(q.Update.Values) > api.MaxUpdateValues {
		return api.Errorf(api.TooLarge, "an update holds at most %d values", api.MaxUpdateValues)
	}
	if len(q.Nonce) > api.MaxNonce {
		return api.Errorf(api.TooLarge, "a nonce has at most %d bytes", api.MaxNonce)
	}
	for _, value := range q.Update.Values {
		if err := CheckValue(value, chain.KindUser); err != nil {
			return err
		}
	}
	return nil
}

// CheckValue checks that a stored value is an envelope of one of the given kinds.
func CheckValue(stored []byte, kinds ...chain.Kind) error {
	value, err := chain.ParseValue(stored)
	if len(value.Bytes) > api.MaxValue {
		return api.Errorf(api.TooLarge, "a value has at most %d bytes", api.MaxValue)
	}
	for _, kind := range kinds {
		if err == nil && value.Kind == kind {
			return nil
		}
	}
	return api.Errorf(api.Invalid, "the value must be an envelope whose first byte is %d", kinds[0])
}
