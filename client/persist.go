package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keyferry.example/keyferry/kt"
)

// A record's key starts with its kind. They are loaded in this order.
const (
	kindFormat  = "0" // stateFormat, and the first log's ID
	kindLog     = "1" // then the index
	kindContact = "2" // then the log's index and the label
	kindAccount = "3" // then the label
	kindNotice  = "4" // then the serial
	kindFormer  = "5" // then the label

	recoveryKey = kindFormat + "r"
	// kindAddresses is the signed list of addresses. It can be fetched again, so Export leaves it out.
	kindAddresses = "a"

	stateFormat = "keyferry client 3\n"
	numberSize  = 8
)

// legacyFormats have other records for accounts, and the first lacks the last fields of some others.
// Loading one has the next save rewrite the state as stateFormat.
var legacyFormats = []string{"keyferry client 1\n", "keyferry client 2\n"}

var errNotSaved = errors.New("saving the client's state")

func number(n uint64) string                  { return string(binary.BigEndian.AppendUint64(nil, n)) }
func logKey(log int) string                   { return kindLog + number(uint64(log)) }
func contactKey(log int, label string) string { return kindContact + number(uint64(log)) + label }
func accountKey(label []byte) string          { return kindAccount + string(label) }
func noticeKey(serial uint64) string          { return kindNotice + number(serial) }

// splitKey returns the parts of a key, whichever of them its kind has.
func splitKey(key string) (kind string, n uint64, label string) {
	kind, label = key[:min(len(key), 1)], key[min(len(key), 1):]
	if kind == kindFormat || kind == kindAddresses || kind == kindAccount || kind == kindFormer {
		return kind, 0, label
	}
	if len(label) < numberSize {
		return "", 0, ""
	}
	return kind, binary.BigEndian.Uint64([]byte(label[:numberSize])), label[numberSize:]
}

// touch notes that a record has changed. Without storage it does not even make the key.
func (c *Client) touch(key func() string) {
	if c.storage != nil {
		put(&c.dirty, key(), struct{}{})
	}
}

func (c *Client) touchLog(l *logState) { c.touch(func() string { return logKey(l.Index) }) }

// flush returns once storage holds every change made before the call. One task saves at a time, and
// saves the others' changes too. A round's changes are made under one hold of the mutex, so a crash
// never splits them.
func (c *Client) flush(ctx context.Context) error {
	if c.storage == nil {
		return nil
	}
	leave, err := c.enter(ctx, kindFormat)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotSaved, err)
	}
	defer leave()
	c.mu.Lock()
	if file := c.network.Addresses(); !bytes.Equal(file, c.listed) {
		c.listed = file
		c.touch(func() string { return kindAddresses })
	}
	changes := c.records(slices.Sorted(maps.Keys(c.dirty)))
	clear(c.dirty)
	c.mu.Unlock()
	if len(changes) == 0 {
		return nil
	}
	if err := c.storage.Save(changes); err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, change := range changes {
			c.dirty[change.Key] = struct{}{}
		}
		return fmt.Errorf("%w: %w", errNotSaved, err)
	}
	return nil
}

func (c *Client) records(keys []string) []Record {
	records := make([]Record, len(keys))
	for i, key := range keys {
		records[i] = Record{key, c.encode(key)}
	}
	return records
}

// Export returns the whole state, for Restore. It holds labels and values.
func (c *Client) Export() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return appendRecords(nil, c.records(c.keys()))
}

// keys returns the key of every record, in order.
func (c *Client) keys() []string {
	keys := []string{kindFormat}
	for _, l := range c.logs {
		keys = append(keys, logKey(l.Index))
		for label := range l.contacts {
			keys = append(keys, contactKey(l.Index, label))
		}
	}
	for _, a := range c.accounts {
		keys = append(keys, accountKey(a.label))
	}
	for _, n := range c.notices {
		keys = append(keys, noticeKey(n.serial))
	}
	if c.recovery.notice != nil {
		keys = append(keys, recoveryKey)
	}
	for label := range c.recovery.former {
		keys = append(keys, kindFormer+label)
	}
	slices.Sort(keys)
	return keys
}

// Restore returns a device with an exported state, or a new device if state is empty. Like a clone,
// it shares c's options and keeps its state in memory.
func (c *Client) Restore(state []byte) (*Client, error) {
	records, err := parseRecords(bytes.Clone(state))
	if err != nil {
		return nil, err
	}
	restored := c.newClient(nil)
	if err := restored.load(records); err != nil {
		return nil, err
	}
	return restored, nil
}

func (c *Client) load(records []Record) error {
	if len(records) == 0 {
		c.touch(func() string { return kindFormat })
		return nil
	}
	records = slices.SortedFunc(slices.Values(records), func(a, b Record) int { return strings.Compare(a.Key, b.Key) })
	format := records[0]
	first, ok := bytes.CutPrefix(format.Value, []byte(stateFormat))
	legacy := !ok
	for i := 0; !ok && i < len(legacyFormats); i++ {
		first, ok = bytes.CutPrefix(format.Value, []byte(legacyFormats[i]))
	}
	if format.Key != kindFormat || !ok || len(first) != len(kt.Hash{}) {
		return fmt.Errorf("%w: it is damaged, or from a later version", ErrState)
	}
	rebased := kt.Hash(first) != c.first.ID
	if rebased {
		c.logs[0].endpoint = &endpoint{Log: Log{ID: kt.Hash(first)}}
	}
	for i, record := range records[1:] {
		if record.Key == records[i].Key || !c.decode(record, legacy) {
			return fmt.Errorf("%w: record %d is damaged", ErrState, i+1)
		}
	}
	if legacy {
		c.touchAll()
	}
	if rebased {
		if err := c.rebase(); err != nil {
			return err
		}
	}
	c.recallComparisons()
	return nil
}
