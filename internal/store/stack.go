package store

import (
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/labels"
	"keyferry.example/keyferry/kt"
)

// mostLayers bounds the files that a read of one label searches.
const mostLayers = 1 + labels.MostDeltas

// openContent opens those of a partition's layers that are among the given files, which are in order.
func openContent(disk host.Disk, bits epoch.Bits, p epoch.Partition, names []string) (*content, error) {
	c := newContent(bits, p)
	for depth := range mostLayers {
		name := layerFile(p, depth)
		if _, found := slices.BinarySearch(names, name); !found {
			continue
		}
		if err := c.openLayer(disk, name, depth); err != nil {
			c.release()
			return nil, err
		}
	}
	return c, nil
}

// openLayer adds a layer, unless it is a delta that a merge has already taken in.
func (c *content) openLayer(disk host.Disk, name string, depth int) (err error) {
	defer c.blame(&err)
	l, err := openLayer(disk, name, depth)
	if err != nil {
		return err
	}
	defer l.release()
	if depth > 0 && l.size <= c.size() {
		c.litter = append(c.litter, name)
		return nil
	}
	return c.share([]*layer{l})
}

// share adds open layers to a content that is not in use yet.
func (c *content) share(layers []*layer) (err error) {
	defer checked.Catch(checked.Watch(), &err)
	for _, l := range layers {
		checked.Require(l.bits == c.bits && l.partition == c.partition, "its file holds another partition")
		checked.Require(l.depth == len(c.layers) && (l.depth == 0 || l.below == c.top().id), "a delta does not fit the file below it")
		c.root, c.tally = l.state.Root, labels.Tally{Digest: checked.Digest(l.state.Digest), Census: l.state.Census}
		c.tree.Stack(l.mapped, &l.tree, l.size)
		c.labels.Stack(l.mapped, &l.labels, &l.guide)
		l.users.Add(1)
		c.layers = append(c.layers, l)
	}
	return nil
}

func (c *content) top() *layer { return c.layers[len(c.layers)-1] }

// size returns the size that the files are as of.
func (c *content) size() kt.Size {
	if len(c.layers) == 0 {
		return 0
	}
	return c.top().size
}

func (c *content) outdated() bool { return len(c.layers) > 0 && c.layers[0].labels.Outdated }

func (c *content) deltas() []*layer { return c.layers[min(1, len(c.layers)):] }

// deadBytes returns about how much smaller a new base would be than the layers. Each tree node in a
// delta supersedes one below it, and nothing else is stored twice.
func (c *content) deadBytes() (total int64) {
	for _, l := range c.deltas() {
		total += l.parts[treeNodes].to - l.parts[treeNodes].from
	}
	return total
}

// scrubLayers verifies every byte of some layers.
func scrubLayers(layers []*layer, pace checked.Pace) error {
	for _, l := range layers {
		if err := l.scrub(pace); err != nil {
			return err
		}
	}
	return nil
}
