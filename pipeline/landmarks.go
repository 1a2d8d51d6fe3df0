package pipeline

import (
	"maps"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

const (
	// A top is fetched once landmarkUses answers have named it, which is about how many it takes to save its bytes.
	landmarkUses = 512
	// The first answers to a crowd name dozens together, and a top is as long as five of them. So landmarkGap answers come between
	// two fetches. Several may be under way, since a server that is busy with a crowd is slow to read them.
	landmarkGap, landmarksAtOnce = 16, 4
	// The list of so many goes with every batch, in under 2 kB.
	mostLandmarks = 160
	landmarkBytes = nodeBytes << kt.LandmarkDepth
	// All are dropped once no answer has named any for this long.
	landmarkLife = 10 * time.Minute
)

var landmarkShape = kt.TopShape{Depth: kt.LandmarkDepth}

// landmarks is the tops of a sealed log's entries at which all its phones close it.
type landmarks struct {
	most int

	mu       sync.Mutex
	byName   map[kt.TopName]*namedTop
	offered  *frontier
	fetching []*namedTop
	answers  int // that have named any since the last fetch began
	used     time.Time
}

// landmarksWithin returns how many fit in their share of a transport's memory.
func landmarksWithin(memory int64) int { return int(min(memory/4/landmarkBytes, mostLandmarks)) }

func newOffer(named []*namedTop) *frontier {
	f := newFrontier(named)
	f.list = kt.ListLandmarks(f.held)
	return f
}

func (l *landmarks) offer() *frontier {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.offered == nil || len(l.byName) > 0 && time.Since(l.used) > landmarkLife {
		l.byName, l.offered = map[kt.TopName]*namedTop{}, newOffer(nil)
	}
	return l.offered
}

// use counts the names in an answer, and returns what is now worth fetching. Each must be ended with keep.
func (l *landmarks) use(names []kt.TopName) (wanted []*namedTop) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var best *namedTop
	for _, name := range names {
		n := l.byName[name]
		if n == nil && len(l.byName) == l.most {
			continue
		} else if n == nil {
			n = &namedTop{name: name}
			l.byName[name] = n
		}
		if n.uses++; n.top == nil && n.uses >= landmarkUses && (best == nil || n.uses > best.uses) && !slices.Contains(l.fetching, n) {
			best = n
		}
		l.used = time.Now()
	}
	if l.answers += min(len(names), 1); best == nil || len(l.fetching) == landmarksAtOnce || l.answers < landmarkGap {
		return nil
	}
	l.fetching, l.answers = append(l.fetching, best), 0
	return []*namedTop{best}
}

func (l *landmarks) keep(n *namedTop, reply *api.Reply) {
	var top *kt.Top
	if reply != nil {
		top = parseTop(reply, landmarkShape)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fetching = slices.DeleteFunc(l.fetching, func(other *namedTop) bool { return other == n })
	n.uses = 0 // so that one which cannot be had keeps no other waiting
	if top != nil && top.Name() == n.name && top.Shape().Depth > 0 {
		n.top = top
		l.offered = newOffer(slices.Collect(maps.Values(l.byName)))
	}
}
