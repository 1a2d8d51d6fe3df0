package nameless

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"testing"
)

// ResolveToLoopback gives every name the addresses from 127.0.0.1 to 127.0.0.count, until a test ends. The name server fails while down is set.
func ResolveToLoopback(t testing.TB, count byte) (down *atomic.Bool) {
	down, before := new(atomic.Bool), net.DefaultResolver.Dial
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		if down.Load() {
			return nil, errors.New("the name server is down")
		}
		near, far := net.Pipe()
		go answerWithLoopback(far, count)
		return near, nil
	}
	t.Cleanup(func() { net.DefaultResolver.Dial = before })
	return down
}

// answerWithLoopback answers one question as a name server does over TCP, where each message follows its length.
func answerWithLoopback(conn net.Conn, count byte) {
	defer conn.Close()
	const header, typeAndClass, typeA = 12, 4, 1
	asked := make([]byte, 512)
	if _, err := conn.Read(asked); err != nil {
		return
	}
	asked = asked[2:]
	nameEnd := header + bytes.IndexByte(asked[header:], 0) + 1
	answer := asked[:nameEnd+typeAndClass]
	copy(answer[2:], "\x84\x00\x00\x01\x00\x00\x00\x00\x00\x00") // an authoritative answer, with the question and no record
	if binary.BigEndian.Uint16(asked[nameEnd:]) == typeA {
		answer[7] = count
		for i := range count {
			answer = append(append(answer, "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04"...), 127, 0, 0, 1+i) // that name has this address
		}
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)) // the caller may have given up
}
