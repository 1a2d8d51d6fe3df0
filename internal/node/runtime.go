package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"keyferry.example/keyferry/internal/deploy"
)

// limitRuntime fits the Go runtime to a node's resources, where the environment does not say otherwise.
// The heap may grow freely to nearly all of the memory. A replica's budgets can keep two thirds of
// that alive, and under a lower limit the collector would run without a pause.
func limitRuntime(r deploy.Resources) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(r.Memory / 16 * 15)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMAXPROCS") == "" && r.Cores > 0 {
		runtime.GOMAXPROCS(r.Cores)
	}
}
