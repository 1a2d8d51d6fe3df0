package deploy

import (
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Vitals is answered by every node, whatever its role and state. A sequencer's folder asks before it is reseeded, and a server while it lacks token keys.
var Vitals = rpc.Method[rpc.None, Usage]{Name: "vitals", Foreign: true, Callers: []layout.Role{layout.Viewer, layout.Sequencer, layout.Replica, layout.Lookup}}

// Usage is a node's process as it sees itself.
type Usage struct {
	PID      int       `json:"pid"`
	Started  time.Time `json:"started"`
	Clock    time.Time `json:"clock,omitzero"` // as it answers; release 0.7.0 does not say
	Release  string    `json:"release"`
	Ready    bool      `json:"ready"`
	Data     string    `json:"data"`      // its folder
	DiskFree uint64    `json:"disk_free"` // bytes, there
	// DiskDays is how long that will last at the recent rate. It is nil if the disk is not filling, or the node has only just started.
	DiskDays *float64 `json:"disk_days,omitempty"`
	LogRoom  *LogRoom `json:"log_room,omitempty"`    // from a replica of a log that is not sealed
	Revision uint64   `json:"revision"`              // of the deployment, as it last read it
	Digest   string   `json:"digest,omitempty"`      // of that revision
	Bare     string   `json:"bare_digest,omitempty"` // see Revision
	Logs     []string `json:"logs,omitempty"`        // that it has; release 0.4.0 does not say
	// OverflowFree is the free bytes on a replica's second volume.
	OverflowFree uint64 `json:"overflow_free,omitempty"`
	// Volume identifies the data folder's volume, so folders that may fill together have equal numbers. It is zero if that is not known.
	Volume uint64 `json:"volume,omitempty"`
	// HasMirrorData says that a lookup server has a second folder, and so keeps no history outside its share.
	HasMirrorData bool `json:"has_mirror_data,omitempty"`
	// MirrorInMemory says that the second folder is on tmpfs.
	MirrorInMemory bool `json:"mirror_in_memory,omitempty"`
	// UsableMemory is the memory of a lookup server's or a replica's machine, or its container's limit if that is less. MostHeap is about
	// what its heap takes of that in a move, garbage included. Release 0.6.1 says neither.
	UsableMemory int64 `json:"usable_memory,omitempty"`
	MostHeap     int64 `json:"most_heap,omitempty"`
	// Trouble is why it cannot take up the files that it has been given.
	Trouble string `json:"config_trouble,omitempty"`
	// LacksSigner says that a replica or lookup server could not start again, since its signer failed when it last tried that.
	LacksSigner bool `json:"lacks_signer,omitempty"`
	// LacksTokenKeys says that it serves phones, and has not fetched the account service's keys for an hour, or ever.
	LacksTokenKeys bool `json:"lacks_token_keys,omitempty"`
	// KnowsSharing is always true. The commands of 0.6.1 take a node that does not say so for one of 0.5.0.
	KnowsSharing bool `json:"knows_sharing,omitempty"`
	// Idle is why an instance in a shared lookup server is not running: the operator has stopped it, or it has failed.
	// An instance reports its own start, readiness, folder and traffic. The other figures are the whole process's.
	Idle string `json:"idle,omitempty"`

	Load
	// Earlier is the load of a few seconds ago. It is nil unless the node serves phones, and has run for that long.
	Earlier *EarlierLoad `json:"earlier,omitempty"`
	// Cores is how many the process may use at once. Release 0.6.1 does not say.
	Cores int `json:"cores,omitempty"`

	RSS        int64 `json:"rss"` // with the pages of mapped files; zero where the system does not tell
	PeakRSS    int64 `json:"peak_rss"`
	Heap       int64 `json:"heap"`
	LiveHeap   int64 `json:"live_heap,omitempty"` // at the last collection
	Memory     int64 `json:"memory,omitempty"`    // that the node is given; release 0.5.0 does not say
	Goroutines int   `json:"goroutines"`
	// MajorFaults counts the process's page faults that waited for a disk. DiskRead is the bytes that disks have read for it, faults included.
	MajorFaults int64 `json:"major_faults,omitempty"`
	DiskRead    int64 `json:"disk_read,omitempty"`
}

// Load holds the counts from which a node's rates are found.
type Load struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	MachineUse
	// StalledSeconds is the time for which a process that serves phones could not run, in spells of over 50 ms.
	StalledSeconds float64 `json:"stalled_seconds,omitempty"`
	Traffic        Traffic `json:"traffic"`
}

// EarlierLoad is a node's Load as it was some time ago.
type EarlierLoad struct {
	Age time.Duration `json:"age_ns"`
	Load
}

func (u *Usage) revision() Revision { return Revision{u.Revision, u.Digest, u.Bare} }

// LogRoom is how many more versions a log takes, and how long that will last at the recent rate.
type LogRoom struct {
	Versions uint64   `json:"versions"`
	Days     *float64 `json:"days,omitempty"` // nil if it is not filling, or that is not known yet
}

// Traffic counts phones' requests since a node started.
type Traffic struct {
	Answered  uint64 `json:"answered"`
	Refused   uint64 `json:"refused"`
	BytesSent uint64 `json:"bytes_sent"`
	// Searches counts those answered, and SearchesLocal those of them that took no call to another server.
	Searches      uint64 `json:"searches"`
	SearchesLocal uint64 `json:"searches_local"`
	// Lookups counts the single lookups whose results it proved. Release 0.6.1 does not say.
	Lookups uint64 `json:"lookups,omitempty"`
	// BadTokens counts the refusals of a token.
	BadTokens uint64 `json:"bad_tokens,omitempty"`
	// Shed counts the refusals of searches and updates for lack of processors or memory.
	Shed uint64 `json:"shed,omitempty"`
	// EdgesShed counts the like refusals that edges have told it of. They may have been meant for any server, or made by one.
	EdgesShed uint64 `json:"edges_shed,omitempty"`
	// Updates counts the phones' writes that it took, and Questions the proofs that it made for monitoring.
	// Both include those that another server passed on to it, and leave out those that it passed on.
	Updates   uint64 `json:"updates,omitempty"`
	Questions uint64 `json:"monitor_questions,omitempty"`
	// VoterReads counts the calls that a lookup server made to replicas for phones' reads.
	VoterReads uint64 `json:"voter_reads,omitempty"`
	// Waits counts searches by how long they took: Waits[i] took at most WaitBounds[i] and more than
	// the bound before it. The last count is of those that took longer still.
	Waits      []uint64        `json:"waits,omitempty"`
	WaitBounds []time.Duration `json:"wait_bounds,omitempty"`
	// UpdateWaits and MonitorWaits count updates and monitoring's requests by the same bounds.
	UpdateWaits  []uint64 `json:"update_waits,omitempty"`
	MonitorWaits []uint64 `json:"monitor_waits,omitempty"`
}
