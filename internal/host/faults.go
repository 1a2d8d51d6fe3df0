package host

import "sync/atomic"

// The Go runtime cannot stop a thread that waits in a page fault. So one fault on a hung disk
// halts the whole process at its next garbage collection, whereas a system call halts only its own task.

var (
	fetcher  atomic.Pointer[func([]byte)]
	fetching atomic.Int64
)

// AvoidFaults has Resident call fetch, which is Fetch outside tests. Nil turns that off again.
// It is off because it costs a system call for each piece
// that is read. Turn it on if the process has work to do while one of its disks hangs. See journal/bugs/one-logs-hung-disk-froze-the-server.md.
func AvoidFaults(fetch func([]byte)) {
	if fetch == nil {
		fetcher.Store(nil)
	} else {
		fetcher.Store(&fetch)
	}
}

// AvoidsFaults reports whether that is on.
func AvoidsFaults() bool { return fetcher.Load() != nil }

// Fetching returns how many tasks wait in Resident. Each holds a thread.
func Fetching() int64 { return fetching.Load() }

// Resident returns part of a mapped file that is about to be read. After AvoidFaults, it first brings that part into memory.
func Resident(mapped []byte) []byte {
	if fetch := fetcher.Load(); fetch != nil {
		fetching.Add(1)
		(*fetch)(mapped)
		fetching.Add(-1)
	}
	return mapped
}
