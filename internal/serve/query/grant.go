package query

import (
	"bytes"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var (
	errUnlisted   = api.Errorf(api.Forbidden, "that label is not among the token's lookup_labels")
	errLatestOnly = api.Errorf(api.Forbidden, "this token may look up only a label's latest value")
)

// Grant is what a request's token allows.
type Grant struct {
	Label   []byte
	Owner   bool // of Label
	Lookups token.Labels
	Key     tokenkey.Use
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
	case grant == nil, grant.Owner && bytes.Equal(grant.Label, q.Label):
		return nil
	case reserved:
		q.Curbed = grant.Lookups.Limited()
		return nil
	case owners:
		return api.Errorf(api.Forbidden, "%s needs a token for that label", q.Op)
	case q.Search.Version.Set && !grant.Lookups.AllowVersions():
		return errLatestOnly
	case !q.Labelled, grant.Lookups.Allow(q.Label):
		return nil
	}
	return q.authoriseUnlisted(grant.Lookups)
}

// authoriseUnlisted lets a token monitor what an earlier search has shown its holder, or a log could hide a forgery by
// taking the label off the victim's list. The label's ticket and a commitment prove that search, and the prover checks
// both. A commitment alone would not do, since proofs of absence show other labels' commitments. Monitoring also repeats
// the searches that met a tombstone.
func (q *Query) authoriseUnlisted(listed token.Labels) error {
	switch {
	case q.Contact.Ticket == kt.Ticket{} && q.Search.Ticket == kt.Ticket{}:
		return errUnlisted
	case q.Contact.Seen != kt.Hash{}:
	case q.Search.Seen != kt.Hash{} && !q.Search.Version.Set:
		q.Unlisted = true
	default:
		return errUnlisted
	}
	q.Guesser = new(listed)
	return nil
}

// Screen takes the outcome of an Unlisted search, whose reply must not be in the short form. It lets a tombstone
// through, which never changes, and a refusal that may pass. So does a holder's that is too old to read Seen.
// All else is refused alike.
func Screen(config *kt.Configuration, reply api.Reply, err error) error {
	if err != nil && (api.AsError(err).Code.Temporary() || api.Is(err, api.Invalid)) {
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
