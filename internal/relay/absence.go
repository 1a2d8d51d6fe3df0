package relay

import (
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A server that seems to be down, behind or loading is absent. The edge sends it no phone's request, and asks it for routes
// until those show it ready and up to date. It then gets its labels back one after another, so that its caches can fill.

const (
	// An absent server is asked at once, and then after pauses that double from the first to the longest.
	firstPause, longestPause = 50 * time.Millisecond, 500 * time.Millisecond
	// A server's return takes as long as its absence did, up to longestReturn. So a false alarm costs two round trips.
	longestReturn = 5 * time.Second
)

// absence is that of one server, in uptimes. Its return runs from back to whole, which are zero until that has begun.
type absence struct {
	url                string
	since, back, whole time.Duration
}

// absences is safe for concurrent use, and its readers take no lock.
type absences struct {
	changing sync.Mutex
	list     atomic.Pointer[[]absence]
}

func (s *absences) all() []absence {
	if list := s.list.Load(); list != nil {
		return *list
	}
	return nil
}

// has reports whether a server is absent, and has not begun to return.
func (s *absences) has(url string) bool {
	return slices.ContainsFunc(s.all(), func(a absence) bool { return a.url == url && a.whole == 0 })
}

// change lets edit alter a server's absence, which is zero if it has none, and say whether to keep it.
func (s *absences) change(url string, edit func(*absence) (keep bool)) {
	s.changing.Lock()
	defer s.changing.Unlock()
	var a absence
	list := slices.Clone(s.all())
	if i := slices.IndexFunc(list, func(a absence) bool { return a.url == url }); i >= 0 {
		a = list[i]
		list = slices.Delete(list, i, i+1)
	}
	if edit(&a) {
		list = append(list, a)
	}
	s.list.Store(&list)
}

// passedOver returns the servers that a request should not go to, given those that hold its label.
//
// If no holder is present, one that is returning will do. Failing that, a lookup server stands in, unless most of them are absent.
// The rest would then lose their own labels' lookups to the borrowing, so the holders are asked all the same.
func (l *log) passedOver(hash *epoch.LabelHash, holders []string) (urls []string) {
	all := l.absences.all()
	if len(all) == 0 {
		return nil
	}
	now, t := l.Host.Uptime(), l.table.Load()
	lot := uint8(l.turn.Load())
	if hash != nil {
		lot = hash[15]
	}
	var returning []string
	for _, a := range all {
		if a.whole == 0 {
			urls = append(urls, a.url)
		} else if now < a.back+(a.whole-a.back)*time.Duration(lot)/256 {
			returning = append(returning, a.url)
		}
	}
	isHolder := func(url string) bool { return slices.Contains(holders, url) }
	switch {
	case slices.ContainsFunc(holders, func(url string) bool { return !slices.Contains(urls, url) && !slices.Contains(returning, url) }):
		return append(urls, returning...)
	case slices.ContainsFunc(returning, isHolder), t.mirrors && 2*len(urls) <= len(t.servers):
		return urls
	case len(urls) >= len(t.servers):
		return nil
	}
	return slices.DeleteFunc(urls, isHolder)
}

// suspect makes a server absent, unless it is.
func (l *log) suspect(url string) {
	if l.absences.has(url) {
		return
	}
	now, fresh := l.Host.Uptime(), false
	l.absences.change(url, func(a *absence) bool {
		if fresh = a.url == "" || a.whole != 0; fresh {
			*a = absence{url: url, since: min(now, 2*now-a.whole)} // what was left of a return is still to come
		}
		return true
	})
	if fresh {
		l.Host.Go(func() { l.awaitReturn(url) })
		l.Host.Go(func() {
			if host.Sleep(l.ctx, l.Host, reliefDelay) == nil {
				l.planRelief()
			}
		})
	}
}

// awaitReturn sees one absence to its end.
func (l *log) awaitReturn(url string) {
	seen, pause := kt.Size(l.latest.Load()), firstPause
	for l.trusted().logs[l.name] == l && slices.Contains(l.table.Load().servers, url) && !l.isPresent(url, max(seen, l.lateBelow(), 1)) {
		if l.planRelief(); host.Sleep(l.ctx, l.Host, pause) != nil { // the table may have changed
			return
		}
		pause = min(2*pause, longestPause)
	}
	_, _ = l.readers.Judge(l.ctx, url, nil), l.writers.Judge(l.ctx, url, nil) // which forget its failures
	now, whole := l.Host.Uptime(), time.Duration(0)
	l.absences.change(url, func(a *absence) bool {
		whole = now + min(now-a.since, longestReturn) + 1
		a.back, a.whole = now, whole
		return true
	})
	_ = host.Sleep(l.ctx, l.Host, whole-now) // nothing is left to do if the relay ends
	l.absences.change(url, func(a *absence) bool { return a.url != "" && a.whole != whole })
	l.planRelief()
}

// isPresent asks a server whether it is ready, and has a head of some size. One that is too busy to say, or refuses the edge's token, is left to its answers to phones.
func (l *log) isPresent(url string, due kt.Size) bool {
	reply, err := l.probe(url, pollLimit)
	if err != nil {
		return rpc.Answered(err) && !mayDifferElsewhere(err) && api.ReasonOf(err) != api.UnknownPath
	}
	var routes Routes
	return json.Unmarshal(reply.Body, &routes) == nil && routes.Log == l.name && routes.Size >= due
}

func (l *log) probe(url string, limit time.Duration) (*api.Reply, error) {
	return l.Send(l.ctx, url, &api.Request{Op: api.OpRoutes, Body: requestAfter(l.Cluster(), 0), Token: l.OwnToken()}, limit)
}
