// Package nameless keeps tests from the machine's name server, which may be slow, absent or know their made-up hosts.
// In a program that imports it, every name that is not in the hosts file is at once found not to exist.
package nameless

import (
	"context"
	"net"
)

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go deny(server)
		return client, nil
	}}
}

// deny sends a question back as its answer, with the code for a name that does not exist.
func deny(conn net.Conn) {
	defer conn.Close()
	const flags = 4 // after the length and the ID
	message := make([]byte, 1024)
	if n, err := conn.Read(message); err == nil {
		message[flags], message[flags+1] = 0x81, 0x83
		_, _ = conn.Write(message[:n]) // the caller may have given up
	}
}
