package fetch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The list of addresses is read at most this often.
const (
	addressesInTrouble = time.Minute // while a log or the registrar does not answer
	addressesRoutinely = time.Hour   // while monitoring, to learn of a change before the old address goes
)

// addressBook holds the latest list of addresses that the directory has signed.
type addressBook struct {
	mu      sync.Mutex
	list    *addresses.List // nil until one is read
	file    []byte          // that it came from
	readAt  clock.Moment    // when the last reading began
	reading chan struct{}   // closed when that has ended; nil before the first

	theft      uint64            // the number of the latest notice that has told of one
	endorser   *kt.Configuration // the log that it leads to
	unendorsed bool              // the list that was last read lacks that log's endorsement
}

func (b *addressBook) latest() (*addresses.List, []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.list, b.file
}

// advise adds the way on to a log's silence, if the device has had to ignore a list that may have the log's new address.
func (b *addressBook) advise(refusal error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.unendorsed || !Unheard(refusal) {
		return refusal
	}
	return fmt.Errorf("%w; %w, so if the log has a new address, its operator must run `keyferry init` and publish archive/, "+
		"or the app needs a current public.json", refusal, addresses.ErrUnendorsed)
}

// Addresses returns the latest list as it was signed, or nil.
func (n *Network) Addresses() []byte {
	_, file := n.book.latest()
	return file
}

// AdoptAddresses takes up a list, unless it is forged or older than what the device knows.
func (n *Network) AdoptAddresses(file []byte) {
	b := n.book
	b.mu.Lock()
	defer b.mu.Unlock()
	list, err := addresses.Open(file, n.options.AddressKey, b.endorser)
	b.unendorsed = errors.Is(err, addresses.ErrUnendorsed)
	if err != nil || list.Revision < n.options.AddressRevision || b.list != nil && list.Revision <= b.list.Revision {
		return
	}
	n.hold(list, file)
}

// hold needs the book's mutex.
func (n *Network) hold(list *addresses.List, file []byte) {
	n.book.list, n.book.file = list, file
	if n.options.Adopted != nil {
		n.options.Adopted(list, n.book.theft)
	}
}

// Heed takes a notice that the app ships or the device has followed, or nil. The thief that one tells of may have the key of the lists too.
// So from then on a list needs the word of the log that the notice leads to, and one that lacks it is given up.
func (n *Network) Heed(ctx context.Context, notice *chain.Notice) {
	if notice != nil && notice.Stolen && n.giveUpList(notice) {
		n.readAddresses(ctx, 0)
	}
}

func (n *Network) giveUpList(notice *chain.Notice) bool {
	b := n.book
	b.mu.Lock()
	defer b.mu.Unlock()
	if notice.Number <= b.theft {
		return false
	}
	b.theft = notice.Number
	b.endorser, _ = kt.ParseConfiguration(notice.Successor.Configuration) // no log has one that does not parse
	list, err := addresses.Open(b.file, n.options.AddressKey, b.endorser)
	if err == nil {
		n.hold(list, b.file)
		return false
	}
	had := b.list != nil
	n.hold(nil, nil)
	return had
}

// readAddresses starts to read the list, unless it was read within the interval. The channel is closed
// when the latest reading has ended. It is nil if the app has no list to read.
func (n *Network) readAddresses(ctx context.Context, interval time.Duration) chan struct{} {
	if n.options.Archive == nil || n.options.AddressKey == nil {
		return nil
	}
	b, now := n.book, clock.Read(n.options.Runtime)
	b.mu.Lock()
	due := b.reading == nil || now.Since(b.readAt) >= interval
	if due {
		b.reading, b.readAt = make(chan struct{}), now
	}
	reading := b.reading
	b.mu.Unlock()
	if due {
		n.options.Runtime.Go(func() {
			defer close(reading)
			file, err := n.options.Archive(context.WithoutCancel(ctx), addresses.File)
			if err == nil {
				n.AdoptAddresses(file)
			}
		})
	}
	return reading
}

// AwaitAddresses reads the list afresh, and waits for that as long as monitoring would. It reports whether the app has a list to read.
func (n *Network) AwaitAddresses(ctx context.Context) bool {
	reading := n.readAddresses(ctx, 0)
	if reading != nil {
		_ = clock.Pause(ctx, n.options.Runtime, reading, n.options.MonitorPatience) // the caller sees to ctx
	}
	return reading != nil
}

// watchAddresses has the list read in the background, if the delivery is in trouble or can afford it.
func (d *Delivery) watchAddresses(ctx context.Context, refused bool) {
	switch {
	case refused && d.last.Code == api.Unavailable, d.silent() && d.now() >= d.silentAt: // a replica often lags for a moment
		d.readAddresses(ctx, addressesInTrouble)
	case d.effort == CatchUp:
		d.readAddresses(ctx, addressesRoutinely)
	}
}

// readdressed is the last resort of a delivery that has heard nothing. It waits a moment for the list,
// and reports whether that is newer than the one with which the delivery began.
func (d *Delivery) readdressed(ctx context.Context) bool {
	if !d.silent() {
		return false
	}
	reading := d.readAddresses(ctx, addressesInTrouble)
	if reading == nil {
		return false
	}
	_ = clock.Pause(ctx, d.options.Runtime, reading, leastSilence) // the caller sees to ctx
	before := d.listed
	d.listed, _ = d.book.latest()
	return d.listed != before
}

// Registrar returns the registrar's URL, or "".
func (n *Network) Registrar() string {
	list, _ := n.book.latest()
	if list == nil || list.Registrar == "" {
		return n.options.Registrar
	}
	return list.Registrar
}

// ToRegistrar returns a delivery that is as patient as catching up is, and backs off in the same way.
func (n *Network) ToRegistrar(refused func(time.Duration, error) error) *Delivery {
	d := n.Begin(context.Background(), &Log{Refused: refused, Health: new(Health)}, CatchUp, nil, 0)
	d.replicas = func(yield func(string) bool) { yield(n.Registrar()) }
	return d
}
