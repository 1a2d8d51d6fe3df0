package admission

import (
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// backlogPerCore is about a fifth of a second's handshakes. In the usual backlog of thousands, a
	// flood's connections would all be served after their callers had given up.
	backlogPerCore = 512
	// handshakesPerCore may wait in the scheduler, which is about half of their patience.
	handshakesPerCore = 375
	// Refusing must be quick enough to empty that backlog at twice the capacity, or callers who hedge because of
	// its wait would keep it full. Past that it pauses, and the kernel drops the rest at no cost to the server.
	refusalsPerCore, refusalPause = 6, time.Millisecond
)

// listener closes the connections that would wait too long for a handshake, so that their callers try another server.
type listener struct {
	*net.TCPListener
	socket    syscall.RawConn
	scheduler *Scheduler
}

// Listen returns a listener that passes on only the connections for which there is time.
func (s *Scheduler) Listen(l *net.TCPListener) (net.Listener, error) {
	socket, err := l.SyscallConn()
	if err != nil {
		return nil, err
	}
	var failure error
	err = socket.Control(func(fd uintptr) { failure = syscall.Listen(int(fd), backlogPerCore*s.cores) })
	return listener{l, socket, s}, errors.Join(err, failure)
}

// Accept implements net.Listener.
func (l listener) Accept() (net.Conn, error) {
	s := l.scheduler
	for s.CheckQueue(Handshake, handshakesPerCore) != nil && l.socket.Control(l.refuseSome) == nil {
		time.Sleep(refusalPause)
	}
	return l.TCPListener.Accept()
}

// refuseSome makes no net.Conn of them, which would cost much more.
func (l listener) refuseSome(fd uintptr) {
	for range refusalsPerCore * l.scheduler.cores {
		conn, _, err := syscall.Accept(int(fd))
		if err != nil { // none waits
			return
		}
		syscall.Close(conn)
		l.scheduler.stats.refused[Handshake].Add(1)
	}
}
