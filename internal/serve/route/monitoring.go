package route

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

// admitMonitoring has a phone's monitoring wait until the cluster has time for it. The caller must call leave, unless it fails.
// A part of a peer's request has waited there, and no phone can name a head, so those pass at once, as all other requests do.
func (x *request) admitMonitoring(ctx context.Context, open []int) (leave func(), err error) {
	switch {
	case x.question.Here, x.question.At.Size > 0, !slices.ContainsFunc(open, func(i int) bool { return x.items[i].Monitors() }):
		return func() {}, nil
	case x.isInArrears(ctx, open):
		return x.gate.Pass(ctx, admission.InArrears)
	}
	return x.gate.Pass(ctx, x.round(open))
}

// round tells a call's first request to a log from its later ones. Only the first searches for the seal, or checks the log's own records as an owner does.
func (x *request) round(open []int) admission.Round {
	for _, i := range open {
		if q := &x.items[i].Query; q.Labelled && !q.NeedsHolder() && q.Op != api.OpContactMonitor {
			return admission.FirstRound
		}
	}
	return admission.LaterRound
}
