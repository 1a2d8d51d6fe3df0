package past

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/lookup"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A lookup server's files are written by the code that would load them. The builders answer its calls from the
// replicas' finished folders, which with a mirror are on the generators' machines.

var lendCall = rpc.Method[loan, protocol.Blob]{Name: "past-lend"}

// loan is a call for one of a machine's replicas.
type loan struct {
	Replica, Method string
	Request         []byte
}

// Code implements wire.Message.
func (l *loan) Code(c *wire.Codec) {
	wire.String(c, &l.Replica)
	wire.String(c, &l.Method)
	c.Bytes(&l.Request)
}

// borrower is the network on which a lookup server reaches those replicas.
type borrower struct{ rpc.Network }

func (b borrower) Call(ctx context.Context, to, method string, request []byte, _ time.Duration) ([]byte, error) {
	answer, err := call(ctx, b.Network, lendCall, &layout.Node{Identity: layout.Identity{Name: to}}, &loan{to, method, request})
	if err != nil {
		return nil, err
	}
	return *answer, nil
}

// lender opens each of a machine's replicas when it is first asked.
type lender struct {
	*build
	scheduler *admission.Scheduler

	mu     sync.Mutex
	muxes  map[string]*rpc.Mux
	stores []*store.Store
}

func newLender(b *build, mux *rpc.Mux) *lender {
	l := &lender{build: b, scheduler: admission.New(host.OS{}, b.Workers, admission.Unlimited), muxes: map[string]*rpc.Mux{}}
	lendCall.Handle(mux, func(ctx context.Context, q *loan) (*protocol.Blob, error) {
		mux, err := l.open(q.Replica)
		if err != nil {
			return nil, err
		}
		answer, err := mux.Serve(ctx, layout.Identity{Role: layout.Operator}, q.Method, q.Request)
		return new(protocol.Blob(answer)), err
	})
	return l
}

func (l *lender) open(replica string) (*rpc.Mux, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if mux := l.muxes[replica]; mux != nil {
		return mux, nil
	}
	i := slices.Index(layout.Names(l.replicas), replica)
	if i < 0 {
		return nil, fmt.Errorf("%q is not built here", replica)
	}
	s, err := store.Open(host.OS{}, l.store(l.replicas[i]), store.Config{Bits: l.log.PartitionBits, Range: l.replicas[i].Partitions})
	if err != nil {
		return nil, err
	}
	mux, current := new(rpc.Mux), func() *store.Store { return s }
	store.ServeClones(mux, current)
	paged.ServeCopies(mux, l.scheduler, current)
	l.muxes[replica], l.stores = mux, append(l.stores, s)
	return mux, nil
}

func (l *lender) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.stores {
		_ = s.Close() // nothing was written
	}
}

// fillLookups writes the files of this machine's lookup servers, once every replica's folder is finished.
func (b *build) fillLookups(ctx context.Context) error {
	for _, n := range b.lookups {
		if _, err := call(ctx, b.net, lendableCall, b.foremanNode(), &rpc.None{}); err != nil {
			return err
		}
		if err := b.fillLookup(ctx, n); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
		if _, err := call(ctx, b.net, filledCall, b.foremanNode(), &n.Name); err != nil {
			return err
		}
	}
	return nil
}

func (b *build) fillLookup(ctx context.Context, n *layout.Node) error {
	var disks [2]host.Disk
	for i, path := range b.lookupFolders(n) {
		if err := node.Claim(path, b.folder.Layout(), n); err != nil {
			return err
		}
		disks[i] = host.Dir(path)
	}
	server, err := lookup.New(&role.Env{
		Self: n.Identity, Host: host.OS{}, Disk: disks[0], SecondDisk: disks[1], Net: borrower{b.net}, Mux: new(rpc.Mux),
		Scheduler: admission.New(host.OS{}, b.Workers, admission.Unlimited), Layout: b.folder.Layout, Logger: slog.New(slog.DiscardHandler),
	}, lookup.Options{VRFSeed: b.VRF, Placement: b.PlacementKey(), Budget: b.folder.Resources(n.Process()).Memory / 2, Workers: b.Workers})
	if err != nil {
		return err
	}
	cells := b.log.Cells
	if b.Mirror != nil {
		cells = b.Mirror.Layout().Logs[0].Cells
	}
	return server.WriteFiles(ctx, cells[slices.Index(b.log.Lookups, n)%len(cells)])
}

func (b *build) allLookupFolders() (folders []string) {
	for _, n := range b.lookups {
		folders = append(folders, b.lookupFolders(n)...)
	}
	return folders
}

// lookupFolders returns a lookup server's data folder, and its second folder if it has one.
func (b *build) lookupFolders(n *layout.Node) []string {
	folders := []string{deploy.Data(deploy.NodeFolder(b.folder.Dir, n.Process()))}
	if n.Server != "" {
		folders[0] = deploy.InstanceData(folders[0], n.Log)
	}
	if mirror := node.MirrorFolder(b.folder.Resources(n.Process()).MirrorData, n); mirror != "" {
		folders = append(folders, mirror)
	}
	return folders
}
