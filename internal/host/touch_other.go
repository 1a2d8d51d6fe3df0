//go:build !linux || !(amd64 || arm64)

package host

import "runtime"

// touch takes any fault as an ordinary read does, on this system.
//
//go:norace
func touch(bytes []*byte, _ bool) {
	var sum byte
	for _, b := range bytes {
		sum += *b
	}
	runtime.KeepAlive(sum)
}

func catchBusErrors() {}
