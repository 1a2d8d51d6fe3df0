// Package client is what a messenger imports to use a key transparency directory. It verifies
// every answer, follows labels from one log to the next, and watches the labels that the device
// owns. Of the directory it trusts only what the app ships: the first log's configuration, and any recovery
// keys, auditors and pins. It also relies on the device's own clock and storage.
//
// An error is one of three kinds. A [*RefusedError] means "try later". A [*MisbehaviorError]
// means that a log broke the protocol, and should be shown to the user. Anything else is the
// caller's to deal with, such as an [*api.Error] for a wrong token, or a [*RevertedError] after a recovery.
package client

// This package has the public calls, the locks, and the loop in work.go. The rules are in the packages below it:
// state is what is stored, update and monitor say what to ask and what the answers mean, fork compares heads,
// and fetch gets a request to a replica.

import (
	"bytes"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Client is one device. It is safe for concurrent use, and its calls run side by side.
type Client struct{ d *device }

// New returns a client with the state in options.Storage, if there is any. It makes no request.
func New(options Options) (*Client, error) {
	f, err := newFamily(options)
	if err != nil {
		return nil, err
	}
	d := f.newDevice(state.New(f.trust, options.Storage != NoStorage))
	if options.Storage == NoStorage {
		return &Client{d}, nil
	}
	d.storage = options.Storage
	records, err := d.storage.Load()
	if err != nil {
		return nil, fmt.Errorf("loading the client's state: %w", err)
	}
	return d.load(records, false)
}

// Clone returns another device that starts with the same state, and keeps it in memory only.
// The two share their options and what they learn of replicas, so a clone is cheap.
func (c *Client) Clone() *Client { return &Client{c.d.newDevice(read(c.d, (*state.State).Clone))} }

// exportMagic is followed by one frame. The exports of releases up to 0.4.0 are bare records.
const exportMagic = "keyferry export 1\n"

// Export returns the whole state with a checksum, for Restore. It holds labels and values.
func (c *Client) Export() []byte {
	return appendFrame([]byte(exportMagic), read(c.d, func(s *state.State) []Record { return encode(s, s.Keys()) }))
}

// Restore returns a device with an exported state, or a new device if that is empty. Like a clone,
// it shares c's options and keeps its state in memory. A damaged export is an [ErrState].
func (c *Client) Restore(exported []byte) (*Client, error) {
	body, framed := bytes.CutPrefix(exported, []byte(exportMagic))
	if framed {
		var rest []byte
		var whole bool
		if body, rest, whole = cutFrame(body); !whole || len(rest) > 0 {
			return nil, fmt.Errorf("%w: the export is damaged or cut short", ErrState)
		}
	}
	records, err := parseRecords(bytes.Clone(body))
	if err != nil {
		return nil, err
	}
	return c.d.newDevice(state.New(c.d.trust, false)).load(records, framed)
}

// Configuration returns that of a log in the chain, as far as the client has followed it.
func (c *Client) Configuration(log int) (kt.Configuration, error) {
	l, ok := c.d.snapshot(log)
	if !ok {
		return kt.Configuration{}, ErrNoLog
	}
	return *l.Config, nil
}

func checkLabel(label []byte) error {
	switch {
	case len(label) > api.MaxLabel:
		return api.Errorf(api.TooLarge, "a label has at most %d bytes, and this one has %d", api.MaxLabel, len(label))
	case chain.IsReserved(label):
		return api.Errorf(api.Forbidden, "the label is reserved for the log's own records")
	}
	return nil
}
