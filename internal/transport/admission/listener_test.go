package admission_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// paced is a machine whose poll of the network lasts until its channel is closed, and that refuses nobody for waiting.
type paced struct {
	host.OS
	resume chan struct{}
}

func (p paced) Yield() { <-p.resume }

func (p paced) Wait(ctx context.Context, done <-chan struct{}, _ time.Duration) error {
	return p.OS.Wait(ctx, done, host.Forever)
}

func TestConnectionsAreClosedOnlyWhileTooManyAwaitHandshakes(t *testing.T) {
	machine := paced{resume: make(chan struct{})}
	s := admission.New(machine, 1, admission.Unlimited)
	go s.Pay(admission.Lookup, nil, time.Second) // which takes the core for a poll
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	l, err := s.Listen(tcp)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				if ticket := s.Open(admission.Handshake, nil); ticket.Start(ctx, false) == nil {
					defer ticket.Leave()
					conn.Write([]byte("served"))
				}
			}()
		}
	}()
	const callers = 450 // more than may wait, and fewer than the kernel keeps
	heard := make(chan string, callers)
	call := func() {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		go func() { defer conn.Close(); said, _ := io.ReadAll(conn); heard <- string(said) }()
	}
	called := 0
	for refused := false; !refused; {
		call()
		called++
		select {
		case said := <-heard:
			called, refused = called-1, said == ""
		case <-time.After(time.Duration(called/callers) * time.Second):
		}
		if called > callers+20 {
			t.Fatal("no connection was closed")
		}
	}
	close(machine.resume)
	served := 0
	for range called {
		served += len(<-heard) / len("served")
	}
	if call(); <-heard != "served" || served < 300 {
		t.Errorf("%d of the %d that waited were served, or the next was not", served, called)
	}
}
