package relay

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// log is all that a relay knows of one log. It lasts from revision to revision.
type log struct {
	*Relay
	name   string
	config *kt.Configuration
	id     kt.Hash

	table     atomic.Pointer[table]
	placement atomic.Pointer[epoch.PlacementKey] // zeros until a server has said, which costs each request a hop at most
	asked     atomic.Bool                        // a request for its routes has ended
	renewed   atomic.Pointer[instant]            // when a ready server was last asked for routes, or nil
	latest    atomic.Uint64                      // the size of the largest head that a server has shown
	mark      atomic.Pointer[headMark]
	turn      atomic.Uint32 // spreads the requests that any server can answer
	recent    route.RecentLabels
	demand    demand
	absences  absences
	relief    relief
	restUntil atomic.Int64    // the uptime before which no near stand-in is asked first
	ctx       context.Context // ends with the relay

	// An update's wait and its failure say little of how its server reads, so the two are judged apart.
	readers, writers rpc.Peers
	kept             kept
}

// instant is one moment by both clocks.
type instant struct {
	uptime time.Duration
	wall   time.Time
}

func newLog(ctx context.Context, r *Relay, name string, config *kt.Configuration) *log {
	l := &log{Relay: r, ctx: ctx, name: name, config: config, id: config.Hash()}
	l.readers.Host, l.writers.Host = r.Host, r.Host
	if r.Region != "" {
		l.readers.Distant, l.writers.Distant = l.distant, l.distant
	}
	l.placement.Store(new(epoch.PlacementKey))
	l.mark.Store(new(headMark))
	l.kept.init(chain.TopicSealed.Label(l.id), chain.TopicSuccessor.Label(l.id))
	return l
}

func (l *log) distant(url string) bool { return l.table.Load().regions[url] != l.Region }

// age returns the time since a ready server was last asked for routes, by whichever clock says more.
func (l *log) age() time.Duration {
	const never = 100 * 365 * 24 * time.Hour
	renewed := l.renewed.Load()
	if renewed == nil {
		return never
	}
	return max(l.Host.Uptime()-renewed.uptime, l.Host.Now().Round(0).Sub(renewed.wall))
}

// leased reports whether the edge knows the log's token keys well enough to take a server's place in checking them.
// Otherwise it passes each phone's own token on, and answers nothing by itself.
func (l *log) leased() bool { return l.age() < Lease }

func (l *log) sawHead(size kt.Size) {
	for before := l.latest.Load(); uint64(size) > before && !l.latest.CompareAndSwap(before, uint64(size)); {
		before = l.latest.Load()
	}
	if mark := l.mark.Load(); size > mark.size {
		if now := l.Host.Uptime(); now-mark.seen >= lateAge {
			l.mark.CompareAndSwap(mark, &headMark{size: size, seen: now, aged: mark.size})
		}
	}
}

// A server is late if it lacks lateHeads heads, and one that the edge saw lateAge ago. A replica may answer
// at the head before its latest, and before a seal there are many heads a second.
const (
	lateHeads = 3
	lateAge   = 500 * time.Millisecond
)

// headMark is a head that the edge first saw at some uptime, and the size of one that it had seen lateAge before that.
type headMark struct {
	size, aged kt.Size
	seen       time.Duration
}

// lateBelow returns the size that a server must have reached not to be late.
func (l *log) lateBelow() kt.Size {
	return min(l.mark.Load().aged, max(kt.Size(l.latest.Load())+1, lateHeads)-lateHeads)
}

// table is one revision's Shares, as URLs. It is never changed.
type table struct {
	bits    epoch.Bits
	servers []string
	regions map[string]string // by server
	all     ring
	near    ring       // the servers of the edge's region, or all if that has none
	holders [][]string // by partition
	trails  bool       // see Shares.Trails
	borrows bool       // see Shares.Borrows
	mirrors bool       // see Shares.Mirrors
}

// ring is a list twice over, so that each rotation of the list is a slice of it.
type ring []string

