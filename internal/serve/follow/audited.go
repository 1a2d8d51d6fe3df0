package follow

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The auditor shows its heads to the voting replicas, and every server asks the cells above it for
// them. They travel apart from the feed, so the log never waits for its auditor.

const (
	// keptAudits is how many of the auditor's heads a server holds, for answers at a head that is not its latest.
	keptAudits = 64
	// auditSaveInterval is the least time between two saves of the latest.
	auditSaveInterval = 5 * time.Second
)

// auditFile lets a log whose replicas all restart serve while its auditor is away, or gone after the seal.
var auditFile = durable.File{Name: "audited", Magic: "keyferry audited 1\n"}

// SaveAudits stores the auditor's heads that a replica is to start with.
func SaveAudits(disk host.Disk, heads protocol.Audits) error { return auditFile.Save(disk, &heads) }

var errUnaudited = api.Errorf(api.Unavailable, "the log's auditor is too far behind for any answer to be accepted")

// Audits is a server's knowledge of its log's auditor.
type Audits struct {
	follower *Follower
	config   *kt.Configuration
	key      []byte // the auditor's, as it was when the server started, or nil

	saved  atomic.Pointer[protocol.Audits] // what the disk held at the start
	adding sync.Mutex
	held   atomic.Pointer[protocol.Audits] // signed by the auditor, and true of this server's log
	grown  host.Signal
}

func newAudits(f *Follower) *Audits {
	a := &Audits{follower: f, config: f.options.Configuration, key: protocol.AuditorKey(f.Place().Log, f.options.Configuration)}
	a.held.Store(new(protocol.Audits))
	return a
}

// Enabled reports whether the log has an auditor of either kind.
func (a *Audits) Enabled() bool { return a.key != nil }

// Replay returns a closing auditor's signature for the head of a size, or nil.
func (a *Audits) Replay(size kt.Size) []byte {
	if head := a.latest(); a.config.Auditor == nil && head.Size == size {
		return head.Signature
	}
	return nil
}

// For returns the auditor's head to show with the log's head of a size that v has reached.
// It is nil unless the log is in auditing mode.
func (a *Audits) For(ctx context.Context, v *View, size kt.Size) (*kt.AuditorHead, error) {
	if a.config.Auditor == nil {
		return nil, nil
	}
	head := a.find(v, size)
	// Nothing earlier serves for the first head, the final one, or the first after a long outage.
	if head == nil && a.latest().Size+2 >= size {
		_ = a.grown.Until(ctx, a.follower.env.Host, LagLimit, func() bool { // head says how the wait ended
			head = a.find(v, size)
			return head != nil
		})
	}
	if head == nil {
		return nil, errUnaudited
	}
	return head, nil
}

// Current reports whether the server has all that it needs from the auditor to answer at its latest head.
func (a *Audits) Current() bool {
	v := a.follower.view.Load()
	return a.config.Auditor == nil || v != nil && a.find(v, v.Size()) != nil
}

func (a *Audits) find(v *View, size kt.Size) *kt.AuditorHead {
	held := *a.held.Load()
	i := len(held) - 1
	for i >= 0 && held[i].Size > size {
		i--
	}
	if i < 0 || v.SealedAt(size) && held[i].Size < size {
		return nil
	}
	// A lookup server drops old entries, and can then no longer prove a head that ends with one.
	log, head := v.Store.Log(), &held[i]
	if log.Entry(head.Size.Last()).Timestamp != head.Timestamp || !a.config.Auditor.Covers(head, log.Entry(size.Last()).Timestamp) {
		return nil
	}
	return head
}

// latest is zero until the server holds a head.
func (a *Audits) latest() kt.AuditorHead {
	if held := *a.held.Load(); len(held) > 0 {
		return held[len(held)-1]
	}
	return kt.AuditorHead{}
}

// adopt checks a head as a phone would, so that a faulty auditor cannot make an honest log look guilty.
func (a *Audits) adopt(ctx context.Context, head *kt.AuditorHead) (*rpc.None, error) {
	if head.Size <= a.latest().Size {
		return &rpc.None{}, nil
	}
	v, err := a.follower.Await(ctx, head.Size, LagLimit)
	if err != nil {
		return nil, err
	}
	log := v.Store.Log()
	if protocol.VerifyAuditor(a.config, a.key, *head) != nil || kt.LogRoot(log, head.Size) != head.Root || log.Entry(head.Size.Last()).Timestamp != head.Timestamp {
		return nil, api.Errorf(api.Invalid, "that is not the auditor's signature on this log at size %d", head.Size)
	}
	a.adding.Lock()
	if held := *a.held.Load(); head.Size > a.latest().Size {
		a.held.Store(new(append(slices.Clip(held[max(len(held)+1-keptAudits, 0):]), *head)))
	}
	a.adding.Unlock()
	a.grown.Fire()
	return &rpc.None{}, nil
}

