package local

import "syscall"

// dieWithParent has no equivalent here, so a parent that is killed leaves its nodes running.
func dieWithParent(*syscall.SysProcAttr) {}

// holdForks does nothing, since opening a socket takes the lock on forks here, and it must not be taken twice.
func holdForks() (release func()) { return func() {} }
