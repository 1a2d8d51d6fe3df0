package operator

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// Vacancies returns how many more values a log takes. A full one still signs heads, and can still be moved.
func Vacancies(log *layout.Log, census epoch.Census) uint64 {
	most := protocol.MostVersions * uint64(log.PartitionBits.All().Len())
	return most - min(census.Versions, most)
}

// Overflow is the way on for a successor that fills before the seal. The old log cannot name another, and the new one cannot move yet.
const Overflow = "finish the move, seal the log before it, and then move it to one with more partition_bits"

// checkFits refuses a successor that might fill in the move. Sign-ups and updates go on meanwhile, so while the successor
// can still be replaced, it must have as much room for those as for the labels.
func (o Operator) checkFits(ctx context.Context, logs Pair) error {
	from, err := o.replicaState(ctx, logs.From)
	if err != nil {
		return err
	}
	to, err := o.replicaState(ctx, logs.To)
	if err != nil {
		return err
	}
	labels, room := from.Census.Live, Vacancies(logs.To, to.Census)
	if labels <= room/2 {
		return nil
	}
	switch _, err := o.Read(ctx, logs.From.Name, chain.TopicSuccessor.Label(logs.From.ID())); {
	case api.Is(err, api.NotFound):
		return api.Errorf(api.Invalid, "log %q has room for %d versions, and needs twice the %d labels that are to move, "+
			"since sign-ups and updates go on: replace it by one with more partition_bits", logs.To.Name, room, labels)
	default:
		return err
	}
}
