package sideport_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/sideport"
)

func TestIdleConnectionsAreBounded(t *testing.T) {
	const opened, kept = 300, 256
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go sideport.Serve(t.Context(), l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	ends := make(chan error, opened)
	for range opened {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(2 * time.Minute))
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
		in := bufio.NewReader(conn)
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		go func() {
			_, err := in.ReadByte()
			ends <- err
		}()
	}
	for range opened - kept {
		if err := <-ends; !errors.Is(err, io.EOF) {
			t.Fatalf("the server kept too many idle connections: %v", err)
		}
	}
}
