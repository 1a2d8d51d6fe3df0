package simtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// RoundTrip implements api.Transport. Phones share the operator's machine, which is never cut off.
func (c *cluster) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	limit := 2 * time.Second
	switch request.Op {
	case api.OpUpdate:
		limit = 10 * time.Second
	case api.OpBatch:
		limit = cmp.Or(c.batchLimit, limit)
	}
	question := &protocol.Question{Request: *request, Current: request.ThenSearch}
	answer, err := protocol.Ask.Call(ctx, c.Operator.Net, strings.TrimPrefix(url, "https://"), question, limit)
	return (*api.Reply)(answer), err
}

// newPhone returns a client that knows only the first log's configuration.
// In each log that has one of the given replicas, it asks no other.
func (c *cluster) newPhone(only ...string) *client.Client {
	if c.edge != nil && len(only) == 0 {
		return c.newPhoneOn(c.edge)
	}
	return c.newPhoneOn(c, only...)
}

func (c *cluster) newPhoneOn(network api.Transport, only ...string) *client.Client {
	var tokens func(context.Context, []byte) (string, error)
	if network == c.edge { // only an edge checks them
		tokens = func(_ context.Context, owned []byte) (string, error) { return string(owned), nil }
	}
	phone, err := client.New(client.Options{
		Configuration: *c.config("old"), Transport: network, Runtime: c.Operator.Host, Memo: c.memo, Storage: client.NoStorage, Tokens: tokens,
		Auditors:        [][]byte{auditorKey.Public(), auditorKeys[kt.Ed25519MLDSA44].Public()},
		ClosingAuditors: map[kt.Hash][]byte{c.Layout.Logs[0].ID(): c.Layout.Logs[0].ClosingAuditor},
		Region:          c.home, Regions: map[string][]string{c.home: layout.URLs(layout.In(c.home, c.Layout.Nodes()))},
		Locate: func(log client.Log) (urls []string) {
			for _, name := range only {
				if node := c.Layout.Node(name); node != nil && node.Log == logNames[log.Index] {
					return []string{node.URL()}
				}
			}
			for _, node := range c.Layout.Logs[log.Index].Entrances() {
				urls = append(urls, node.URL())
			}
			return urls
		},
	})
	c.must(err)
	return phone
}

// save updates a label to a value that no other update has, and tells the oracle.
// If the outcome is unknown it may repeat the call, which must not save the value twice.
func (c *cluster) save(phone *client.Client, label string) (client.Answer, error) {
	story := c.oracle.story(label)
	value := fmt.Sprintf("%s#%d", label, len(story.sent))
	story.sent[value] = true
	a, err := c.update(phone, label, value)
	doubt := errors.Is(err, client.ErrOutcomeUnknown)
	if doubt && c.Chance(0.5) {
		a, err = c.update(phone, label, value)
	}
	if err != nil {
		story.sent[value] = doubt
		c.oracle.failed(err)
		return a, err
	}
	if string(a.Value) != value {
		c.fail("an update to %q was answered with %q", value, a.Value)
	}
	c.oracle.answered(a)
	return a, nil
}

// phoneLabel is a label on one phone.
type phoneLabel struct {
	phone *client.Client
	label string
}

// firstBase looks a label up, for as long as an update would wait for its own search.
// An import returns before a lookup can show it, so it also waits while an imported label is absent.
func (c *cluster) firstBase(at phoneLabel) (client.Answer, error) {
	imported := c.oracle.story(at.label).sent[at.label]
	for deadline := c.Elapsed() + 15*time.Second; ; {
		base, err := at.phone.Lookup(ctx, []byte(at.label))
		var wait time.Duration
		if refusal, refused := errors.AsType[*client.RefusedError](err); refused {
			wait = max(refusal.RetryAfter, time.Millisecond)
		} else if err == nil && imported && !base.Found && !base.Erased {
			wait = 100 * time.Millisecond
		}
		if wait == 0 || c.Elapsed()+wait >= deadline {
			return base, err
		}
		if err := host.Sleep(ctx, c.Operator.Host, wait); err != nil {
			return client.Answer{}, err
		}
	}
}

