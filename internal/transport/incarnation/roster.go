package incarnation

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// ErrSuperseded ends a process whose node has been started again elsewhere.
var ErrSuperseded = errors.New("another process has since started as this node, so this one no longer counts")

// maxWriters bounds the calls that wait for a Roster's disk.
const maxWriters = 4096

// Roster is a process's own ID, and the Table of what it knows.
type Roster struct {
	env       *role.Env
	file      durable.File
	writer    *host.Slots // one, for whoever writes the file
	changed   host.Signal
	contacted host.Signal // fired at each change to contacts
	process   process

	inquiring    atomic.Bool  // see hasOwnWord
	ownWordUntil atomic.Int64 // an uptime

	looking  atomic.Bool  // see lookWhileUnfound
	finds    atomic.Int64 // the times that most sequencers have found this process at its address
	replaced atomic.Bool  // they have shown another there

	mu     sync.Mutex
	own    ID
	joined bool
	known  Table
	// version counts the changes to known, and the file holds the first saved of them.
	version, saved uint64
	failure        error // of the last write to the file
	doubles        map[string]double
	contacts       map[string]contact
	sightings      map[string]sighting
}

// New returns a Roster that is kept in the named file, and has yet to Load it.
func New(env *role.Env, name string) *Roster {
	r := &Roster{
		env: env, file: durable.File{Name: name, Magic: "keyferry incarnations 1\n"}, writer: host.NewSlots(env.Host, 1, maxWriters), process: process(newNonce()),
		doubles: map[string]double{}, contacts: map[string]contact{}, sightings: map[string]sighting{},
	}
	identify.Handle(env.Mux, func(context.Context, *rpc.None) (*process, error) { return new(r.process), nil })
	return r
}

// newNonce never returns zero.
func newNonce() uint64 {
	var nonce [8]byte
	rand.Read(nonce[:])
	return binary.BigEndian.Uint64(nonce[:]) | 1
}

// Load reads the Roster's file. A lost or damaged file counts as empty, since a process that joins learns the table from its peers.
func (r *Roster) Load() error {
	var stored Table
	err := r.file.Load(r.env.Disk, &stored)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil
	}
	r.Learn(stored)
	return err
}

// Open returns a sequencer's Roster, and starts answering the nodes that announce themselves.
func Open(env *role.Env, name string) (*Roster, error) {
	r := New(env, name)
	if err := r.Load(); err != nil {
		return nil, err
	}
	announce.HandleFrom(env.Mux, r.answer)
	askAddress.HandleFrom(env.Mux, r.answerAddress)
	askListing.HandleFrom(env.Mux, r.answerListing)
	hearSuccessor.HandleFrom(env.Mux, r.answerHearing)
	r.ServeLookouts(env.Mux)
	return r, nil
}

// Claim gives a process that has not joined an ID above every other that is known of its node, and stores it.
// The process sends an ID only after that, so the next start from this disk outranks it whoever has heard of it.
// Claim fails unless most sequencers reach this process at the node's address.
func (r *Roster) Claim(ctx context.Context) error {
	if err := r.checkAddress(ctx); err != nil {
		r.lookWhileUnfound(ctx)
		return err
	}
	r.finds.Add(1)
	r.chooseID()
	return r.Sync(ctx)
}

func (r *Roster) chooseID() {
	r.mu.Lock()
	defer r.mu.Unlock()
	latest := r.known[r.env.Self.Name]
	if r.joined || latest == r.own && !latest.Legacy() {
		return
	}
	// Safety does not rest on the clock. If the disk was lost, the clock outruns an earlier start that only a silent peer heard of.
	now := uint64(max(r.env.Host.Now().UnixMilli(), 0))
	r.own = ID{max(latest.Number+1, now), newNonce()}
	r.learn(Table{r.env.Self.Name: r.own})
}

// Join fixes the process's ID, which enough other nodes now hold. Any greater one supersedes the process.
func (r *Roster) Join() {
	defer r.changed.Fire()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.joined = true
}

// Stamp returns what the process adds to a message.
func (r *Roster) Stamp() Stamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Stamp{r.own, r.joined, r.known}
}

// Version returns a number that rises with each change to the table.
func (r *Roster) Version() uint64 {
	_, version, _ := r.progress()
	return version
}

// Learn adds to the table in memory.
func (r *Roster) Learn(t Table) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.learn(t)
}

func (r *Roster) learn(t Table) {
	if merged, changed := r.known.merge(t); changed {
		r.known, r.version = merged, r.version+1
		r.changed.Fire()
	}
}

// Sync returns once all that the Roster knew at the call is on disk.
func (r *Roster) Sync(ctx context.Context) error {
	_, needed, saved := r.progress()
	if saved >= needed {
		return nil
	}
	if err := r.writer.Take(ctx, host.Forever); err != nil {
		return err
	}
	defer r.writer.Release()
	known, version, saved := r.progress()
	if saved >= needed {
		return nil
	}
	err := r.file.Save(r.env.Disk, &known)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.failure = fmt.Errorf("recording which processes count: %w", err)
		r.changed.Fire()
		return r.failure
	}
	r.saved, r.failure = version, nil
	return nil
}

func (r *Roster) progress() (known Table, version, saved uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.known, r.version, r.saved
}

// Err returns why the process must stop, which is a later start of its node or a failure of its disk, or else nil.
func (r *Roster) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.replaced.Load() && !r.joined || r.joined && r.known.Supersedes(r.env.Self.Name, r.own) {
		return ErrSuperseded
	}
	return r.failure
}
