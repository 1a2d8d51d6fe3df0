package cell

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A landmark is a whole level of an earlier tree. By paths that takes 8,192 searches in 32 rounds, so a read tier reads it directly.

// levelsCall takes encoded levelRequests, and returns the hashes for each.
var levelsCall = rpc.Method[blobs, blobs]{Name: "levels", Callers: []layout.Role{layout.Replica, layout.Lookup}}

// LevelHoldings is Holdings that landmarks can be read from.
type LevelHoldings interface {
	// Level sets nodes to the level of a partition that has so many. Each node with no leaf is zero.
	Level(p epoch.Partition, entry kt.Position, nodes []kt.Hash) error
}

type levelRequest struct {
	partition epoch.Partition
	entry     kt.Position
	nodes     int
}

func (q *levelRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.partition)
	wire.Uint(c, &q.entry)
	wire.Uint(c, &q.nodes)
	c.Require(bits.OnesCount(uint(q.nodes)) == 1 && q.nodes <= 1<<kt.LandmarkDepth)
}

// level is the format of some nodes whose number is known.
type level []kt.Hash

func (l *level) Code(c *wire.Codec) {
	for i := range *l {
		c.Fixed((*l)[i][:])
	}
}

func (c *Cell) serveLevels(ctx context.Context, lane Lane, requests *blobs) (*blobs, error) {
	return requests, c.each(ctx, lane, len(*requests), rootsAtATime, func(i int, _ *admission.Turn) error {
		var q levelRequest
		if err := wire.Parse((*requests)[i], &q); err != nil {
			return err
		}
		held, err := c.local(ctx, q.partition.Range(), q.entry.Size())
		if err != nil {
			return err
		}
		levels, ok := held.(LevelHoldings)
		if !ok {
			return api.NotHeld.Refusal("")
		}
		nodes := make(level, q.nodes)
		err = levels.Level(q.partition, q.entry, nodes)
		(*requests)[i] = wire.Append(nil, &nodes)
		return err
	})
}

// Landmarks is a Reader that is also a kt.LevelReader, for whole levels of any entry's tree.
type Landmarks struct{ *Reader }

// ReadLevel implements kt.LevelReader.
func (l Landmarks) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	return under == 1 && l.level(entry, nodes) == nil && !slices.Contains(nodes, kt.Hash{})
}

// level sets nodes to the level of an entry's tree that has so many, with one call to each keeper that it needs.
func (r *Reader) level(entry kt.Position, nodes []kt.Hash) error {
	c, partitions := r.cell, r.cell.Place().Log.PartitionBits.All().Len()
	each := len(nodes) / partitions
	if each == 0 {
		return errors.New("that level is above the partitions")
	}
	job := Scatter{
		Pieces: Count(partitions), Partition: func(p int) epoch.Partition { return epoch.Partition(p) },
		Patience: patience[r.lane], class: &c.classes[r.lane],
		Do: func(g Group, limit time.Duration) error {
			asked := make(blobs, len(g.Members))
			for i, p := range g.Members {
				asked[i] = wire.Append(nil, &levelRequest{epoch.Partition(p), entry, each})
			}
			answers, index, err := c.batcher(route{g.Holder, r.lane, forLevels}).Join(r.ctx, asked, limit)
			for i := 0; err == nil && i < len(asked); i++ {
				err = wire.Parse(answers[index][i], new(level(nodes[g.Members[i]*each:][:each])))
			}
			return err
		},
	}
	return r.aside(func() error { return c.Scatter(r.ctx, job) })
}