func newRing(urls []string) ring { return slices.Concat(urls, urls) }

func (r ring) from(n uint32) []string {
	size := uint32(len(r) / 2)
	return r[n%size:][:size]
}

func newTable(s *Shares, region string) *table {
	t := &table{bits: s.PartitionBits, regions: map[string]string{}, trails: s.Trails, borrows: s.Borrows, mirrors: s.Mirrors}
	for _, server := range s.Servers {
		t.servers, t.regions[server.URL] = append(t.servers, server.URL), server.Region
	}
	for _, indexes := range s.Holders {
		urls := make([]string, len(indexes))
		for i, index := range indexes {
			urls[i] = t.servers[index]
		}
		t.holders = append(t.holders, urls)
	}
	t.all = newRing(t.servers)
	t.near = slices.DeleteFunc(slices.Clone(t.all), func(url string) bool { return t.regions[url] != region })
	if region == "" || len(t.near) == 0 {
		t.near = t.all
	}
	return t
}

// anyServer chooses the server for a request that all can answer. The proof from an old head reads the log tree's file
// near that head. So every edge sends a stretch of old heads to the same server, and the others need not cache that stretch.
func (l *log) anyServer(held kt.Size) uint32 {
	const stretch = 1 << 16 // entries, which take 3 MB
	if held > 0 && uint64(held)+2*stretch < l.latest.Load() {
		return uint32(held / stretch)
	}
	return l.turn.Add(1)
}

// tiers returns the servers to ask about a label, the preferred first: its holders, and behind them all the others, which stand in
// while the holders are down. The hash is nil for a request that every server can answer.
//
// Every edge prefers the same holder, so that only one server caches the label, and checks its owner's token. Only for a
// popular label do edges prefer different holders. A lookup prefers another holder to one whose window is full, unless
// servers cache trails. There each holder would come to cache every label, and the misses would make all of them slow.
func (l *log) tiers(hash *epoch.LabelHash, held kt.Size, popular bool, class *rpc.Class, room *tierRoom) []rpc.Tier {
	t := l.table.Load()
	if hash == nil {
		return append(room.tiers[:0], rpc.Tier{Nodes: t.all.from(l.anyServer(held)), Class: class})
	}
	var shift uint32
	if popular {
		shift = uint32(l.Order)
	}
	holders := route.AppendPreferred(room.holders[:0], t.holders[t.bits.OfLabel(*hash)], t.bits, hash, shift)
	l.relief.apply(t, hash, holders)
	others := rpc.Tier{Nodes: t.all.from(binary.BigEndian.Uint32(hash[4:]) + uint32(l.Order)), Class: class}
	warm := class.Timed && t.trails && !popular
	if class.Timed && !warm && l.Full != nil {
		first := max(slices.IndexFunc(holders, func(url string) bool { return !l.Full(url) }), 0)
		holders[0], holders[first] = holders[first], holders[0]
	}
	return append(room.tiers[:0], rpc.Tier{Nodes: holders, Class: class, Warm: warm}, others)
}

// spread counts a lookup. If its label has more than the holders could bear, it returns a few of a stretch of near servers, which borrow the record.
func (l *log) spread(hash *epoch.LabelHash, popular bool) []string {
	t := l.table.Load()
	if !t.borrows && !t.mirrors {
		return nil
	}
	share := l.demand.note(hash, l.Host.Uptime())
	if t.mirrors { // whose lenders are the voters
		share /= 2
	}
	if share == 0 || !popular {
		return nil
	}
	wide := widthFor(share, len(t.near)/2, t.nearHolders(hash))
	if wide == 0 {
		return nil
	}
	return t.near.from(binary.BigEndian.Uint32(hash[4:])>>1 + l.turn.Add(1)%uint32(wide))[:min(wide, 4)]
}

// tierRoom is the memory for one result of tiers.
type tierRoom struct {
	tiers   [3]rpc.Tier
	holders [4]string
}
