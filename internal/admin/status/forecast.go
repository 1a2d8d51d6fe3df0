package status

import (
	"cmp"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
)

// What a store takes, as docs/performance.md and internal/store/README.md give it.
const (
	entryBytes     = 48.5    // of the log tree, on every replica
	versionBytes   = 426     // beside the value, where labels have several versions
	copyBytes      = 475     // beside the value, for a label's only version
	tombstoneBytes = 500     // with its value
	recordBytes    = 450     // on a lookup server's disk, beside the value
	earlierBytes   = 142     // the same for an earlier version
	deadAllowance  = 9.0 / 8 // files hold dead bytes until they are merged
)

// fairSample is how many labels must have moved for the new log's records to be typical.
const fairSample = 100

// Forecast is what the rest of a move would take.
type Forecast struct {
	Labels uint64 `json:"labels"`
	// Least is the time that the leases and the rate impose. Busy replicas make it longer.
	Least time.Duration `json:"least_ns"`
	Disks []Disk        `json:"disks"` // of the replicas and lookup servers that answered
	// Memory has those of the read tiers that answered.
	Memory []Memory `json:"memory"`
	// Silent are the replicas and lookup servers that did not.
	Silent []string `json:"silent"`
}

// Disk is an estimate of how much one server's files would grow, and the room that they have.
type Disk struct {
	Node   string `json:"node"`
	Log    string `json:"log"`
	Growth uint64 `json:"growth_bytes"`
	Free   uint64 `json:"free_bytes"`
	// Trouble says why a lookup server cannot answer monitoring, which a move adds to.
	Trouble string `json:"trouble,omitempty"`
}

// Spare returns the bytes that would be left, which are negative if the disk would fill.
func (d Disk) Spare() int64 { return int64(d.Free) - int64(d.Growth) }

// Err refuses a move that would fill a disk, outgrow a lookup server's memory, or leave a lookup server's monitoring to the replicas.
func (f *Forecast) Err() error {
	for _, d := range f.Disks {
		if d.Trouble != "" {
			return api.Errorf(api.Unfinished, "%s is %s", d.Node, d.Trouble)
		}
		if d.Spare() < 0 {
			return api.Errorf(api.Unfinished, "the disk of %s would fill: add room or servers, or move a smaller share", d.Node)
		}
	}
	for _, m := range f.Memory {
		if !m.fits() {
			return api.Errorf(api.Unfinished, "%s would lack %s of memory by the end of the move, since it would need %s and has %s: "+
				"give its machine more, lower its setting memory, %s, or move a smaller share or more slowly", m.Node, Gigabytes(m.Lacks()), Gigabytes(m.Needs()), Gigabytes(m.Has), m.remedy())
		}
	}
	return nil
}

// Forecast estimates the move between two logs, given the progress that it would have under its new plan.
func (r *Report) Forecast(from, to *layout.Log, p operator.Progress) Forecast {
	f := Forecast{Labels: uint64(max(float64(p.Total)*p.Until/100-float64(p.Moved), 0)), Memory: []Memory{}, Silent: []string{}}
	if f.Labels > 0 {
		f.Least = time.Duration(float64(f.Labels) / float64(p.Limit) * float64(time.Second))
	}
	if p.Fenced == 0 {
		f.Least += from.IdleLease
	}
	nodes, grown := r.byName(), map[volume]int64{}
	f.addDisks(from, nodes, tombstoneBytes)
	f.addLookups(from, nodes, 0, grown)
	f.addDisks(to, nodes, copyBytes+meanValue(from, nodes))
	record := meanRecord(from, nodes)
	if p.Moved >= fairSample { // the old log's records are then partly tombstones, which are smaller than what is left to move
		record = max(record, meanRecord(to, nodes))
	}
	f.addLookups(to, nodes, record, grown)
	f.addMemory(r, from, 0, p.Limit)
	f.addMemory(r, to, record, p.Limit)
	return f
}

// Gigabytes formats one of a forecast's sizes.
func Gigabytes[N int64 | uint64](bytes N) string { return fmt.Sprintf("%.2f GB", float64(bytes)/1e9) }

// volume is a disk that several logs of a shared lookup server may fill together.
type volume struct {
	process string
	device  uint64
}

// addLookups gives each server a version for every label that moves, and a record of some bytes for those in its share.
func (f *Forecast) addLookups(log *layout.Log, nodes map[string]*Node, record int64, grown map[volume]int64) {
	for _, server := range log.Lookups {
		room := nodes[server.Name].Memory
		if room == nil {
			f.Silent = append(f.Silent, server.Name)
			continue
		}
		usage := cmp.Or(nodes[server.Name].Usage, new(deploy.Usage))
		on := volume{process: server.Process()}
		if !usage.HasMirrorData { // which all its logs share, wherever their own folders are
			on.device = usage.Volume
		}
		grown[on] += room.Growth(int64(f.Labels), int64(f.Labels), record, !usage.HasMirrorData)
		growth, free := grown[on], max(room.Usable()-room.Held, 0)
		f.Disks = append(f.Disks, Disk{server.Name, log.Name, uint64(growth), uint64(free), room.Trouble()})
	}
}

// meanRecord returns what a label of a log would take in a lookup server, by the log's own if it has one.
func meanRecord(log *layout.Log, nodes map[string]*Node) int64 {
	for _, server := range log.Lookups {
		if room := nodes[server.Name].Memory; room != nil && room.Records > 0 {
			return room.MeanRecord()
		}
	}
	return recordBytes + int64(meanValue(log, nodes))
}

func (f *Forecast) addDisks(log *layout.Log, nodes map[string]*Node, bytesPerLabel float64) {
	for _, replica := range log.Replicas() {
		usage := nodes[replica.Name].Usage
		if usage == nil {
			f.Silent = append(f.Silent, replica.Name)
			continue
		}
		growth := float64(f.Labels) * share(log, replica) * bytesPerLabel * deadAllowance
		f.Disks = append(f.Disks, Disk{replica.Name, log.Name, uint64(growth), usage.DiskFree + usage.OverflowFree, ""})
	}
}

func share(log *layout.Log, replica *layout.Node) float64 {
	return float64(replica.Partitions.Len()) / float64(log.PartitionBits.All().Len())
}

// meanValue infers the length of a value from the size of the stores, since nothing counts it.
func meanValue(log *layout.Log, nodes map[string]*Node) float64 {
	var bytes, values float64
	for _, replica := range log.Replicas() {
		n := nodes[replica.Name]
		if n.Replica == nil || n.State != "ready" {
			continue
		}
		census, held := n.Replica.Census, share(log, replica)
		bytes += float64(n.Replica.DiskBytes) - entryBytes*float64(n.Replica.Head.Size) - versionBytes*float64(census.Versions)*held
		values += float64(census.Versions-(census.Labels-census.Live)) * held
	}
	return max(bytes, 0) / max(values, 1)
}
