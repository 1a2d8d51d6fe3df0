package operator

import (
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

const awaitInterval = 250 * time.Millisecond

// Await watches the move out of the named log until it has gone as far as its pace allows.
// It is refused with api.Unfinished if the move is paused short of that, or was never started.
func (o Operator) Await(ctx context.Context, log string, watch func(Progress)) (Progress, error) {
	for {
		p, err := o.Progress(ctx, log)
		switch {
		case err != nil:
			return p, err
		case !p.Declared:
			return p, errNoMove(log)
		case p.Resting && p.Fenced < p.Until:
			return p, api.Errorf(api.Unfinished, "the move is paused with %d of %d labels moved: resume it first", p.Moved, p.Total)
		case p.Resting:
			return p, nil
		}
		watch(p)
		if err := host.Sleep(ctx, o.Host, awaitInterval); err != nil {
			return p, err
		}
	}
}
