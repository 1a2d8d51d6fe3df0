package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"keyferry.example/keyferry/internal/deploy"
)

// limitRuntime fits the Go runtime to a node's resources, where the environment does not say otherwise.
// The heap may grow freely up to three quarters of the memory. The rest is for mapped files.
func limitRuntime(r deploy.Resources) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(r.Memory / 4 * 3)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMAXPROCS") == "" && r.Cores > 0 {
		runtime.GOMAXPROCS(r.Cores)
	}
}
