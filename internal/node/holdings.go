package node

import (
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/host"
)

// holdings has the folders that a process or an instance keeps open, and whatever else it must release when it ends.
// It is filled before the role runs, and only read afterwards.
type holdings struct {
	closers
	folders []*host.Held
}

// open holds a folder that exists.
func (h *holdings) open(path string) (*host.Held, error) {
	folder, err := host.Hold(path)
	if err == nil {
		h.folders = append(h.folders, folder)
		h.add(func() { folder.Close() })
	}
	return folder, err
}

// check fails if the path of one of the folders has come to lead elsewhere. Any other failure is left for the role to meet.
func (h *holdings) check() error {
	for _, folder := range h.folders {
		if err := folder.Check(); errors.Is(err, host.ErrMoved) {
			return fmt.Errorf("%w. Start on the right volume. Files that it hides may hold values, which no erasure reaches: delete them, "+
				"and have the volume mounted before the node starts", err)
		}
	}
	return nil
}

// watch returns the first failure of check, or nil once ctx ends. It finds a move that a role with nothing to write would not.
func (h *holdings) watch(ctx context.Context) error {
	for host.Sleep(ctx, host.OS{}, reloadInterval) == nil {
		if err := h.check(); err != nil {
			return err
		}
	}
	return nil
}

// run runs a role until it ends or a folder moves. It does not wait for watch, whose disk may hang.
func (h *holdings) run(ctx context.Context, role func(context.Context) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { end(h.watch(ctx)) }()
	err := role(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, host.ErrMoved) {
		return cause
	} else if errors.Is(err, host.ErrMoved) {
		return h.check() // which says what to do
	}
	return err
}
