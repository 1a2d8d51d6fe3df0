// Package plan sizes a cluster for a load and an age. It calls no node. journal/sizing-a-cluster.md explains the model.
package plan

import (
	"fmt"
	"math"
	"slices"

	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/node"
)

// The roles that a plan gives machines to. In a move, each machine of Replicas runs a replica of each log.
const (
	Replicas      = "replicas"
	LookupServers = "lookup servers"
	OldLookups    = "old log's lookup servers"
	NewLookups    = "new log's lookup servers"
	Sequencers    = "sequencers"
	Witnesses     = "witnesses"
)

const (
	cells = 3
	// leastServers lets a tier lose a server, and still hold each record twice.
	leastServers = 3
	// mostServers ends the search for a number of lookup servers.
	mostServers = 1000
	// usualPartitions is how many a replica should hold, so that a cell's shares are even.
	usualPartitions = 12
	// workingDisk is the bytes set aside for the system, the journal and files that are being rewritten.
	workingDisk = 2e9
)

// Tier is the machines of one role. Its sizes are for each machine.
type Tier struct {
	Role     string `json:"role"`
	Machines int    `json:"machines"`
	Cores    int    `json:"cores"`
	Memory   int64  `json:"memory_bytes"`
	// Setting is the cluster file's memory, for all the nodes on a machine together. The rest caches files.
	Setting int64 `json:"memory_setting_bytes"`
	// Disk holds Files, and room to spare.
	Files int64 `json:"files_bytes"`
	Disk  int64 `json:"disk_bytes"`
	// Limit is what fewer machines would lack: "processors", "memory", "disk" or "redundancy".
	Limit string `json:"limit"`
}

// Plan is a cluster that should carry a load.
type Plan struct {
	Load Load `json:"load"`
	// Mirror says that lookup servers answer the lookups. Otherwise the replicas do, with trails.
	Mirror bool `json:"lookup_servers"`
	// MirrorFits says that lookup servers could hold the log. A small load may still take fewer machines without them.
	MirrorFits    bool       `json:"mirror_fits"`
	Tiers         []Tier     `json:"tiers"`
	PartitionBits epoch.Bits `json:"partition_bits"`
	MoveRate      float64    `json:"move_rate"`
	// These are totals.
	Machines int   `json:"machines"`
	Cores    int   `json:"cores"`
	Memory   int64 `json:"memory_bytes"`
	Disk     int64 `json:"disk_bytes"`
	// Extrapolated lists the ways in which the load exceeds any that such a cluster has run.
	Extrapolated []string `json:"extrapolated"`
}

// For returns the layout with the fewest machines. A greater load only rules layouts out, so it never gets fewer.
func For(load Load) (*Plan, error) {
	l, err := load.checked()
	if err != nil {
		return nil, err
	}
	logs, voters, alone := l.logs(), l.replicas(false), l.replicas(true)
	layouts := [][]Tier{{voters, l.lookupServers(LookupServers, mirrorLookup, logs)}}
	if l.Move {
		layouts = [][]Tier{
			{voters, l.lookupServers(LookupServers, sharedLookup, logs)},
			// The new log has the whole load after the seal.
			{voters, l.lookupServers(OldLookups, oldLogLookup, logs[:1]), l.lookupServers(NewLookups, newLogLookup, logs[1:])},
		}
	}
	layouts = slices.DeleteFunc(append(layouts, []Tier{alone}), func(tiers []Tier) bool {
		return slices.ContainsFunc(tiers, func(t Tier) bool { return t.Machines == 0 })
	})
	if len(layouts) == 0 {
		return nil, fmt.Errorf("even cells of 4,096 replicas, which is the most, would lack %s: choose larger machines", alone.Limit)
	}
	best := slices.MinFunc(layouts, func(a, b []Tier) int { return machines(a) - machines(b) }) // the first of equals
	p := &Plan{Load: l, Mirror: len(best) > 1, MirrorFits: len(layouts[0]) > 1, MoveRate: l.moveRate(), PartitionBits: l.partitionBits(best[0].Machines / cells)}
	p.Tiers, p.Extrapolated = append(best, l.orderers()...), l.beyond(ranWithTrails, best[0].Files)
	if p.Mirror {
		p.Extrapolated = l.beyond(ranWithMirror, best[0].Files)
	}
	for _, t := range p.Tiers {
		p.Machines, p.Cores = p.Machines+t.Machines, p.Cores+t.Machines*t.Cores
		p.Memory, p.Disk = p.Memory+int64(t.Machines)*t.Memory, p.Disk+int64(t.Machines)*t.Disk
	}
	return p, nil
}

