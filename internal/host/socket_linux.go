package host

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Direct returns a connection whose reads and writes are not announced to the runtime's scheduler.
func Direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, _ := tcp.SyscallConn() // fails only for a nil connection
	return &directConn{conn, raw}
}

type directConn struct {
	net.Conn
	raw syscall.RawConn
}

func transfer(trap uintptr, await func(func(uintptr) bool) error, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := await(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != syscall.EAGAIN
	})
	if err != nil {
		return 0, err
	} else if errno != 0 {
		return 0, os.NewSyscallError("transfer", errno)
	}
	return int(n), nil
}

func (c *directConn) Read(p []byte) (int, error) {
	n, err := transfer(syscall.SYS_READ, c.raw.Read, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *directConn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = transfer(syscall.SYS_WRITE, c.raw.Write, p[written:])
	}
	return written, err
}
