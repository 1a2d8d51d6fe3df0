package cell

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A crowd of phones wants the same tops at the same moment, and joining one reads every partition. So the proofs of a lane
// do not join the tops that are to be cached. They list them for a round, which joins each top once, and goes on if they give up.

// wantedTops is the tops that one proof waits for. The entries ascend, and are all in the log.
type wantedTops struct {
	log     kt.LogReader
	entries []kt.Position
}

func (w wantedTops) last() kt.Position { return w.entries[len(w.entries)-1] }

type topRounds = host.Rounds[wantedTops, struct{}]

// everyPeer names the queue of the proofs that wait for a round, which is bounded as one peer's is. No node can have that name.
const everyPeer = "(every peer)"

// cacheTops returns once the cache has been offered the tops of some entries, which ascend. It may not have kept them all.
func (g *gathering) cacheTops(entries []kt.Position) error {
	c := g.cell
	if len(entries) == 0 || c.holdsAll() { // such a proof keeps its turn, so only a few can miss a top together
		return g.gather(entries, nil)
	}
	return g.aside(func() error {
		return c.peers.Scatter(g.ctx, rpc.Job{
			Patience: rpc.Patience{host.Forever}, // each call of a round has a limit
			Split:    func([]int, []string) []rpc.Share { return []rpc.Share{{Node: everyPeer, Class: &c.classes[g.lane]}} },
			Call: func(ctx context.Context, _ *rpc.Share, limit time.Duration) error {
				_, _, err := c.topRounds[g.lane].Join(ctx, wantedTops{g.log, entries}, limit)
				return err
			},
		})
	})
}

// joinWanted is one round. Its turns are a peer's, since proofs that have begun wait for it.
func (c *Cell) joinWanted(lane Lane, wanted []wantedTops) error {
	ctx, turn := context.Background(), admission.Turn{}
	if lane.ReadsPast() {
		turn = c.env.Scheduler.Turn(ctx, admission.Peer)
	}
	defer turn.End()
	latest := slices.MaxFunc(wanted, func(a, b wantedTops) int { return cmp.Compare(a.last(), b.last()) })
	g := gathering{Reader: new(Reader)}
	g.Reset(ctx, c, latest.log, nil, lane, &turn)
	return g.gather(c.tops.lacking(wanted), nil)
}

// lacking returns the wanted entries that are not cached, in order and once each. It stops at a quarter of the cache,
// which is the room that a full one has for tops that have not been used yet.
func (t *topCache) lacking(wanted []wantedTops) []kt.Position {
	lacked := map[kt.Position]bool{}
	for _, w := range wanted {
		for _, entry := range w.entries {
			if len(lacked) < t.room/4 && t.get(entry) == nil {
				lacked[entry] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(lacked))
}