// partitionBits returns the default, or more if the log would be over half full or a cell's shares uneven.
func (l Load) partitionBits(width int) epoch.Bits {
	bits := epoch.Bits(8)
	for bits < epoch.MaxBits && (capacity(bits) < 2*uint64(l.Versions) || bits.All().Len() < usualPartitions*width) {
		bits++
	}
	return bits
}

func machines(tiers []Tier) (sum int) {
	for _, t := range tiers {
		sum += t.Machines
	}
	return sum
}

// need is what each machine of a tier must have: busy cores, bytes of heap and cache, and bytes of files.
type need struct {
	cores         float64
	memory, files int64
}

// fewest returns the tier with the least number of machines, in steps, that meets its need. It has none if no number up to most does.
func (l Load) fewest(t Tier, step, most int, memory int64, of func(machines int) need) Tier {
	t.Cores, t.Memory, t.Limit = l.Cores, l.Memory, "redundancy"
	for n := leastServers; n <= most; n += step {
		each := of(n)
		t.Files, t.Disk = each.files, int64(float64(each.files)/mostFull)+workingDisk
		switch {
		case each.cores > mostBusy*float64(l.Cores):
			t.Limit = "processors"
		case each.memory > memory:
			t.Limit = "memory"
		case t.Disk > l.Disk:
			t.Limit = "disk"
		default:
			t.Machines = n
			return t
		}
	}
	return t
}

// lookupServers sizes the servers of some logs, for a lookup that takes so many seconds.
func (l Load) lookupServers(role string, lookup float64, logs []status.Footprint) Tier {
	shares := 1
	if role == LookupServers { // a shared server keeps room for a second log from the start
		shares = 2
	}
	setting := int64(float64(shares) * lookupHeapPart * float64(l.Memory))
	following := mirrorLeaf * (l.Updates + float64(len(logs))*l.moveRate())
	return l.fewest(Tier{Role: role, Setting: setting}, 1, mostServers, int64(mostCached*float64(l.Memory)), func(servers int) need {
		each := need{cores: following + lookup*l.Lookups/float64(servers), memory: node.MostLookupHeap(setting, shares)}
		for _, log := range logs {
			each.memory += log.LookupCache(layout.RecordCopies(servers), servers)
			each.files += log.LookupDisk(layout.RecordCopies(servers), servers)
		}
		return each
	})
}

// replicas sizes three voting cells, which may also answer the lookups.
func (l Load) replicas(answer bool) Tier {
	logs, partitions := l.logs(), epoch.MaxBits.All().Len()
	busy := votersUpdate*l.Updates + votersMove*l.moveRate()
	setting := int64(float64(len(logs)) * voterHeapPart * float64(l.Memory))
	if answer {
		reads := trailsLookup*l.Lookups + trailsMonitoring*float64(l.Accounts)
		if l.Move {
			reads *= trailsInMove
		}
		busy += reads
		setting = min(int64(l.Cores)*trailsHeapPerCore, int64(trailsHeapPart*float64(l.Memory)))
	}
	return l.fewest(Tier{Role: Replicas, Setting: setting}, cells, cells*partitions, l.Memory, func(replicas int) need {
		part := math.Ceil(float64(partitions)/float64(replicas/cells)) / float64(partitions) // of the fullest
		each := need{cores: busy * part / cells, memory: setting}
		for _, log := range logs {
			each.files += log.ReplicaDisk(part)
			if answer {
				each.memory += int64(float64(log.Versions) * stripedLeafBytes * part / cells)
			}
		}
		return each
	})
}

// orderers returns each log's sequencers and witnesses. They keep no labels, so the log's age does not size them.
// Their disks are an allowance, and no measurement.
func (l Load) orderers() []Tier {
	each, cores := leastServers*len(l.logs()), 2
	if l.Updates+l.moveRate() > smallSequencerWrites {
		cores = 4
	}
	const limit, disk = "redundancy", 10e9
	return []Tier{
		{Role: Sequencers, Machines: each, Cores: cores, Memory: int64(cores) * 4 << 30, Setting: int64(cores) * 2 << 30, Disk: disk, Limit: limit},
		{Role: Witnesses, Machines: each, Cores: 1, Memory: 1 << 30, Setting: 256 << 20, Disk: workingDisk, Limit: limit},
	}
}
