package cell

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// While a cell is resharded, the layout says where each partition is going, and not where it is. So a replica asks the
// peers in its cell what they serve, from its start or a change of layout until all serve what they are given.
// That only steers requests: a peer refuses a partition that it lacks, and another cell then answers.

// watchPause is how often a server asks. An old holder serves a partition for several times as long after it has said that it does not.
const watchPause = 250 * time.Millisecond

// serving is Place.Cells, with the replica's own cell as it really is.
type serving struct {
	place *Place
	cells []*layout.Cell
}

// servingCells returns the cells to read from, the replica's own first.
func (c *Cell) servingCells() []*layout.Cell {
	known, place := c.serving.Load(), c.Place() // in this order, so that place is never the older
	if known == nil {
		return place.Cells
	}
	if known.place != place { // until Watch has asked, each peer has what it had
		had := map[string]epoch.Range{}
		for _, piece := range known.cells[0].Replicas {
			had[piece.Name] = had[piece.Name].Span(piece.Partitions)
		}
		assumed := newServing(place, had)
		c.serving.CompareAndSwap(known, assumed)
		return assumed.cells
	}
	return known.cells
}

func newServing(place *Place, served map[string]epoch.Range) *serving {
	return &serving{place, slices.Concat([]*layout.Cell{asServed(place.Own(), served)}, place.Cells[1:])}
}

// asServed cuts a cell by who serves each partition. It prefers the layout's holder, which also gets those that nobody serves.
func asServed(given *layout.Cell, served map[string]epoch.Range) *layout.Cell {
	cut := &layout.Cell{Name: given.Name, Upstream: given.Upstream, Lookups: given.Lookups}
	for _, holder := range given.Replicas {
		for p := holder.Partitions.First; p < holder.Partitions.End; p++ {
			server, serves := holder, func(n *layout.Node) bool { return served[n.Name].Contains(p) }
			if !serves(holder) {
				if i := slices.IndexFunc(given.Replicas, serves); i >= 0 {
					server = given.Replicas[i]
				}
			}
			if n := len(cut.Replicas); n > 0 && cut.Replicas[n-1].Name == server.Name {
				cut.Replicas[n-1].Partitions.End++
				continue
			}
			piece := *server
			piece.Partitions = p.Range()
			cut.Replicas = append(cut.Replicas, &piece)
		}
	}
	return cut
}

// HolderNames is Place.HolderNames, but in the replica's own cell it names the one that serves the partition now.
func (c *Cell) HolderNames(p epoch.Partition) []string {
	return (&Place{Cells: c.servingCells()}).HolderNames(p)
}

func (c *Cell) holdsRange(r epoch.Range) bool {
	_, err := c.local(context.Background(), r, 0)
	return err == nil
}

// Watch keeps a replica's knowledge of its cell current, until ctx ends.
func (c *Cell) Watch(ctx context.Context) error {
	served := map[string]epoch.Range{}
	return Watcher[protocol.ReplicaState]{
		Call:  protocol.ReplicaStatus,
		Peers: func(place *Place) []*layout.Node { return place.Own().Replicas },
		Note: func(n *layout.Node, state *protocol.ReplicaState, err error) bool {
			switch {
			case err != nil: // it may only be slow, and readers pass over one that is down
			case state.Serves != nil:
				served[n.Name] = *state.Serves
			default:
				delete(served, n.Name)
			}
			return err == nil && served[n.Name] == n.Partitions
		},
		Publish: func(place *Place) { c.serving.Store(newServing(place, served)) },
	}.Run(ctx, c)
}

// Watcher asks the peers of each layout what they serve, until all have settled.
type Watcher[A any] struct {
	Call  rpc.Method[rpc.None, A]
	Peers func(*Place) []*layout.Node
	// Note is shown each answer or failure, and reports whether that peer has settled.
	Note func(*layout.Node, *A, error) (settled bool)
	// Publish is called after each round, and once for a layout that has no peer to ask.
	Publish func(*Place)
}

// Run returns when ctx ends. It calls the Watcher's functions from one task.
func (w Watcher[A]) Run(ctx context.Context, c *Cell) error {
	var place *Place
	var unsettled []*layout.Node
	for {
		if now := c.Place(); now != place {
			if place, unsettled = now, w.Peers(now); len(unsettled) == 0 {
				w.Publish(place)
			}
		}
		if asked := unsettled; len(asked) > 0 {
			answers, errs := make([]*A, len(asked)), make([]error, len(asked))
			_ = host.Each(c.env.Host, len(asked), len(asked), func(i int) error { // each has its own error
				answers[i], errs[i] = w.Call.Call(ctx, c.env.Net, asked[i].Name, &rpc.None{}, 2*watchPause)
				return nil
			})
			unsettled = nil
			for i, n := range asked {
				if !w.Note(n, answers[i], errs[i]) {
					unsettled = append(unsettled, n)
				}
			}
			w.Publish(place)
		}
		if err := host.Sleep(ctx, c.env.Host, watchPause); err != nil {
			return err
		}
	}
}