// serve implements protocol.AuditorHeads. It gives the saved head before that has been adopted, since
// an auditor that has lost its disk must hear of it most of all when the log has gone another way.
func (a *Audits) serve(ctx context.Context, after *kt.Size) (*protocol.Audits, error) {
	saved := a.saved.Load()
	if saved == nil {
		return nil, api.Errorf(api.Unavailable, "this replica is starting")
	}
	_ = a.grown.Until(ctx, a.follower.env.Host, protocol.PullWait, func() bool { return a.latest().Size > *after }) // or the answer is empty
	heads := *a.held.Load()
	if len(heads) == 0 {
		heads = *saved
	}
	return new(slices.DeleteFunc(slices.Clone(heads), func(h kt.AuditorHead) bool { return h.Size <= *after })), nil
}

// run keeps the heads up to date until ctx ends or the disk fails.
func (a *Audits) run(ctx context.Context) error {
	if a.follower.env.Self.Role == layout.Lookup {
		return a.pull(ctx)
	}
	var saved protocol.Audits
	err := auditFile.Load(a.follower.env.Disk, &saved)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) { // the auditor or a peer replaces it
		return err
	}
	a.saved.Store(&saved)
	return host.All(ctx, a.follower.env.Host, a.pull, a.keep)
}

// pull stays with a cell for as long as that has something new.
func (a *Audits) pull(ctx context.Context) error {
	f := a.follower
	for choice := 0; ; {
		before := a.latest().Size
		if saved := a.saved.Load(); saved != nil && before == 0 {
			a.adoptAll(ctx, *saved)
		}
		if source := a.source(choice); source != nil {
			if heads, err := protocol.AuditorHeads.Call(ctx, f.env.Net, source.Name, new(a.latest().Size), pullLimit); err == nil {
				a.adoptAll(ctx, *heads)
			}
		}
		if a.latest().Size > before {
			continue
		}
		choice++
		if err := host.Sleep(ctx, f.env.Host, pause); err != nil {
			return err
		}
	}
}

// source returns whom to ask at a turn, or nil. A voting replica may have copied its data from a neighbour or a
// follower, who alone has the head of an auditor that has gone. So each of its rounds ends with another of all the replicas.
func (a *Audits) source(turn int) *layout.Node {
	place := a.follower.Place()
	_, cells := a.follower.above()
	var sources []*layout.Node
	for _, cell := range cells {
		sources = append(sources, cell.Holder(place.Self.Partitions.First))
	}
	if all := place.Log.Cells; place.Votes() {
		round := turn / (len(sources) + 1)
		replicas := all[round%len(all)].Replicas
		sources = append(sources, replicas[round/len(all)%len(replicas)])
	}
	if len(sources) == 0 {
		return nil
	}
	return sources[turn%len(sources)]
}

func (a *Audits) adoptAll(ctx context.Context, heads protocol.Audits) {
	for i := range heads {
		if _, err := a.adopt(ctx, &heads[i]); err != nil && !api.Is(err, api.Invalid) {
			return // this server has yet to reach it
		}
	}
}

// keep saves the latest head now and then, and as the server stops. It saves the final head at once,
// since the auditor may never run again.
func (a *Audits) keep(ctx context.Context) error {
	env := a.follower.env
	for saved := kt.Size(0); ; {
		unsaved := func() bool { return a.latest().Size > saved }
		final := func() bool {
			state := a.follower.State()
			return unsaved() && state.Sealed && a.latest().Size == state.Head.Size
		}
		stopping := a.grown.Until(ctx, env.Host, host.Forever, unsaved)
		if head := a.latest(); head.Size > saved {
			if err := SaveAudits(env.Disk, protocol.Audits{head}); err != nil {
				return err
			}
			saved = head.Size
		}
		if stopping != nil {
			return stopping
		}
		_ = a.grown.Until(ctx, env.Host, auditSaveInterval, final) // however it ends, the next turn saves
	}
}

func (a *Audits) measure(metrics prometheus.Registerer) {
	if a.config.Auditor == nil {
		return
	}
	gauge := func(name, help string, read func() time.Duration) {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read().Seconds() })
	}
	gauge("keyferry_audit_lag_seconds", "How much older the auditor's last entry is than the log's.", a.lag)
	gauge("keyferry_audit_max_lag_seconds", "The auditor's lag past which the log refuses every phone.", func() time.Duration { return a.config.Auditor.MaxLag })
}

// lag returns how much older the auditor's last entry is than the log's. If the server holds no head
// that will do, it returns no less than the greatest lag allowed.
func (a *Audits) lag() time.Duration {
	last, head := a.follower.State().Timestamp, a.latest()
	var lag time.Duration
	if head.Size > 0 && last > head.Timestamp {
		lag = time.Duration(last-head.Timestamp) * time.Millisecond
	}
	if a.follower.view.Load() != nil && !a.Current() {
		return max(lag, a.config.Auditor.MaxLag)
	}
	return lag
}
