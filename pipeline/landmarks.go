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
	// landmarkUses is how many answers name a landmark before its top is fetched, and the fewest before it is asked for again.
	landmarkUses = 64
	// The list of so many goes with every batch, in under 2 kB.
	mostLandmarks   = 160
	landmarkFetches = 8 // at once
	landmarkBytes   = nodeBytes << kt.LandmarkDepth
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
	fetching int
	used     time.Time
}

// landmarksWithin returns how many fit in their share of a transport's memory.
func landmarksWithin(memory int64) int { return int(min(memory/4/landmarkBytes, mostLandmarks)) }

func (l *landmarks) offer() *frontier {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.offered == nil || len(l.byName) > 0 && time.Since(l.used) > landmarkLife {
		l.byName, l.offered = map[kt.TopName]*namedTop{}, noFrontier
	}
	return l.offered
}

// use counts the names in an answer, and returns what is now worth fetching. Each must be ended with keep.
func (l *landmarks) use(names []kt.TopName) (wanted []*namedTop) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		n := l.byName[name]
		if n == nil && len(l.byName) == l.most {
			continue
		} else if n == nil {
			n = &namedTop{name: name, due: landmarkUses}
			l.byName[name] = n
		}
		if n.uses++; n.uses >= n.due && n.top == nil && !n.fetching && l.fetching < landmarkFetches {
			n.fetching, l.fetching, wanted = true, l.fetching+1, append(wanted, n)
		}
		l.used = time.Now()
	}
	return wanted
}

func (l *landmarks) keep(n *namedTop, reply *api.Reply) {
	var top *kt.Top
	if reply != nil {
		top = parseTop(reply, landmarkShape)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	n.fetching, n.due, l.fetching = false, n.uses+max(landmarkUses, n.uses/8), l.fetching-1
	if top != nil && top.Name() == n.name && top.Shape().Depth > 0 {
		n.top = top
		l.offered = newFrontier(slices.Collect(maps.Values(l.byName)))
	}
}
