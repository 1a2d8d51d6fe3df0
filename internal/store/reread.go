package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A store opens without reading all its files, and they can rot afterwards. So a new holder reads a
// partition again just before its copy becomes the only one in the cell.
var rereadCall = rpc.Method[rereadRequest, rpc.None]{Name: "clone-reread", Callers: replicas}

type rereadRequest struct {
	partition epoch.Partition
	journal   bool // too, which has what no merge has put in the files yet
}

func (q *rereadRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.partition)
	c.Bool(&q.journal)
}

// haveReread has the new holders read the partitions that are about to be dropped, and stops at the first that fails.
func (r *repair) haveReread(ctx context.Context, have, needed epoch.Range) error {
	ctx = rpc.WhileHeard(ctx, longestClone)
	var last *layout.Node
	for p := have.First; p < have.End; p++ {
		if needed.Contains(p) {
			continue
		}
		heir := r.Cell.Holder(p)
		_, err := rereadCall.Call(ctx, r.Net, heir.Name, &rereadRequest{p, heir != last}, cloneLimit)
		if rereadCall.Unknown(err) {
			return fmt.Errorf("it keeps partition %d until %s, the new holder, is upgraded and can check its copy", p, heir.Name)
		} else if err != nil {
			return fmt.Errorf("it keeps partition %d until %s, the new holder, finds its copy sound: %w", p, heir.Name, err)
		}
		last = heir
	}
	return nil
}

// reread ends the store's use if it meets damage, so that a repair begins while the old holder still has its copy.
func (s *Store) reread(q *rereadRequest) (*rpc.None, error) {
	c, err := s.acquire(q.partition, 0)
	if err != nil {
		return nil, err
	}
	defer c.release()
	names, err := ownFiles(s.disk)
	if err != nil {
		return nil, err
	}
	for depth, l := range c.layers { // an open file can be read though its name is gone
		if slices.Contains(names, l.name) {
			continue
		} else if depth > 0 { // a merge may just have taken it in
			return nil, fmt.Errorf("%s is missing", l.name)
		}
		return nil, s.fail(checked.Damaged("%s is missing", l.name))
	}
	err = scrubLayers(c.layers, checked.Unpaced)
	for _, l := range c.layers {
		s.shed(l)
	}
	if err == nil && q.journal {
		err = s.journal.Scrub(checked.Unpaced)
	}
	return &rpc.None{}, s.fail(err)
}

// reread leaves out the journal, which a salvage checked whole before it said that it keeps anything.
func (s *Salvage) reread(q *rereadRequest) (_ *rpc.None, err error) {
	defer func() {
		if errors.Is(err, ErrDamaged) { // the next attempt copies it again
			s.change(func() { s.sound[q.partition] = false })
		}
	}()
	c, err := s.open(q.partition)
	if err != nil {
		return nil, err
	}
	defer c.release()
	return &rpc.None{}, scrubLayers(c.layers, checked.Unpaced)
}
