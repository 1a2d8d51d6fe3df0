package node

import (
	"cmp"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/lookup"
	"keyferry.example/keyferry/internal/transport/token"
)

// memoryPlan divides a node's memory. Each reserve is a part of the whole, up to a cap that the node's Reserves scale.
type memoryPlan deploy.Resources

func (p memoryPlan) reserve(divisor, most int64) int64 {
	return min(p.Memory/divisor, int64(cmp.Or(p.Reserves, 1)*float64(most)))
}

func (p memoryPlan) heapLimit() int64 { return p.Memory - p.reserve(16, 256<<20) }

// heapCeiling leaves a little for what the runtime does not count, such as the program's code.
func (p memoryPlan) heapCeiling() int64 { return p.Memory - p.reserve(32, 64<<20) }

// collectorsRoom is the garbage that a node can always make between two collections. A lookup
// server's data holds no pointers, so one collection a second costs it little.
func (p memoryPlan) collectorsRoom() int64 { return p.reserve(8, 768<<20) }

// tokens is the share for verified tokens.
func (p memoryPlan) tokens() int64 { return p.reserve(32, token.MostMemory) }

// gateway is the share for phones' connections and requests, in a lookup server or a replica that caches trails.
func (p memoryPlan) gateway() int64 { return p.reserve(4, 512<<20) }

// spare is what that leaves of the quarter which other replicas give to phones.
func (p memoryPlan) spare() int64 { return p.Memory/4 - p.gateway() }

// fileCache is how much of a replica's files a machine or container with some memory is thought to keep cached.
func (p memoryPlan) fileCache(usable int64) int64 {
	return min(max(usable-p.Memory, usable/4), usable/2)
}

// lookupCache is the most of a lookup server's budget that may go to popular labels.
func (p memoryPlan) lookupCache() int64 { return p.reserve(1, lookup.MostCacheBytes) }

// lookupBudget is what is left for a lookup server's store and the cache of its files, once the collector, the phones and their tokens have theirs.
func (p memoryPlan) lookupBudget() int64 {
	// The runtime collects 3% short of its limit. With every budget used up, a quarter of the usual room must remain below that.
	alive := min(p.heapLimit()-p.collectorsRoom(), p.heapCeiling()/100*97-p.collectorsRoom()/4)
	return alive - p.gateway() - p.tokens()
}

// mostLookupHeap is about what a busy lookup server's heap takes, garbage included, with its budget in so many parts.
func (p memoryPlan) mostLookupHeap(shares int64) int64 {
	log := lookup.Options{Budget: p.lookupBudget() / shares, MostCache: p.lookupCache()}
	return shares*log.MostHeap() + p.gateway() + p.tokens() + p.collectorsRoom()
}

// MostLookupHeap is what a lookup server with some setting of memory reports as the bound of its heap, if it serves one log or is shared by two.
func MostLookupHeap(memory int64, logs int) int64 {
	return memoryPlan{Memory: memory}.mostLookupHeap(int64(logs))
}

// memoryShares returns into how many equal parts a lookup server divides that budget. A shared server keeps
// a part for a second log from the start, so that adding the successor takes nothing from the running log.
func memoryShares(cluster *layout.Cluster, server string) int64 {
	if logs := len(cluster.Instances(server)); logs > 0 {
		return int64(max(logs, 2))
	}
	return 1
}
