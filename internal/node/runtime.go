package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/replica"
)

// limitRuntime fits the Go runtime to a node's resources, where the environment does not say otherwise.
// The heap may grow freely to nearly all of the memory. A replica's budgets can keep two thirds of
// that alive, and under a fixed lower limit the collector would run without a pause.
// A node's budgets do not fall while it runs, so neither does the limit.
func (n *node) limitRuntime() {
	r := n.folder.Resources(n.self.Name)
	r.Memory = max(r.Memory, n.memory)
	n.memory = r.Memory
	if os.Getenv("GOMEMLIMIT") == "" {
		limitHeap(n.self.Role, r)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMAXPROCS") == "" && r.Cores > 0 {
		runtime.GOMAXPROCS(r.Cores)
	}
}

// limitHeap bounds a node's garbage. A store's files are better off in the system's cache than garbage is in the heap,
// and a lookup server's heap has so few pointers that its collections cost little.
func limitHeap(role layout.Role, r deploy.Resources) {
	plan := memoryPlan(r)
	least, most := plan.collectorsRoom(), r.Memory
	switch role {
	case layout.Lookup:
		most = least
	case layout.Replica:
		most = 2 * least
	}
	keepCollectorsRoom(plan.heapLimit(), least, most, plan.heapCeiling())
}

// gatewayMemory is the share for phones' connections and requests. A replica needs the rest for its
// data, and one that caches trails or a lookup server nearly all. The registrar needs little,
// and each phone stays connected until a log has its statement.
func (n *node) gatewayMemory() int64 {
	plan := memoryPlan(n.folder.Resources(n.self.Name))
	switch {
	case n.self.Role == layout.Registrar:
		return plan.Memory / 4 * 3
	case n.self.Role == layout.Lookup, replica.CachesTrails(n.folder.Layout(), n.self):
		return plan.gateway()
	}
	return plan.Memory / 4
}
