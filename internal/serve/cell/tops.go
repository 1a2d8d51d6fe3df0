package cell

import (
	"cmp"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Remember keeps the top of a confirmed head.
func (c *Cell) Remember(head *epoch.Head) { c.tops.remember(head.Position, head.Top()) }

// startPaths takes every path through its entry's top, and sets r.ended.
func (r *Reader) startPaths(queries []kt.PathQuery, paths []kt.Path) error {
	r.ended = slices.Grow(r.ended[:0], len(queries))[:len(queries)]
	g := gathering{Reader: r, queries: queries, paths: paths}
	for i := range queries {
		if !g.start(i) {
			g.waiting = append(g.waiting, i)
		}
	}
	if len(g.waiting) == 0 {
		return nil
	}
	return new(g).run() // a copy, so that a proof whose tops are all cached allocates nothing
}

// gathering starts the paths whose tops are not cached, with the help of the whole cell.
type gathering struct {
	*Reader
	queries []kt.PathQuery
	paths   []kt.Path
	waiting []int // indexes of queries, in order of entry
}

// start starts a query's path, and reports whether it could: its top must be in the cache or the file.
func (g *gathering) start(i int) (found bool) {
	q := &g.queries[i]
	if top := g.cell.tops.get(q.Entry); top != nil {
		g.ended[i] = top.Descend(&q.Key, &g.paths[i])
		return true
	}
	g.ended[i], found = g.cell.topFile.descend(q.Entry, &q.Key, &g.paths[i])
	return found
}

const (
	// mostFilingRounds bounds the rounds of calls that one proof spends on tops for others.
	mostFilingRounds = 2
	// unspread is how many of the latest entries a peer may not have reached.
	unspread = 4
)

// fileRuns gives the file of tops the runs of the waiting entries, from the latest, as far as it will take them.
func (g *gathering) fileRuns() error {
	file, rounds := g.cell.topFile, 0
	local := file != nil && g.cell.holdsAll()
	for _, query := range slices.Backward(g.waiting) {
		entry := g.queries[query].Entry
		if _, found := file.descend(entry, &g.queries[query].Key, &g.paths[query]); found { // by now
			continue
		}
		entries := file.claim(entry, max(entry.Size(), g.Size-min(g.Size, unspread)), local)
		if len(entries) == 0 {
			continue
		}
		all := g.cell.Place().Log.PartitionBits.All()
		w := newTopWriter(all.Len())
		err := g.join(rootsRequest{entries: entries, partitions: all}, func(_ kt.Position, top *epoch.Top) { w.add(top) })
		file.add(entries, w)
		if rounds++; err != nil || !local && rounds == mostFilingRounds {
			return err
		}
	}
	return nil
}

// run gathers in full only the tops that are worth keeping. Catching up on an update needs some
// twenty that no other phone wants, and of those a few hashes will do.
func (g *gathering) run() error {
	slices.SortFunc(g.waiting, func(a, b int) int { return cmp.Compare(g.queries[a].Entry, g.queries[b].Entry) })
	if err := g.fileRuns(); err != nil {
		return err
	}
	g.waiting = slices.DeleteFunc(g.waiting, g.start)
	if err := g.cacheTops(slices.DeleteFunc(g.awaited(), func(entry kt.Position) bool { return !g.cell.tops.admit(entry) })); err != nil {
		return err
	}
	g.waiting = slices.DeleteFunc(g.waiting, g.start)
	return g.gather(g.awaited(), g.searched())
}

// awaited returns the entries of the waiting queries, once each.
func (g *gathering) awaited() []kt.Position {
	entries := make([]kt.Position, len(g.waiting))
	for i, query := range g.waiting {
		entries[i] = g.queries[query].Entry
	}
	return slices.Compact(entries)
}

func (g *gathering) searched() []epoch.Partition {
	bits, partitions := g.cell.Place().Log.PartitionBits, make([]epoch.Partition, len(g.waiting))
	for i, query := range g.waiting {
		partitions[i] = bits.OfKey(&g.queries[query].Key)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

func (g *gathering) gather(all []kt.Position, searched []epoch.Partition) error {
	for entries := range slices.Chunk(all, gatherLimit) {
		q := rootsRequest{entries, g.cell.Place().Log.PartitionBits.All(), searched}
		err := g.join(q, func(entry kt.Position, top *epoch.Top) {
			if g.descend(entry, top); searched == nil {
				g.cell.tops.add(entry, top.Clone())
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// askCell returns one answer for each run of partitions that one server holds.
func (g *gathering) askCell(q rootsRequest) ([]rootsAnswer, error) {
	if g.cell.holdsAll() { // nothing is waited for, so the request keeps its turn
		g.cell.prefetchRoots(g.ctx, []rootsRequest{q}, g.turn)
		share, err := g.cell.answerRoots(g.ctx, &q, g.turn)
		return []rootsAnswer{share}, err
	}
	shares := make([]rootsAnswer, q.partitions.Len()) // by each run's first partition
	job := Scatter{
		Pieces:    Count(len(shares)),
		Partition: func(p int) epoch.Partition { return epoch.Partition(p) },
		Patience:  patience[g.lane],
		class:     &g.cell.classes[g.lane],
		Do: func(group Group, limit time.Duration) error {
			runs := runsOf(group.Members)
			answers, err := g.ask(group.Holder, q, runs, limit)
			for i := 0; err == nil && i < len(runs); i++ {
				shares[runs[i].First] = answers[i]
			}
			return err
		},
	}
	err := g.aside(func() error { return g.cell.Scatter(g.ctx, job) })
	return slices.DeleteFunc(shares, func(share rootsAnswer) bool { return share == nil }), err
}

// runsOf returns the fewest ranges that make up some partitions, which ascend.
func runsOf(partitions []int) (runs []epoch.Range) {
	for _, p := range partitions {
		if last := len(runs) - 1; last >= 0 && runs[last].End == epoch.Partition(p) {
			runs[last].End++
		} else {
			runs = append(runs, epoch.Partition(p).Range())
		}
	}
	return runs
}

// ask has one server answer q for each of some runs.
func (g *gathering) ask(holder string, q rootsRequest, runs []epoch.Range, limit time.Duration) ([]rootsAnswer, error) {
	c, shares := g.cell, make([]rootsAnswer, len(runs))
	requests := make([]rootsRequest, len(runs))
	for i, run := range runs {
		requests[i] = rootsRequest{q.entries, run, q.searched}
	}
	if holder == c.env.Self.Name {
		return shares, c.answerAllRoots(g.ctx, g.lane, requests, func(i int, answer rootsAnswer) { shares[i] = answer })
	}
	asked := make(blobs, len(runs))
	for i := range requests {
		asked[i] = wire.Append(nil, &requests[i])
	}
	answers, index, err := c.batcher(route{holder, g.lane, forTops}).Join(g.ctx, asked, limit)
	if err != nil {
		return nil, err
	}
	for i, answer := range answers[index] {
		if wire.Parse(answer, &shares[i]) != nil || !shares[i].fits(len(q.entries), c.Place().Log.PartitionBits.All()) {
			return nil, api.Errorf(api.Unavailable, "%s gave roots that were not asked for", holder)
		}
	}
	return shares, nil
}

func (a rootsAnswer) fits(entries int, all epoch.Range) bool {
	outside := func(n topNode) bool { return n.node == 0 || n.node >= 2*all.Len() }
	return len(a) == entries && !slices.ContainsFunc(a, func(nodes []topNode) bool { return slices.ContainsFunc(nodes, outside) })
}

// join shows use the top of each entry of a request, once it has compared that with the log. It holds only during the call.
func (g *gathering) join(q rootsRequest, use func(kt.Position, *epoch.Top)) error {
	shares, err := g.askCell(q)
	if err != nil {
		return err
	}
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	j.reset(q.partitions)
	for i, entry := range q.entries {
		for _, share := range shares {
			j.apply(share[i])
		}
		// Trees only grow, so a top that is right at two entries is right at those between.
		if i+1 == len(q.entries) || slices.ContainsFunc(shares, func(share rootsAnswer) bool { return len(share[i])+len(share[i+1]) > 0 }) {
			if g.turn.Yield(); j.top.Root() != g.log.Entry(entry).PrefixRoot {
				return api.Errorf(api.Unavailable, "the cell's roots do not add up to entry %d", entry)
			}
		}
		use(entry, j.top)
	}
	return nil
}

func (g *gathering) descend(entry kt.Position, top *epoch.Top) {
	first, _ := slices.BinarySearchFunc(g.waiting, entry, func(i int, entry kt.Position) int { return cmp.Compare(g.queries[i].Entry, entry) })
	for _, i := range g.waiting[first:] {
		if g.queries[i].Entry != entry {
			return
		}
		g.ended[i] = top.Descend(&g.queries[i].Key, &g.paths[i])
	}
}
