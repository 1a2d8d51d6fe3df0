package paged

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

// drawnLog is a log of the fleet's accounts, with their versions, times and values, that no replica holds.
// Its VRF proofs are random bytes of the true length, so it is quick to make, and no phone could verify it.
type drawnLog struct {
	people    population.Population
	placement epoch.PlacementKey
	proofSize int
	pastSize  kt.Size // one entry, and no label, if the log has no past
	// filler is the leaves of no label in each shard. A log that has some is built with no history.
	filler int
}

func (d *drawnLog) hash(a population.Account) epoch.LabelHash {
	return d.placement.Hash(d.people.Label(a))
}

func (d *drawnLog) pastVersions(a population.Account) kt.Version {
	if d.pastSize == 1 {
		return 0
	}
	return kt.Version(d.people.Versions(a))
}

func (d *drawnLog) step(a population.Account, v kt.Version) kt.Step {
	random, proof := rand.NewPCG(uint64(a), uint64(v)), make([]byte, 0, d.proofSize+8)
	for len(proof) < d.proofSize {
		proof = le.AppendUint64(proof, random.Uint64())
	}
	key, quick := vrf.QuickOutput(proof[:d.proofSize])
	if !quick {
		key = sha256.Sum256(proof)
	}
	return kt.Step{Version: v, Key: kt.SearchKey(key), Proof: proof[:d.proofSize]}
}

// value has a byte in place of the envelope.
func (d *drawnLog) value(a population.Account, v kt.Version) []byte {
	return append(d.people.Value(a, population.Serial(v)), 0)
}

func (d *drawnLog) leaf(a population.Account, v kt.Version, value []byte) kt.Leaf {
	return kt.Leaf{Key: d.step(a, v).Key, Commitment: kt.Commit(kt.Opening{}, d.people.Label(a), v, value)}
}

// timestamp spreads the past over 18 months, and has later entries a second apart.
func (d *drawnLog) timestamp(p kt.Position) kt.Timestamp {
	past := min(kt.Size(p), d.pastSize)
	return kt.Timestamp(1e12 + 1000*(past*population.PastSeconds/d.pastSize+kt.Size(p)-past))
}

// drawnDonor answers a loader and a backfill as the replicas of a drawn log would.
type drawnDonor struct {
	*drawnLog
	Source // of which only shards is called
	config Config
	leaves [][]drawnVersion       // by the shard of the key
	labels [][]population.Account // of the share, by shard and in order of hash
	roots  map[kt.Position]kt.Hash
}

type drawnVersion struct{ account, version uint32 }

func newDrawnDonor(log *drawnLog, config Config) *drawnDonor {
	const accountsPerJob = 1 << 14
	bits := shardBits(config.Bits)
	d := &drawnDonor{drawnLog: log, config: config, leaves: make([][]drawnVersion, 1<<bits), labels: make([][]population.Account, 1<<bits), roots: map[kt.Position]kt.Hash{}}
	locks := make([]sync.Mutex, 1<<bits)
	inParallel(int(d.people.Accounts/accountsPerJob)+1, func(job int) {
		for a := population.Account(job * accountsPerJob); a < min(d.people.Accounts, population.Account(job+1)*accountsPerJob); a++ {
			for v := range d.pastVersions(a) {
				shard := bits.OfKey(new(d.step(a, v).Key))
				locks[shard].Lock()
				d.leaves[shard] = append(d.leaves[shard], drawnVersion{uint32(a), uint32(v)})
				locks[shard].Unlock()
			}
			if hash := d.hash(a); d.pastVersions(a) > 0 && config.Share.Has(config.Bits, hash) {
				shard := bits.OfLabel(hash)
				locks[shard].Lock()
				d.labels[shard] = append(d.labels[shard], a)
				locks[shard].Unlock()
			}
		}
	})
	inParallel(len(d.labels), func(shard int) {
		slices.SortFunc(d.labels[shard], func(a, b population.Account) int { return d.hash(a).Compare(d.hash(b)) })
	})
	return d
}

func inParallel(jobs int, do func(int)) {
	must(0, host.Each(host.OS{}, jobs, runtime.GOMAXPROCS(0), func(i int) error { do(i); return nil }))
}

// Entry has a prefix root only if searches read it.
func (d *drawnDonor) Entry(p kt.Position) kt.LogEntry {
	return kt.LogEntry{Timestamp: d.timestamp(p), PrefixRoot: d.roots[p]}
}

func (*drawnDonor) Subtree(int, uint64) kt.Hash { return kt.Hash{} }