// replace writes over the last version that the phone saved or lost to, as an app does that stores its base.
func (c *cluster) replace(at phoneLabel, value string) (answer client.Answer, err error) {
	if c.bases == nil {
		c.bases = map[phoneLabel]client.Answer{}
	}
	base, known := c.bases[at]
	if !known {
		if base, err = c.firstBase(at); err != nil {
			return client.Answer{}, err
		}
		c.bases[at] = base
	}
	answer, err = at.phone.Replace(ctx, base, []byte(value))
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
		c.bases[at] = conflict.Winner
	} else if err == nil {
		c.bases[at] = answer
	}
	return answer, err
}

func (c *cluster) update(phone *client.Client, label, value string) (client.Answer, error) {
	began := c.Elapsed()
	a, err := c.replace(phoneLabel{phone, label}, value)
	c.oracle.record(check.Record{Op: check.Update, Client: fmt.Sprintf("%p", phone), Label: label, Value: []byte(value)}, began, a, err)
	return a, err
}

func (c *cluster) lookUp(phone *client.Client, label string) (client.Answer, error) {
	began := c.Elapsed()
	a, err := phone.Lookup(ctx, []byte(label))
	c.looked(began, a, err)
	return a, err
}

func (c *cluster) looked(began time.Duration, a client.Answer, err error) {
	if err != nil {
		c.oracle.failed(err)
	} else {
		c.oracle.lookedUp(began, a)
	}
}

func (c *cluster) sync(phone *client.Client, labels []string) {
	began := c.Elapsed()
	results, _ := phone.Sync(ctx, bytesOf(labels))
	for _, result := range results {
		c.looked(began, result.Answer, result.Err)
	}
}

// accounts imports n labels, and returns their names.
func (c *cluster) accounts(n int) (labels []string) {
	var items []protocol.Item
	for i := range n {
		label := fmt.Sprintf("user-%d", i)
		c.oracle.story(label).sent[label] = true
		// An import gets no head, so to the history its outcome is unknown.
		c.oracle.record(check.Record{Op: check.Update, Label: label, Value: []byte(label)}, c.Elapsed(), client.Answer{}, client.ErrOutcomeUnknown)
		labels, items = append(labels, label), append(items, protocol.Item{Label: []byte(label), Value: []byte("\x00" + label)})
	}
	_, err := c.operator.Import(ctx, items)
	c.must(err)
	return labels
}

// crowd is tasks that repeat until they are stopped.
type crowd struct {
	*cluster
	stopped bool
	running int
}

// every runs act again and again, with pauses that average gap.
func (c *crowd) every(gap time.Duration, act func()) {
	c.running++
	c.Operator.Host.Go(func() {
		for c.Sleep(c.Between(0, 2*gap)); !c.stopped; c.Sleep(c.Between(0, 2*gap)) {
			act()
		}
		c.running--
	})
}

func (c *crowd) stop() {
	c.stopped = true
	c.eventually(3*time.Minute, "every task has returned", func() bool { return c.running == 0 })
}

// traffic starts devices that race on few labels, sign-ups, and readers. Some readers are new
// phones that stay with one replica: they hold no head that would show it to be behind.
func (c *cluster) traffic(labels []string) (*crowd, []*client.Client) {
	load, owners := &crowd{cluster: c}, []*client.Client{}
	labels = append(labels, "late-1", "late-2", "late-3")
	for range 3 {
		phone := c.newPhone()
		owners = append(owners, phone)
		mine := []string{labels[0], pick(c, labels), pick(c, labels[len(labels)-3:])}
		load.every(1500*time.Millisecond, func() { c.save(phone, pick(c, mine)) })
	}
	reader := c.newPhone()
	load.every(time.Second, func() { c.lookUp(reader, pick(c, labels)) })
	load.every(4*time.Second, func() { c.sync(reader, labels) })
	load.every(8*time.Second, func() {
		if _, err := pick(c, append(owners, reader)).Monitor(ctx); err != nil {
			c.oracle.failed(err)
		}
	})
	for _, node := range slices.Concat(c.Layout.Logs[0].Replicas(), c.Layout.Logs[0].Lookups) {
		stubborn := c.newPhone(node.Name)
		load.every(2*time.Second, func() { c.lookUp(stubborn.Clone(), pick(c, labels)) })
	}
	return load, append(owners, reader)
}
