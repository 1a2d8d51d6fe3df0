package edge

import (
	"context"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

// leastItemCost is what each request of a batch is counted for before its answer arrives.
const leastItemCost = 1 << 10

// withinMemory counts the answer to a batch against the request's ticket while it arrives, and gives the call up when
// there is no room. The gateway counts an answer only once it is whole, and hundreds of megabytes may be on their way.
func withinMemory(ctx context.Context, request *api.Request, answer func(context.Context) (*api.Reply, error)) (*api.Reply, error) {
	if request.Op != api.OpBatch {
		return answer(ctx)
	}
	items, _ := api.ParseBatch(request.Body) // the relay refuses a malformed one
	ticket, credit := admission.TicketOf(ctx), len(items)*leastItemCost
	if err := ticket.Grow(credit); err != nil {
		return nil, err
	}
	var mu sync.Mutex // so that nothing is counted after the return, when the ticket may have closed
	ctx, cancel := context.WithCancelCause(ctx)
	request.Progress = func() {
		mu.Lock()
		defer mu.Unlock()
		if credit -= 2 * api.ProgressStep; credit < 0 && ctx.Err() == nil { // it will be copied at least once
			if err := ticket.Grow(-credit); err != nil {
				cancel(err)
			}
			credit = 0
		}
	}
	reply, err := answer(ctx)
	mu.Lock()
	defer mu.Unlock()
	if cancel(err); err != nil {
		return nil, context.Cause(ctx)
	}
	return reply, nil
}
