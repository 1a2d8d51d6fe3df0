package load

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
)

// A request is the length of the reply that it wants, padded to the size of a search with its token.
const (
	requestSize = 320
	// MaxBareReply is the longest reply that a server sends.
	MaxBareReply = 1 << 20
)

// ServeBare answers on a TLS listener until ctx ends, and then closes it.
func ServeBare(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var conns sync.WaitGroup
	defer conns.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		conns.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			answer(conn)
		})
	}
}

var zeros [MaxBareReply]byte

// answer returns at the first failure, which the other side sees too.
func answer(conn net.Conn) {
	in, out := bufio.NewReaderSize(conn, 1<<16), bufio.NewWriterSize(conn, 1<<16)
	var request [requestSize]byte
	for {
		if _, err := io.ReadFull(in, request[:]); err != nil {
			return
		}
		_, err := out.Write(zeros[:min(binary.BigEndian.Uint32(request[:]), MaxBareReply)])
		if err == nil && in.Buffered() < requestSize {
			err = out.Flush()
		}
		if err != nil {
			return
		}
	}
}
