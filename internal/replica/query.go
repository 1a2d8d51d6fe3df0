package replica

import (
	"bytes"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// query is a parsed request for any operation but a batch. It shares memory with the request.
type query struct {
	*api.Request
	least kt.Size // of a head that can answer it
	batch *batch  // or nil

	labelled bool
	label    []byte
	hash     epoch.LabelHash

	// The one that Op names is set.
	search        kt.SearchRequest
	update        kt.UpdateRequest
	ownerInit     kt.OwnerInitRequest
	ownerMonitor  kt.OwnerMonitorRequest
	contact       kt.ContactMonitorRequest
	distinguished kt.DistinguishedRequest
	head          kt.HeadRequest
	consistency   kt.ConsistencyRequest
}

// parse fills in q from a request that the grant allows.
func (r *Replica) parse(q *query, request *api.Request, grant *Grant) error {
	q.Request = request
	if err := q.parseBody(); errors.Is(err, kt.ErrMalformed) {
		return api.Errorf(api.Invalid, "malformed %s request", q.Op)
	} else if err != nil {
		return err
	}
	q.least = max(q.least, request.MinSize)
	if q.labelled {
		q.hash = r.preparer.Placement.Hash(q.label)
	}
	if err := q.authorise(grant); err != nil {
		return err
	}
	return q.checkValues()
}

func (q *query) parseBody() (err error) {
	switch q.Op {
	case api.OpSearch:
		q.search, err = kt.ParseSearchRequest(q.Body)
		q.about(q.search.Label, q.search.Last)
	case api.OpUpdate, api.OpOwnerRecap:
		q.update, err = kt.ParseUpdateRequest(q.Body)
		q.about(q.update.Label, q.update.Last)
	case api.OpOwnerInit:
		q.ownerInit, err = kt.ParseOwnerInitRequest(q.Body)
		q.about(q.ownerInit.Label, q.ownerInit.Last)
	case api.OpOwnerMonitor:
		q.ownerMonitor, err = kt.ParseOwnerMonitorRequest(q.Body)
		q.about(q.ownerMonitor.Label, q.ownerMonitor.Last)
	case api.OpContactMonitor:
		q.contact, err = kt.ParseContactMonitorRequest(q.Body)
		q.about(q.contact.Label, q.contact.Last)
	case api.OpDistinguished:
		q.distinguished, err = kt.ParseDistinguishedRequest(q.Body)
		q.least = q.distinguished.Last
	case api.OpHead:
		q.head, err = kt.ParseHeadRequest(q.Body)
		q.least = q.head.Last
	case api.OpConsistency:
		q.consistency, err = kt.ParseConsistencyRequest(q.Body)
		q.least = q.consistency.Size
	default:
		err = api.Errorf(api.Invalid, "unknown operation")
	}
	return err
}

func (q *query) about(label []byte, last kt.Size) { q.labelled, q.label, q.least = true, label, last }

// needsHolder reports whether only a replica that holds the query's label can answer it.
func (q *query) needsHolder() bool { return q.labelled && !chain.IsReserved(q.label) }

// writes reports whether the query would add versions.
func (q *query) writes() bool { return len(q.update.Values) > 0 }

// asksCurrent reports whether the answer could be taken for a user's current value, or lack of one.
func (q *query) asksCurrent() bool {
	return q.Op == api.OpSearch && !q.search.Version.Set && !chain.IsReserved(q.label)
}

// monitors reports whether the query is work that nobody waits for, and that may be shed.
func (q *query) monitors() bool { return q.Op.Monitors() }

func (q *query) lane() cell.Lane {
	switch {
	case q.monitors(), q.batch != nil && q.batch.monitors:
		return cell.Background
	case q.batch != nil:
		return cell.Bulk
	}
	return cell.Urgent
}

// Grant is what a request's token allows beyond lookups.
type Grant struct {
	Label []byte
	Owner bool // of Label
}

// authorise checks a client's grant. Another node needs none. Everyone watches over the reserved
// labels as if they owned them.
func (q *query) authorise(grant *Grant) error {
	owners := q.Op == api.OpUpdate || q.Op == api.OpOwnerInit || q.Op == api.OpOwnerMonitor || q.Op == api.OpOwnerRecap
	switch reserved := chain.IsReserved(q.label); {
	case reserved && q.writes():
		return api.Errorf(api.Forbidden, "that label is reserved for the log's operator")
	case protocol.IsRegistrarLabel(q.label):
		return api.Errorf(api.Forbidden, "that label holds the registrar's own records")
	case !owners, reserved, grant == nil, grant.Owner && bytes.Equal(grant.Label, q.label):
		return nil
	}
	return api.Errorf(api.Forbidden, "%s needs a token for that label", q.Op)
}

func (q *query) checkValues() error {
	if q.Op == api.OpOwnerRecap && q.writes() {
		return api.Errorf(api.Invalid, "a recap cannot have values")
	}
	if len(q.update.Values) > api.MaxUpdateValues {
		return api.Errorf(api.TooLarge, "an update holds at most %d values", api.MaxUpdateValues)
	}
	if len(q.Nonce) > api.MaxNonce {
		return api.Errorf(api.TooLarge, "a nonce has at most %d bytes", api.MaxNonce)
	}
	for _, value := range q.update.Values {
		if err := checkValue(value, chain.KindUser); err != nil {
			return err
		}
	}
	return nil
}
