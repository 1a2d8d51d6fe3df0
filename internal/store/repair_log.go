package store

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

func (r *repair) dropLog() error {
	if r.log == nil {
		return nil
	}
	defer func() { r.log = nil }()
	return r.log.Abort()
}

func (r *repair) commitLog() error {
	_, err := r.log.Finish()
	r.log = nil
	return err
}

// copyLog takes the log tree to the chosen head. It comes before any partition changes, since it shows
// whether that head extends the folder's own. If not, the folder is the evidence of a fork.
func (r *repair) copyLog(ctx context.Context) error {
	if r.log == nil {
		if err := r.needRoom(logfile.Length(r.head.Size())); err != nil {
			return err
		}
		out, err := checked.Create(r.disk, LogFile)
		if err != nil {
			return err
		}
		r.log = logfile.NewBuilder(out)
	}
	for own := r.Head(); r.log.Size() < r.head.Size(); {
		list, err := r.nextEntries(ctx)
		if err != nil {
			return err
		}
		for _, entry := range list {
			if err := r.log.Append(entry); err != nil {
				return err
			}
			if own != nil && r.log.Size() == own.Size() && r.log.Root() != own.Root {
				return fmt.Errorf("%w: the other replicas' log lacks the head of size %d that this one has", ErrForked, own.Size())
			}
		}
	}
	if r.log.Root() != r.head.Root {
		return fmt.Errorf("the log's entries do not add up to head %d", r.head.Size())
	}
	return nil
}

func (r *repair) nextEntries(ctx context.Context) (entries, error) {
	from := r.log.Size()
	for _, s := range r.sources {
		if s.heads() <= from {
			continue
		}
		q := &entriesRequest{kt.Position(from), min(from+entriesPerCall, s.heads(), r.head.Size())}
		list, err := ask(ctx, &r.copier, s, entriesCall, donor.entries, q)
		if err != nil {
			return nil, err
		}
		if len(*list) > 0 {
			return (*list)[:min(len(*list), int(q.to-from))], nil
		}
	}
	return nil, fmt.Errorf("no replica that answers has a sound copy of entry %d", from)
}

// ask makes a call on a source, which may be the folder itself.
func ask[Q, A any](ctx context.Context, r *copier, s source, m rpc.Method[Q, A], serve func(donor, *Q) (*A, error), q *Q) (*A, error) {
	if s.name == "" {
		return serve(r.folder, q)
	}
	return CallDonor(ctx, r.donors, m, s.name, q)
}
