//go:build !linux

package drill

import "os/exec"

// startIdle starts a process. Only Linux can have it give way to others.
func startIdle(process *exec.Cmd) error { return process.Start() }
