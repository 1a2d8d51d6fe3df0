package move

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Vacancies returns how many more values a log takes. A full one still signs heads, and can still be moved.
func Vacancies(log *layout.Log, census epoch.Census) uint64 {
	most := protocol.MostVersions * uint64(log.PartitionBits.All().Len())
	return most - min(census.Versions, most)
}

// checkFits refuses a move that could never end. A log cannot name another successor, so this comes before it names one.
func (o Operator) checkFits(ctx context.Context, logs pair) error {
	from, err := o.replicaState(ctx, logs.from)
	if err != nil {
		return err
	}
	to, err := o.replicaState(ctx, logs.to)
	if err != nil {
		return err
	}
	if room := Vacancies(logs.to, to.Census); from.Census.Live > room {
		return api.Errorf(api.Invalid, "log %q has room for %d of the %d labels that are to move: it needs more partition_bits", logs.to.Name, room, from.Census.Live)
	}
	return nil
}
