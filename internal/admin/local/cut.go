package local

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/peer/dial"
)

// Cut is a break between a node and all other nodes and operators. As with lost packets under TCP,
// connections stay open, and what was held up arrives once the cut is healed.
type Cut struct {
	Deaf   bool // the node receives nothing
	Mute   bool // nothing that it sends arrives
	Phones bool // the same goes for phones
	// Region, if set, is parted from the other regions. That holds up only the connections that this node has opened.
	Region string
}

// cutFile holds a Cut until the node has taken it up.
const cutFile = "cut.json"

// Cut replaces a node's cut, which lasts until it ends. The zero Cut heals it.
func (c *Cluster) Cut(name string, cut Cut) error {
	path := filepath.Join(c.nodeDir(name), cutFile)
	request, _ := json.Marshal(cut) // flags always encode
	if err := os.WriteFile(path, request, 0o600); err != nil {
		return err
	}
	defer os.Remove(path)
	if err := c.signal(name, syscall.SIGUSR1); err != nil {
		return err
	}
	for start := time.Now(); time.Since(start) < stopLimit; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(path); err != nil {
			return nil
		}
	}
	return fmt.Errorf("%s did not take up the cut: it is paused, or its program does not call RunIfNode", name)
}

// wiring is a node's side of Cut.
type wiring struct {
	cut      atomic.Pointer[Cut]
	changed  host.Signal
	distance *distance // nil unless the regions are apart
}

func newWiring(nodeDir string) *wiring {
	w, requests := &wiring{distance: readDistance(nodeDir)}, make(chan os.Signal, 1)
	w.cut.Store(new(Cut))
	signal.Notify(requests, syscall.SIGUSR1)
	go func() {
		for range requests {
			w.takeUp(filepath.Join(nodeDir, cutFile))
		}
	}()
	return w
}

func (w *wiring) takeUp(path string) {
	var cut Cut
	if request, err := os.ReadFile(path); err == nil && json.Unmarshal(request, &cut) == nil {
		w.cut.Store(&cut)
		w.changed.Fire()
		os.Remove(path)
	}
}

func (w *wiring) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dial.Context(ctx, network, address)
	if err == nil {
		conn, err = w.stretch(ctx, conn, address)
	}
	if err != nil {
		return nil, err
	}
	return w.conn(conn, false), nil
}

func (w *wiring) wrap(l net.Listener, phones bool) net.Listener { return cutListener{l, w, phones} }

type cutListener struct {
	net.Listener
	wiring *wiring
	phones bool
}

func (l cutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wiring.conn(conn, l.phones), nil
}

type cutConn struct {
	net.Conn
	wiring *wiring
	phone  bool
	open   context.Context
	close  context.CancelFunc
}

func (w *wiring) conn(conn net.Conn, phone bool) net.Conn {
	open, cancel := context.WithCancel(context.Background())
	return &cutConn{host.Prompt(conn), w, phone, open, cancel}
}

// await waits while the cut stops traffic in one direction.
func (c *cutConn) await(stops func(*Cut) bool) error {
	passes := func() bool {
		cut := c.wiring.cut.Load()
		return !stops(cut) || c.phone && !cut.Phones
	}
	if passes() || c.wiring.changed.Until(c.open, host.OS{}, host.Forever, passes) == nil {
		return nil
	}
	return net.ErrClosed
}

func (c *cutConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if closed := c.await(func(cut *Cut) bool { return cut.Deaf }); closed != nil {
		return 0, closed
	}
	return n, err
}

func (c *cutConn) Write(p []byte) (int, error) {
	if err := c.await(func(cut *Cut) bool { return cut.Mute }); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *cutConn) Close() error {
	c.close()
	return c.Conn.Close()
}
