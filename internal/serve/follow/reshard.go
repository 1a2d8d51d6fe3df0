package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// layoutPause is how often a replica looks at its share, since nothing signals a change of layout.
const layoutPause = 250 * time.Millisecond

var errGivenOthers = errors.New("the layout gives this replica other partitions")

// keepResharding keeps a replica's open store at the partitions that the layout gives it. One resharding has
// ended before the next begins, so the store never keeps a partition again between a vouch for it and its removal.
func (l *life) keepResharding(ctx context.Context) error {
	for l.files != nil {
		given := l.Place().Self.Partitions
		err := host.All(ctx, l.env.Host,
			func(ctx context.Context) error { return l.reshard(ctx, given) },
			func(ctx context.Context) error {
				for l.Place().Self.Partitions == given && host.Sleep(ctx, l.env.Host, layoutPause) == nil {
					continue
				}
				return cmp.Or(ctx.Err(), errGivenOthers)
			})
		if !errors.Is(err, errGivenOthers) {
			return err
		}
	}
	return nil
}

// reshard returns once the store holds a range and nothing else.
func (l *life) reshard(ctx context.Context, given epoch.Range) error {
	steps, err := l.files.Reshard(given)
	if err != nil {
		return err
	}
	l.update(l.limitVote)
	if l.files.Head() == nil && (l.files.Range() != given || l.files.HasStrays()) {
		return fmt.Errorf("%w: it has no head yet", store.ErrNeedsRepair)
	}
	h := l.env.Host
	for progressed := h.Uptime(); ; {
		place, began := l.Place(), h.Uptime()
		if place.Self.Partitions != given {
			return errGivenOthers
		}
		progress := fmt.Sprintf("it has %d of its %d partitions", l.files.Keeps().Len(), given.Len())
		if err == nil && l.files.Range() != given {
			l.ShowResharding(progress)
		}
		var done bool
		switch done, err = steps.Step(ctx, l.copySources(place)); {
		case done:
			l.ShowResharding("")
			return nil
		case err == nil:
			progressed = h.Uptime()
			l.changed.Fire()
		case ctx.Err() != nil, l.files.Err() != nil, errors.Is(err, store.ErrNeedsRepair), errors.Is(err, store.ErrUnusable):
			return cmp.Or(ctx.Err(), err)
		default:
			l.ShowResharding(progress + ", and waits: " + err.Error())
			if err := host.Sleep(ctx, h, restAfter(h.Uptime()-began, h.Uptime()-progressed)); err != nil {
				return err
			}
		}
	}
}

// ShowResharding tells the operator how far the server has come in taking up other partitions, or with an empty text that it has finished.
func (f *Follower) ShowResharding(progress string) {
	switch before := f.State().Resharding; {
	case before == progress:
		return
	case before == "":
		f.env.Logger.Info("resharding", "progress", progress)
	case progress == "":
		f.env.Logger.Info("resharded")
	}
	f.update(func(s *protocol.ReplicaState) { s.Resharding = progress })
}
