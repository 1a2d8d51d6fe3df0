package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// stockLimit is how long a silent replica holds up a survey.
const stockLimit = time.Second

// stock is what a replica can give to a copy. Asking for it costs the replica nothing.
type stock struct {
	head   *epoch.Head // the latest, or nil
	epochs kt.Size     // with one that awaits its head
	held   epoch.Range
	lacks  []epoch.Partition // those of held whose files it has found damaged

	// keeps is the part of held that it is not giving up. Only a vouch says that this is sound.
	keeps epoch.Range
}

func (s *stock) Code(c *wire.Codec) {
	headed := s.head != nil
	if c.Bool(&headed); headed {
		s.head = cmp.Or(s.head, new(epoch.Head))
		s.head.Code(c)
	}
	wire.Uint(c, &s.epochs)
	s.held.Code(c)
	wire.Slice(c, &s.lacks, func(p *epoch.Partition, c *wire.Codec) { wire.Uint(c, p) })
	s.keeps.Code(c)
}

func (s *stock) heads() kt.Size {
	if s.head == nil {
		return 0
	}
	return s.head.Size()
}

func (s *stock) lends(p epoch.Partition) bool {
	return s.held.Contains(p) && !slices.Contains(s.lacks, p)
}

// offers reports whether it claims to keep some partitions, with so many epochs.
func (s *stock) offers(part epoch.Range, epochs kt.Size) bool {
	return s.keeps.Covers(part) && s.has(part, epochs)
}

// has reports whether it claims to hold some partitions, with so many epochs.
func (s *stock) has(part epoch.Range, epochs kt.Size) bool {
	return s.held.Covers(part) && s.epochs >= epochs && !slices.ContainsFunc(s.lacks, part.Contains)
}

// source is a replica that has said what it has.
type source struct {
	name string // empty for the replica that copies
	*stock
}

func (d Donors) stockOf(ctx context.Context, name string) (*stock, error) {
	return stockCall.Call(rpc.WhileHeard(ctx, longestClone), d.Net, name, &rpc.None{}, stockLimit)
}

// InStep is how many heads a replica may trail another by merely because it was asked a moment earlier.
const InStep = 2

// survey returns the replicas that answer, furthest first. Those that are in step keep their order,
// which shares out the copying.
func (d Donors) survey(ctx context.Context, names []string) []source {
	sources := make([]source, len(names))
	_ = host.Each(d.Host, len(names), len(names), func(i int) error { // a silent one is left out
		s, err := d.stockOf(ctx, names[i])
		if err == nil {
			sources[i] = source{names[i], s}
		}
		return err
	})
	sources = slices.DeleteFunc(sources, func(s source) bool { return s.stock == nil })
	var latest kt.Size
	for _, s := range sources {
		latest = max(latest, s.epochs)
	}
	lag := func(s source) kt.Size { return max(latest-s.epochs, InStep) }
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(lag(a), lag(b)) })
	return sources
}

// reach returns the greatest size that, for each of some partitions, one of the sources has a head of.
func reach(sources []source, r epoch.Range) kt.Size {
	sizes := make([]kt.Size, r.Len())
	for i := range sizes {
		for _, s := range sources {
			if s.held.Contains(r.First + epoch.Partition(i)) {
				sizes[i] = max(sizes[i], s.heads())
			}
		}
	}
	return slices.Min(sizes)
}

// Ahead returns the replicas that have a head past some size, each with the partitions that it really holds, and
// the size up to which they together hold a range. It returns none unless that size is greater.
func (d Donors) Ahead(ctx context.Context, replicas []*layout.Node, r epoch.Range, size kt.Size) (ahead []*layout.Node, reached kt.Size) {
	sources := d.survey(ctx, layout.Names(replicas))
	reached = reach(sources, r)
	for _, s := range sources {
		if min(s.heads(), reached) > size {
			ahead = append(ahead, s.node())
		}
	}
	return ahead, reached
}

// WithEpoch returns the replicas that have at least so many epochs, each with the partitions that it really holds.
func (d Donors) WithEpoch(ctx context.Context, replicas []*layout.Node, epochs kt.Size) (nodes []*layout.Node) {
	for _, s := range d.survey(ctx, layout.Names(replicas)) {
		if s.epochs >= epochs {
			nodes = append(nodes, s.node())
		}
	}
	return nodes
}

func (s source) node() *layout.Node {
	return &layout.Node{Identity: layout.Identity{Name: s.name}, Partitions: s.held}
}