func (d *drawnDonor) shards(context.Context, epoch.Partition) func(*shardsRequest) (shardCopies, error) {
	return func(q *shardsRequest) (shardCopies, error) {
		copied, leaves := shardCopy{recordsAt: q.size}, make(stamped.Leaves, len(d.leaves[q.first]))
		for i, drawn := range d.leaves[q.first] {
			a, v := population.Account(drawn.account), kt.Version(drawn.version)
			leaves[i] = &stamped.Leaf{Leaf: d.leaf(a, v, d.value(a, v)), Added: uint32(d.people.Schedule(a).Second(v) * uint64(d.pastSize) / population.PastSeconds)}
		}
		for random := rand.New(rand.NewPCG(uint64(q.first), 0)); len(leaves) < len(d.leaves[q.first])+d.filler; {
			l, bits := &stamped.Leaf{Added: random.Uint32N(uint32(d.pastSize))}, shardBits(d.config.Bits)
			binary.BigEndian.PutUint64(l.Key[:], uint64(q.first)<<(64-bits)|random.Uint64()>>bits)
			le.PutUint64(l.Key[8:], random.Uint64())
			leaves = append(leaves, l)
		}
		slices.SortFunc(leaves, func(a, b *stamped.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		for _, l := range leaves {
			copied.addLeaf(l)
		}
		for _, a := range d.labels[q.first] {
			r := Record{count: d.pastVersions(a), value: d.value(a, d.pastVersions(a)-1)}
			r.layOutRungs()
			for i := range r.rungs {
				r.rungs[i].setStep(new(d.step(a, r.rungs[i].version)))
			}
			copied.addRecord(d.hash(a), wire.Append(nil, &r))
		}
		return shardCopies{copied}, nil
	}
}

// Call answers versionsCall.
func (d *drawnDonor) Call(_ context.Context, _, _ string, request []byte, _ time.Duration) ([]byte, error) {
	var q versionsRequest
	var page versionsPage
	must(0, wire.Parse(request, &q))
	bits := shardBits(d.config.Bits)
	for _, labels := range d.labels[bits.OfLabel(q.from.Hash) : (d.config.Bits.OfLabel(q.from.Hash)+1)<<(bits-d.config.Bits)] {
		for _, a := range labels[sort.Search(len(labels), func(i int) bool { return d.hash(labels[i]).Compare(q.from.Hash) >= 0 }):] {
			at := tree.Place{Hash: d.hash(a)}
			if at.Hash == q.from.Hash {
				at = q.from
			}
			for last := d.pastVersions(a) - 1; at.Version < last; at.Version++ {
				v := version{rung: rung{version: at.Version}, value: d.value(a, at.Version)}
				if v.setStep(new(d.step(a, at.Version))); !page.add(at, v.appendTo(nil)) {
					return wire.Append(nil, &page), nil
				}
			}
		}
	}
	return wire.Append(nil, &page), nil
}

// load is Load, but that it makes the head from the partitions once they are built.
func (d *drawnDonor) load() {
	head := &epoch.Head{Header: epoch.Header{Position: d.pastSize.Last(), Timestamp: d.timestamp(d.pastSize.Last())}}
	l := &loader{host: host.OS{}, config: d.config, from: d, size: head.Size(), entries: kt.SearchEntries(d, d.pastSize, d.config.Window)}
	must(0, l.planHistory(d, head))
	build := func(config tree.Config, p epoch.Partition, content tree.Content) error {
		content.History = content.History && d.filler == 0
		return l.build(config, p, content)
	}
	must(0, host.Each(l.host, 1<<d.config.Bits, l.tasks(), func(p int) error { return l.copyPartition(context.Background(), epoch.Partition(p), build) }))
	built := must(tree.Open(l.host, d.config.diskOf, tree.Config{Bits: d.config.Bits, Range: d.config.Bits.All(), Workers: d.config.Loaders}))
	defer built.Close()
	for _, entry := range l.entries {
		d.roots[entry] = built.Top(entry).Root()
	}
	log := must(logfile.Open(d.config.Disk, 0))
	defer log.Close()
	for log.Size() < d.pastSize {
		if log.Append(d.Entry(kt.Position(log.Size()))); log.Size()%entriesPerFlush == 0 {
			must(0, log.Flush())
		}
	}
	head.Root, head.States = log.Root(), statesOf(built.Top(head.Position), d.config.Bits)
	must(0, log.Flush())
	must(0, journal.Restart(d.config.Disk, head, nil))
}

func statesOf(top *epoch.Top, bits epoch.Bits) []epoch.State {
	states := make([]epoch.State, 1<<bits)
	for p := range states {
		states[p].Root = top.Node(len(states) + p)
	}
	return states
}
