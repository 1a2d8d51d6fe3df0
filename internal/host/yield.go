package host

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// wakePipes holds idle *wakePipe values. The collector closes those that it drops.
var wakePipes sync.Pool

// wakePipe lets a task queue among the sockets that are ready to be read.
type wakePipe struct {
	in, out syscall.RawConn
}

// Yield implements Host. runtime.Gosched alone would not do: the runtime polls the network only when a
// processor has nothing to run, or after 10 ms, so a task that stays runnable keeps requests unseen.
func (OS) Yield() {
	defer runtime.Gosched() // behind the tasks that the same poll woke
	p, _ := wakePipes.Get().(*wakePipe)
	if p == nil {
		p = newWakePipe()
	}
	if p != nil && p.cross() == nil {
		wakePipes.Put(p)
	}
}

// newWakePipe returns nil if the process is out of file descriptors.
func newWakePipe() *wakePipe {
	in, out, err := os.Pipe()
	if err != nil {
		return nil
	}
	p := new(wakePipe)
	p.in, _ = in.SyscallConn() // fails only for a nil file
	p.out, _ = out.SyscallConn()
	return p
}

// cross sends a byte, and reads it once the poller has reported it.
func (p *wakePipe) cross() error {
	var message [1]byte
	sent := false
	return p.in.Read(func(fd uintptr) (done bool) {
		if sent {
			_, _ = promptRead(fd, message[:]) // a byte left behind only ends a later wait sooner
			return true
		}
		err := p.out.Control(func(fd uintptr) {
			n, _ := promptWrite(fd, message[:])
			sent = n > 0
		})
		return err != nil || !sent
	})
}
