package cli_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/cli"
)

// mainWithSlowNames is the command on a machine where every name is this machine's, and takes longer to resolve than a phone waits.
func mainWithSlowNames() {
	var resolved atomic.Bool
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerSlowly(server, &resolved)
		return patientConn{client}, nil
	}}
	os.Exit(cli.Main(os.Args[1:]))
}

// patientConn ignores the time-out in the machine's resolv.conf.
type patientConn struct{ net.Conn }

func (patientConn) SetDeadline(time.Time) error { return nil }

func answerSlowly(conn net.Conn, resolved *atomic.Bool) {
	defer conn.Close()
	const header, typeA = 12, 1
	framed := make([]byte, 1024)
	if _, err := conn.Read(framed); err != nil {
		return
	}
	message := framed[2:]
	message = message[:header+bytes.IndexByte(message[header:], 0)+5] // the name ends with a zero, and its type and class follow
	message[2], message[3], message[11] = 0x81, 0x80, 0               // an answer, with no error and no options
	if message[len(message)-3] == typeA {
		if resolved.Load() { // each connection looks its name up afresh
			fmt.Fprintln(os.Stderr, "dialling a name that has resolved")
		}
		message[7] = 1
		message = append(message, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
	}
	time.Sleep(4 * time.Second)
	resolved.Store(true)
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...))
}
