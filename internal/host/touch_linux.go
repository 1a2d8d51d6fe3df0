//go:build amd64 || arm64

package host

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime has promised to keep these three for use by linkname: see go.dev/issue/67401.

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// touch reads at least one byte, in the state of a system call. If the caller knows that it waits, its processor
// goes to another task at once. Otherwise the runtime takes that away when it notices the wait.
//
//go:nosplit
//go:norace
func touch(bytes []*byte, waits bool) {
	if waits {
		entersyscallblock()
	} else {
		entersyscall()
	}
	ok := loadBytes(unsafe.SliceData(bytes), len(bytes))
	exitsyscall()
	if !ok {
		panic(unreadablePage{})
	}
}

// loadBytes reads through each of some pointers, and reports false if that has raised SIGBUS.
//
//go:noescape
func loadBytes(first **byte, count int) (ok bool)

// busHandler returns the address of a handler of SIGBUS that makes loadBytes return. It passes any other to runtimesHandler.
func busHandler() uintptr

var runtimesHandler uintptr //nolint:unused // the assembly reads it

// catchBusErrors must be called before a file is mapped. The runtime would end the process at a SIGBUS in the state
// of a system call, and a disk that fails a read raises one.
var catchBusErrors = sync.OnceFunc(func() {
	var action struct{ handler, flags, restorer, mask uintptr }
	sigaction := func(set, get unsafe.Pointer) {
		if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGBUS), uintptr(set), uintptr(get), unsafe.Sizeof(action.mask), 0, 0); errno != 0 {
			panic(errno) // only a bad argument fails
		}
	}
	sigaction(nil, unsafe.Pointer(&action))
	runtimesHandler, action.handler = action.handler, busHandler()
	sigaction(unsafe.Pointer(&action), nil)
})
