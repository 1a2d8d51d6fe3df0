package client

import "time"

// SystemRuntime returns the default Runtime, for tests that replace only its wall clock.
func SystemRuntime() Runtime { return systemRuntime{time.Now()} }
