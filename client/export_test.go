package client

import "keyferry.example/keyferry/client/internal/clock"

// SystemRuntime returns the default Runtime, for tests that replace only its wall clock.
func SystemRuntime() Runtime { return clock.System() }
