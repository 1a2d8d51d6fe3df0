package overload

import (
	"runtime"

	"keyferry.example/keyferry/internal/testing/fleet/load"
)

// The drill's rates are for six cores, of which the generator needs four for three times the lookups.
// Fewer cores get less in proportion. More get the same, so that runs can be compared.
const fullCores = 6

func size() float64 { return min(float64(runtime.GOMAXPROCS(0))/fullCores, 1) }

// Mix returns the base load. Its lookups are a hundredth of a full-size directory's. The work that reaches the
// replicas is a thirtieth, since they would otherwise use too little of the least share that a node can be held to.
func Mix() load.Mix {
	mix, replicas := load.Usual(size()/100), load.Usual(size()/30)
	mix.Updates, mix.Monitors, mix.Connections = replicas.Updates, replicas.Monitors, mix.Lookups/20
	return mix
}

// MoveRate returns the labels that move in a second under that load.
func MoveRate() float64 { return 250 * size() }

// hurriedPart is the part of the labels that moves before the first strike, at the hurriedRate.
const hurriedPart = 0.25

func hurriedRate() uint64 { return uint64(16 * MoveRate()) }

// Veterans is how many accounts the drill needs that have thousands of versions.
const Veterans = 4

// Reserves scales the memory that a node keeps for requests, garbage and caches. A lookup server
// here gets about that part of the updates and the monitoring that one gets at full size.
const Reserves = 1.0 / 16

// Memory returns that of a node: room for a lookup server's data at a scale, and little more.
func Memory(scale float64) int64 { return int64(192+scale*96*1024) << 20 }
