package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"keyferry.example/keyferry/internal/layout"
)

// limitRuntime fits the Go runtime to a node's resources, where the environment does not say otherwise.
// The heap may grow freely to nearly all of the memory. A replica's budgets can keep two thirds of
// that alive, and under a fixed lower limit the collector would run without a pause.
// A node's budgets do not fall while it runs, so neither does the limit.
func (n *node) limitRuntime() {
	r, role := n.folder.Resources(n.self.Name), n.self.Role
	r.Memory = max(r.Memory, n.memory)
	n.memory = r.Memory
	if os.Getenv("GOMEMLIMIT") == "" {
		limit, least, most := heapLimit(r.Memory), collectorsRoom(r.Memory), r.Memory
		switch role { // their files are better off in the system's cache than garbage is in the heap
		case layout.Lookup:
			limit, most = limit-2*least, 3*least
		case layout.Replica:
			most = 2 * least
		}
		keepCollectorsRoom(limit, least, most, heapCeiling(r.Memory))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMAXPROCS") == "" && r.Cores > 0 {
		runtime.GOMAXPROCS(r.Cores)
	}
}

func heapLimit(memory int64) int64 { return memory - min(memory/16, 256<<20) }

// heapCeiling leaves a little for what the runtime does not count, such as the program's code.
func heapCeiling(memory int64) int64 { return memory - min(memory/32, 64<<20) }

// gatewayMemory is the share for phones' connections and requests. A replica needs the rest for its
// data, and a lookup server nearly all. The registrar needs little, and each phone stays connected
// until a log has its statement.
func (n *node) gatewayMemory() int64 {
	memory := n.folder.Resources(n.self.Name).Memory
	switch n.self.Role {
	case layout.Registrar:
		return memory / 4 * 3
	case layout.Lookup:
		return lookupGatewayMemory(memory)
	}
	return memory / 4
}

func lookupGatewayMemory(memory int64) int64 { return min(memory/4, 512<<20) }

// lookupBudget is what is left for a lookup server's data, once the collector, the phones and their tokens have theirs.
func lookupBudget(memory int64) int64 {
	// The runtime collects 3% short of its limit. With every budget used up, a quarter of the usual room must remain below that.
	alive := min(heapLimit(memory)-collectorsRoom(memory), heapCeiling(memory)/100*97-collectorsRoom(memory)/4)
	return alive - lookupGatewayMemory(memory) - tokensMemory(memory)
}
