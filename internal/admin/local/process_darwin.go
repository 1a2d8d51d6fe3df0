package local

import "syscall"

// dieWithParent has no equivalent here, so a parent that is killed leaves its nodes running.
func dieWithParent(*syscall.SysProcAttr) {}
