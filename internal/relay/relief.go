package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A lost replica's lookups go to the few that share its labels. Where lookup cells are cut differently, those share other labels
// with further replicas, and pass some of their own on in turn. See journal/a-lost-replicas-lookups.md.

const (
	// reliefRings is how many times load is passed on. Each spreads it further, but moves more labels from the cache that knows them best.
	reliefRings = 2
	// reliefPasses bring the loads within a few hundredths of even.
	reliefPasses = 4
	// reliefDelay outlasts a false alarm, which is not worth a plan.
	reliefDelay = 100 * time.Millisecond
)

// relief has the latest reliefPlan, which is nil if no server is absent. Its readers take no lock.
type relief struct {
	planning sync.Mutex
	plan     atomic.Pointer[reliefPlan]
	watched  sync.Map // by URL
}

// reliefPlan says which runs of labels go to their second holders, though their first are present. It is never changed.
type reliefPlan struct {
	table  *table
	absent []string
	to     map[uint32]string // by route.RunOf
}

// watch probes a replica whose call was overtaken. It may get no other for a second, and its neighbours have no relief until it is absent.
func (l *log) watch(url string) {
	if !l.table.Load().borrows {
		return
	}
	if _, watched := l.relief.watched.LoadOrStore(url, true); watched {
		return
	}
	l.Host.Go(func() {
		defer l.relief.watched.Delete(url)
		began := l.Host.Uptime()
		if _, err := l.probe(url, rpc.SilentAfter); err != nil && !rpc.Answered(err) && !l.readers.Heard(url) && l.ctx.Err() == nil {
			l.suspect(url)
		}
		_ = host.Sleep(l.ctx, l.Host, began+time.Second-l.Host.Uptime()) // which only spaces the probes
	})
}

// planRelief brings the plan up to date with the absences and the table.
func (l *log) planRelief() {
	l.relief.planning.Lock()
	defer l.relief.planning.Unlock()
	plan := &reliefPlan{table: l.table.Load()}
	for _, a := range l.absences.all() {
		plan.absent = append(plan.absent, a.url)
	}
	slices.Sort(plan.absent)
	switch last := l.relief.plan.Load(); {
	case len(plan.absent) == 0 || !plan.table.borrows:
		l.relief.plan.Store(nil)
	case last == nil || last.table != plan.table || !slices.Equal(last.absent, plan.absent):
		plan.fill(func(url string) bool { return l.Region != "" && plan.table.regions[url] != l.Region })
		l.relief.plan.Store(plan)
	}
}

// reliefLoad is what a plan does to one server.
type reliefLoad struct {
	url    string
	absent bool
	gained int // runs, beyond its usual ones
	ring   int // 1 if it takes an absent server's runs, 2 if it takes those of such a server, and so on; or else 0
}

// fill sets p.to. Each server that has gained runs gives some of its own to their second holders, as long as those have gained fewer.
func (p *reliefPlan) fill(isDistant func(string) bool) {
	type choices struct {
		run           uint32
		first, second *reliefLoad
	}
	loads := map[string]*reliefLoad{}
	for _, url := range p.table.servers {
		loads[url] = &reliefLoad{url: url, absent: slices.Contains(p.absent, url)}
	}
	var (
		runs  []choices
		order []string
	)
	for run := range uint32(len(p.table.holders) * route.Runs) {
		order = slices.DeleteFunc(route.AppendForRun(order[:0], p.table.holders[run/route.Runs], run, 0), isDistant)
		present := slices.IndexFunc(order, func(url string) bool { return !loads[url].absent })
		if present < 0 {
			continue
		}
		taker := loads[order[present]]
		if present > 0 {
			taker.gained, taker.ring = taker.gained+1, 1
		} else if len(order) > 1 && !loads[order[1]].absent {
			runs = append(runs, choices{run, taker, loads[order[1]]})
		}
	}
	p.to = map[uint32]string{}
	for range reliefPasses {
		runs = slices.DeleteFunc(runs, func(r choices) bool {
			from, to := r.first, r.second
			if from.ring == 0 || from.ring > reliefRings || from.gained <= to.gained+1 {
				return false
			}
			if to.ring == 0 {
				to.ring = from.ring + 1
			}
			from.gained, to.gained, p.to[r.run] = from.gained-1, to.gained+1, to.url
			return true
		})
	}
}

// apply puts first, among a label's holders, any to which the plan gives its lookups.
func (r *relief) apply(t *table, hash *epoch.LabelHash, holders []string) {
	if plan := r.plan.Load(); plan != nil && plan.table == t {
		if i := slices.Index(holders, plan.to[route.RunOf(t.bits, hash)]); i > 0 {
			holders[0], holders[i] = holders[i], holders[0]
		}
	}
}
