package plan

// Each figure here was measured, and stands once with its source in the journal. Processor time is in seconds of one core,
// with the kernel's and the test network's part.
const (
	// A lookup on lookup servers, with the monitoring and syncs that the fleet sends beside it, and the time that the hosts withheld.
	// Then the same in a move, on the old log's own servers and on the new one's (the-story-on-200-cores.md).
	mirrorLookup, oldLogLookup, newLogLookup = 225e-6, 235e-6, 150e-6
	// The same on shared servers (mirror-against-trails.md).
	sharedLookup = 350e-6
	// A new leaf, on every lookup server: 1.4 cores for the two leaves of each of 35,000 moved labels (a-lookup-servers-memory.md).
	mirrorLeaf = 20e-6

	// A lookup on replicas: 23.5 cores for 22,000 lookups and their updates (an-eighth-with-trails.md).
	trailsLookup = 1020e-6
	// An account's monitoring there, in each second. This is a floor: 9.5 cores did not keep up with 5 million accounts (sizing-a-cluster.md).
	trailsMonitoring = 9.5 / 5e6
	// How much dearer a move makes both: 27.8 cores against 19.1 (mirror-against-trails.md).
	trailsInMove = 1.5
	// What replicas cache of each leaf, all cells together (stripes.md).
	stripedLeafBytes = 100
	// Such a replica's setting of memory: 5 GiB of a machine with 2 cores and 8 GiB (an-eighth-with-trails.md).
	trailsHeapPerCore, trailsHeapPart = 5 << 29, 5.0 / 8

	// An update and a moved label, on three cells of voters together (an-eighth-of-the-grown-log.md and mirror-against-trails.md).
	votersUpdate, votersMove = 3e-3, 800e-6
	// The setting of memory for each log: 3 of 16 GiB on a lookup server, and 3 of 8 on a voter (deploy/fleet/quarter.toml and 268.toml).
	lookupHeapPart, voterHeapPart = 3.0 / 16, 3.0 / 8

	// A move has taken 20 minutes, on voters that were full at 32,000 labels a second by its end (the-story-on-200-cores.md).
	moveSeconds, fastestMove = 1500, 32_000
	// Sequencers of 2 cores carried a move and updates of 7,500 writes a second, and those of 4 the full size (quarter.toml and 268.toml).
	smallSequencerWrites = 7500
)

// A plan leaves slack. Read tiers that were up to 69% busy carried their load, and those at 79% and 83% did not.
// With a third to spare, two cells also carry a dead replica's lookups. Memory held with 20% to spare, and not with none.
const mostBusy, mostCached, mostFull = 2.0 / 3, 0.82, 0.8

// The largest loads that have run on separate machines, with lookup servers (200.toml) and without (grown-eighth.toml).
var (
	ranWithMirror = Load{Accounts: 40e6, Versions: 200e6, Lookups: 200_000, Updates: 3000, ValueBytes: 141, Cores: 8, Memory: 32 << 30, Move: true}
	ranWithTrails = Load{Accounts: 5e6, Versions: 250e6, Lookups: 22_000, Updates: 375, ValueBytes: 141, Cores: 2, Memory: 8 << 30}
)

// ranReplicaFiles is the most that a replica has held on a machine of its own (grown-eighth.toml).
const ranReplicaFiles = 27e9
