package query

import (
	"bytes"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var errUnlisted = api.Errorf(api.Forbidden, "that label is not among the token's lookup_labels")

// Grant is what a request's token allows.
type Grant struct {
	Label   []byte
	Owner   bool // of Label
	Lookups token.Labels
}

// authorise checks a client's grant. Everyone watches over the reserved
// labels as if they owned them.
func (q *Query) authorise(grant *Grant) error {
	owners := q.Op == api.OpUpdate || q.Op == api.OpOwnerInit || q.Op == api.OpOwnerMonitor || q.Op == api.OpOwnerRecap || q.Op == api.OpOwnerClose
	switch reserved := chain.IsReserved(q.Label); {
	case reserved && q.Writes():
		return api.Errorf(api.Forbidden, "that label is reserved for the log's operator")
	case protocol.IsErasuresLabel(q.Label):
		return api.Errorf(api.Forbidden, "that label is reserved for the log's operator")
	case protocol.IsRegistrarLabel(q.Label):
		return api.Errorf(api.Forbidden, "that label holds the registrar's own records")
	case reserved, grant == nil, grant.Owner && bytes.Equal(grant.Label, q.Label):
		return nil
	case q.Op == api.OpSearch:
		return q.authoriseSearch(grant)
	case !owners:
		return nil
	}
	return api.Errorf(api.Forbidden, "%s needs a token for that label", q.Op)
}

// authoriseSearch lets an unlisted search for the greatest version go ahead, since monitoring repeats
// those that met a tombstone.
func (q *Query) authoriseSearch(grant *Grant) error {
	if grant.Lookups.Allow(q.Label) {
		return nil
	}
	if q.Search.Version.Set {
		return errUnlisted
	}
	q.Unlisted = true
	return nil
}

// Screen takes the outcome of an Unlisted search, whose reply must not be in the short form. It lets a tombstone
// through, which holds nothing of the user's, and a refusal that may pass. All else is refused alike.
func Screen(config *kt.Configuration, reply api.Reply, err error) error {
	if err != nil && api.AsError(err).Code.Temporary() {
		return err
	}
	if err != nil || reply.Absent || reply.Short {
		return errUnlisted
	}
	value, err := chain.ParseValue(config.UnverifiedValue(reply.Body))
	if err != nil || value.Kind != chain.KindTombstone {
		return errUnlisted
	}
	return nil
}
