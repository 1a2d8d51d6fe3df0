package client

import (
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/platform/wire/addresses"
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
	readAt  moment          // when the last reading began
	reading chan struct{}   // closed when that has ended; nil before the first
}

func (b *addressBook) latest() (*addresses.List, []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.list, b.file
}

// adoptAddresses takes up a list, unless it is forged or older than what the device knows.
func (f *family) adoptAddresses(file []byte) (adopted bool) {
	list, err := addresses.Open(file, f.options.AddressKey)
	b := &f.addresses
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil || list.Revision < f.options.AddressRevision || b.list != nil && list.Revision <= b.list.Revision {
		return false
	}
	b.list, b.file = list, file
	return true
}

// readAddresses starts to read the list, unless it was read within the interval. The channel is closed
// when the latest reading has ended. It is nil if the app has no list to read.
func (c *Client) readAddresses(ctx context.Context, interval time.Duration) chan struct{} {
	if c.options.Archive == nil || c.options.AddressKey == nil {
		return nil
	}
	b, now := &c.addresses, momentOf(c.options.Runtime)
	b.mu.Lock()
	due := b.reading == nil || now.since(b.readAt) >= interval
	if due {
		b.reading, b.readAt = make(chan struct{}), now
	}
	reading := b.reading
	b.mu.Unlock()
	if due {
		c.options.Runtime.Go(func() {
			defer close(reading)
			file, err := c.options.Archive(context.WithoutCancel(ctx), addresses.File)
			if err == nil && c.adoptAddresses(file) {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.touch(func() string { return kindAddresses })
			}
		})
	}
	return reading
}

// watchAddresses has the list read in the background, if the delivery is in trouble or can afford it.
func (d *delivery) watchAddresses(ctx context.Context, refused bool) {
	switch {
	case d.silent() && (refused || d.now() >= d.silentAt):
		d.readAddresses(ctx, addressesInTrouble)
	case d.effort == effortCatchUp:
		d.readAddresses(ctx, addressesRoutinely)
	}
}

// readdressed is the last resort of a delivery that has heard nothing. It waits a moment for the list,
// and reports whether that is newer than the one with which the delivery began.
func (d *delivery) readdressed(ctx context.Context) bool {
	if !d.silent() {
		return false
	}
	reading := d.readAddresses(ctx, addressesInTrouble)
	if reading == nil {
		return false
	}
	_ = pause(ctx, d.options.Runtime, reading, leastSilence) // the caller sees to ctx
	before := d.listed
	d.listed, _ = d.addresses.latest()
	return d.listed != before
}

// registrar returns the registrar's URL, or "".
func (f *family) registrar() string {
	list, _ := f.addresses.latest()
	if list == nil || list.Registrar == "" {
		return f.options.Registrar
	}
	return list.Registrar
}
