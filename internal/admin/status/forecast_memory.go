package status

import (
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// journal/a-lookup-servers-memory.md has the measurements behind these figures.
const (
	// cachedLeafBytes is what a search may read of a leaf and the hashes above it, in a large log.
	cachedLeafBytes = 81
	// freshLabelBytes is the most heap that a moved label takes in one log, until a sweep reaches it.
	freshLabelBytes = 1500
	// mostDiskReads is how many reads a second a move may newly ask of a lookup server's disk. It is a tenth of what a slow SSD makes.
	mostDiskReads = 2000
)

// Memory is an estimate of what one process of a read tier needs of its machine at the end of a move, for all its logs.
type Memory struct {
	Node string `json:"node"`
	// Has is the machine's memory, or the container's limit if that is less.
	Has int64 `json:"has_bytes"`
	// Heap and Mirror cannot leave memory. Mirror is zero unless mirror_data is on tmpfs.
	Heap   int64 `json:"heap_bytes"`
	Mirror int64 `json:"mirror_bytes"`
	// Files is the other leaves and the records, which searches read from the disk if they are not cached.
	Files int64 `json:"files_bytes"`

	// lacksNow and filesNow are Lacks and Files before the move.
	lacksNow, filesNow int64
	// pace is the searches and the moved labels in a second. Each reads about one page of Files.
	pace float64
	// inCell says that the server is a replica of a lookup cell.
	inCell bool
}

// remedy says how a server that does not fit could be given less to hold.
func (m Memory) remedy() string {
	if m.inCell {
		return "add replicas to its cell"
	}
	return "give each log its own lookup servers, replace them by lookup cells"
}

// Needs returns the memory in which no search would wait for the disk.
func (m Memory) Needs() int64 { return m.Heap + m.Mirror + m.Files }

// Lacks returns how much of that the server would not have. It is negative if there is some to spare.
func (m Memory) Lacks() int64 { return m.Needs() - m.Has }

// fits reports whether the server would go on answering as it does. One that already reads a third as much of its files
// from the disk is sized for that, and so is one that is too quiet for the reads to matter.
func (m Memory) fits() bool {
	if m.Heap+m.Mirror > m.Has {
		return false
	}
	uncached, uncachedNow := float64(m.Lacks())/float64(m.Files+1), float64(m.lacksNow)/float64(m.filesNow+1)
	return m.pace*uncached <= mostDiskReads || uncached <= 3*uncachedNow
}

// holding is what one server of a read tier holds of a log.
type holding struct {
	leaves, recordBytes int64
	// These are the parts of all labels whose leaves it holds, and whose records.
	leafShare, recordShare float64
}

// holdingOf returns false for a server that has not said what it holds. A replica's records are taken to have some bytes each.
func holdingOf(log *layout.Log, server *layout.Node, said *Node, record int64) (_ holding, known bool) {
	if server.Role == layout.Replica && said.Replica != nil {
		census, part := said.Replica.Census, share(log, server)
		return holding{int64(part * float64(census.Versions)), int64(part * float64(census.Labels) * float64(record)), part, part}, true
	}
	if room := said.Memory; room != nil {
		return holding{room.Leaves, room.RecordBytes, 1, float64(room.Share) / float64(room.Partitions)}, true
	}
	return holding{}, false
}

// addFiles counts what searches read of one log, once some further labels have each added a leaf and a record of some bytes.
func (m *Memory) addFiles(held holding, labels, record int64, mirrorInMemory bool) {
	inShare := func(bytes int64) int64 { return int64(float64(bytes) * held.recordShare) }
	leaves, leavesNow := (held.leaves+int64(float64(labels)*held.leafShare))*cachedLeafBytes, held.leaves*cachedLeafBytes
	m.lacksNow += leavesNow + held.recordBytes
	if mirrorInMemory {
		m.Mirror, leaves, leavesNow = m.Mirror+leaves-inShare(leaves), inShare(leaves), inShare(leavesNow)
	}
	m.Files += leaves + held.recordBytes + inShare(labels*record)
	m.filesNow += leavesNow + held.recordBytes
}

// addMemory gives each server of a log's read tier its share of a leaf and of a record of some bytes, for every label that moves.
// It passes over a server of 0.6.1, which does not say what it has.
func (f *Forecast) addMemory(r *Report, log *layout.Log, record int64, limit uint64) {
	nodes, labels := r.byName(), float64(f.Labels)
	heldRecord := meanRecord(log, nodes)
	for _, server := range log.ReadTier() {
		held, known := holdingOf(log, server, nodes[server.Name], heldRecord)
		usage := nodes[server.Name].Usage
		if !known || usage == nil || usage.UsableMemory == 0 {
			continue
		}
		i := slices.IndexFunc(f.Memory, func(m Memory) bool { return m.Node == server.Process() })
		if i < 0 {
			i = len(f.Memory)
			f.Memory = append(f.Memory, Memory{
				Node: server.Process(), Has: usage.UsableMemory, Heap: usage.Heap, lacksNow: usage.Heap - usage.UsableMemory,
				pace: float64(limit) * held.leafShare, inCell: server.Role == layout.Replica,
			})
		}
		m := &f.Memory[i]
		m.addFiles(held, int64(labels), record, usage.MirrorInMemory)
		m.Heap = min(m.Heap+int64(labels)*freshLabelBytes, max(usage.MostHeap, usage.Heap))
		m.pace += float64(usage.Traffic.Searches) / max(r.Time.Sub(usage.Started).Seconds(), 1)
	}
}
