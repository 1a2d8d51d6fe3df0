package route

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt/chain"
)

var errUnneeded = api.Errorf(api.Forbidden, "a token with lookup_labels may read only the reserved labels that phones need")

// checkNeeded refuses an answer about a reserved label that no phone has reason to ask for. A proof of absence shows a
// neighbour's commitment, and commitments unlock the monitoring of unlisted labels. So a token with a list gets few such proofs.
func (x *request) checkNeeded(ctx context.Context, it *item) error {
	if it.Op == api.OpSearch && !it.reply.Absent {
		return nil
	}
	topic, about := chain.ParseLabel(it.Label)
	for _, log := range x.Follower.Place().Cluster.Logs {
		id := log.ID()
		switch {
		case about == id && (topic == chain.TopicDoubts || slices.Contains(chain.Topics, topic)):
			return nil
		case !chain.IsDoubtsLabel(id, it.Label):
		case x.view == nil:
			return api.Errorf(api.Unavailable, "this server is still loading")
		case !x.proveLink(ctx, x.view, it.Label[:len(it.Label)-1], nil).Absent: // phones ask for all that may be below a record
			return nil
		}
	}
	return errUnneeded
}
