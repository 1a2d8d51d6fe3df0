package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
)

// family is what devices that were made from one another share.
type family struct {
	options Options
	trust   *state.Trust
	network *fetch.Network
	targets sync.Map // *fetch.Log by *state.Identity
	board   noticeBoard
	indexes indexFetches
	doubts  monitor.Doubts
}

func newFamily(options Options) (*family, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	f := &family{options: options, trust: options.trust(), network: options.network()}
	if err := f.trust.Ship(&f.options.Configuration, options.URLs); err != nil {
		return nil, fmt.Errorf("client: Options.Configuration: %w", err)
	}
	err = f.board.open(&f.options, f.trust.First.ID, &f.doubts)
	f.trust.Notice = f.board.latest
	return f, err
}

// target says where a log's requests go.
func (f *family) target(l *state.Identity) *fetch.Log {
	known, ok := f.targets.Load(l)
	if !ok {
		known, _ = f.targets.LoadOrStore(l, f.options.target(l))
	}
	return known.(*fetch.Log)
}

// ErrNoToken wraps an error from [Options.Tokens].
var ErrNoToken = errors.New("getting a token")

func (f *family) token(ctx context.Context, owner []byte) (string, error) {
	if f.options.Tokens == nil {
		return "", nil
	}
	token, err := f.options.Tokens(ctx, bytes.Clone(owner))
	switch {
	case err != nil && errors.Is(ctx.Err(), context.Canceled): // which says nothing of the app's tokens
		return "", ctx.Err()
	case err != nil:
		return "", fmt.Errorf("%w: %w", ErrNoToken, err)
	}
	return token, nil
}

// device is a state, with the locks, storage and network that it is used through.
type device struct {
	*family
	storage Storage // or nil
	order   fetch.Order
	gates   clock.Gates
	calls   calls
	// postponed has the passes of the last MonitorWithin, if a busy log put that off.
	postponed atomic.Pointer[passes]

	mu    sync.Mutex // never held across a request, a save or the checking of a proof
	state state.State
}

// The gates. Those of logs and labels are followed by the index or the label.
const (
	gateSave     = "s"
	gateRecovery = "r"
	gateLog      = "l"
	gateLabel    = "a"
)

func (f *family) newDevice(s state.State) *device {
	return &device{family: f, order: fetch.NewOrder(), state: s}
}

func (d *device) enter(ctx context.Context, gate string) (leave func(), err error) {
	return d.gates.Enter(ctx, d.options.Runtime, gate)
}

// read returns what f makes of the state, which f may also change.
func read[T any](d *device, f func(*state.State) T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	return f(&d.state)
}

func (d *device) edit(f func(*state.State)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f(&d.state)
}

// decide is read for a rule that may raise an alarm.
func (d *device) decide(f func(*state.State) error) error { return d.raise(read(d, f)) }

// snapshot returns a copy of a log's state. Its contacts must not be read.
func (d *device) snapshot(log int) (state.Log, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if log < 0 || log >= len(d.state.Logs) {
		return state.Log{}, false
	}
	return *d.state.Logs[log], true
}

// logs returns how many the device knows.
func (d *device) logs() int { return read(d, func(s *state.State) int { return len(s.Logs) }) }

func (d *device) account(label []byte) *state.Account {
	return read(d, func(s *state.State) *state.Account { return s.Accounts[string(label)] })
}

// load checks the signatures of the heads, unless the records come with a checksum.
func (d *device) load(records []Record, summed bool) (*Client, error) {
	sorted := make([]*Record, len(records)) // a sort of pointers shares its code, which keeps the JavaScript package small
	for i := range records {
		sorted[i] = &records[i]
	}
	slices.SortFunc(sorted, func(a, b *Record) int { return strings.Compare(a.Key, b.Key) })
	err := d.state.Load(func(yield func(string, []byte) bool) {
		for i := 0; i < len(sorted) && yield(sorted[i].Key, sorted[i].Value); i++ {
		}
	})
	if err == nil && !summed {
		err = d.state.VerifyHeads()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrState, err)
	}
	if d.state.Addresses != nil {
		d.network.AdoptAddresses(d.state.Addresses) // unless the app now ships later ones
	}
	return &Client{d}, nil
}

var errSaveAbandoned = errors.New("waiting to save the client's state")

// flush returns once storage holds every change made before the call. One task saves at a time, and
// saves the others' changes too. A round's changes are made under one hold of the mutex, so a crash
// never splits them.
func (d *device) flush(ctx context.Context) error {
	if d.storage == nil {
		return nil
	}
	leave, err := enterSave(ctx, d)
	if err != nil {
		return err
	}
	defer leave()
	return d.save(nil)
}

func enterSave(ctx context.Context, d *device) (leave func(), err error) {
	if leave, err = d.enter(ctx, gateSave); err != nil {
		return nil, fmt.Errorf("%w: %w", errSaveAbandoned, err)
	}
	return leave, nil
}

// save gives storage what it lacks, and the caller must have entered gateSave. If ahead is set, its records replace the state's.
func (d *device) save(ahead func(*state.State) ([]Record, error)) error {
	if d.storage == nil {
		return nil
	}
	var (
		keys    []string
		changes []Record
	)
	err := read(d, func(s *state.State) (err error) {
		s.SetAddresses(d.network.Addresses())
		if keys = s.TakeUnsaved(); ahead != nil {
			changes, err = ahead(s)
		}
		isAhead := func(key string) bool {
			return slices.ContainsFunc(changes, func(r Record) bool { return r.Key == key })
		}
		changes = append(encode(s, slices.DeleteFunc(slices.Clone(keys), isAhead)), changes...)
		return err
	})
	if err == nil && len(changes) > 0 {
		if err = d.storage.Save(changes); err != nil {
			err = fmt.Errorf("%w: %w", ErrNotSaved, err)
		}
	}
	if err != nil {
		d.edit(func(s *state.State) { s.Unsave(keys) })
	}
	return err
}

func encode(s *state.State, keys []string) []Record {
	records := make([]Record, len(keys))
	for i, key := range keys {
		records[i] = Record{key, s.Encode(key)}
	}
	return records
}
