package cell

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyferry.example/keyferry/kt"
)

// Every phone monitors the log's own records, in the same earlier trees. Gathering those paths for each phone would
// take a round of calls, all to the same few keepers. So a server keeps them. A path in an earlier tree never changes.

// mostCommonPaths take about a megabyte. Closing one record takes up to 150.
const mostCommonPaths = 1024

type pathCache = lru.TwoQueueCache[kt.PathQuery, kt.Path]

func newPathCache() *pathCache {
	cache, _ := lru.New2Q[kt.PathQuery, kt.Path](mostCommonPaths) // which fails only for a size below 1
	return cache
}

// Common returns a reader of the same paths as r, for a request about one of the log's own records in earlier trees.
func (r *Reader) Common() kt.PrefixReader { return commonPaths{r.cell.common, r.log, r} }

// commonPaths is a kt.PrefixReader that asks another only if its cache lacks a path.
type commonPaths struct {
	cache *pathCache
	log   kt.LogReader
	from  kt.PrefixReader
}

// ReadPaths keeps only paths that lead to their entries' roots, or one wrong answer of a peer would reach every phone.
func (c commonPaths) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	if c.recall(queries, paths) {
		return nil
	}
	if err := c.from.ReadPaths(queries, paths); err != nil {
		return err
	}
	for i, q := range queries {
		if path := paths[i]; rootOf(&path, &q.Key) == c.log.Entry(q.Entry).PrefixRoot {
			path.Siblings = slices.Clone(path.Siblings)
			c.cache.Add(q, path)
		}
	}
	return nil
}

func (c commonPaths) recall(queries []kt.PathQuery, paths []kt.Path) (all bool) {
	for i, q := range queries {
		kept, found := c.cache.Get(q)
		if !found {
			return false
		}
		kept.Siblings = append(paths[i].Siblings[:0], kept.Siblings...)
		paths[i] = kept
	}
	return true
}

// rootOf returns the root of the tree in which a key has a path.
func rootOf(path *kt.Path, key *kt.SearchKey) (root kt.Hash) {
	if path.HasLeaf {
		root = path.Leaf.Value()
	}
	for depth, sibling := range slices.Backward(path.Siblings) {
		children := [2]kt.Hash{sibling, sibling}
		children[key.Bit(depth)] = root
		root = kt.PrefixParent(&children[0], &children[1])
	}
	return root
}
