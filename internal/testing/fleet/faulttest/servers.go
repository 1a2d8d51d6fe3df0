package faulttest

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
)

// pinned returns, for each server of each log, a new phone that asks no other server of that log.
func pinned(s *site.Site, options client.Options) (phones []phone.Phone, err error) {
	for index, log := range s.Layout().Logs {
		for _, server := range slices.Concat(log.Replicas(), log.Lookups) {
			o := options
			o.Locate = func(log client.Log) []string {
				if log.Index == index {
					return []string{server.URL()}
				}
				return options.Locate(log)
			}
			device, err := client.New(o)
			if err != nil {
				return nil, err
			}
			phones = append(phones, phone.Phone{Client: device, Server: server.Name})
		}
	}
	return phones, nil
}

// like returns another phone with the state and the server of one.
func like(p phone.Phone, name string) phone.Phone {
	return phone.Phone{Name: name, Client: p.Clone(), Server: p.Server}
}

// strand cuts servers off for longer than any lease, while phones still reach them.
func (t *trial) strand(nodes ...string) {
	lease := max(t.old.IdleLease, t.new.IdleLease)
	t.setCut(cutOff, nodes...)
	t.sleep(lease)
	t.unleased(nodes, func() { t.sleep(max(3*outage-lease, 2*outage)) })
	t.setCut(whole, nodes...)
}

// unleased tells a story during which some nodes can have no lease, and records that.
func (t *trial) unleased(nodes []string, story func()) {
	began := t.accounts.begin(check.Strand, operator, nil)
	story()
	for _, node := range nodes {
		r := *began
		r.Server, r.Log = node, t.Site.Node(node).Log
		t.accounts.end(&r, nil)
	}
}

// expectHalt starts every node after a story that follows a restore, waits for the old log to halt, and
// returns the restored nodes' true disks. Those nodes must all be stopped.
func (t *trial) expectHalt(restored []string, story func()) {
	r := t.accounts.begin(check.Restore, operator, nil)
	r.Log, r.Timestamp = t.old.Name, kt.Timestamp(time.Now().UnixMilli())
	t.unleased(restored, func() {
		story()
		t.start()
		t.step(func() error {
			err := t.await(t.ctx, "the restored log to halt", func() bool { return t.leaderState(t.ctx, t.old).Halted != "" })
			t.sleep(outage)
			t.accounts.end(r, err)
			return errors.Join(err, t.err)
		})
	})
	t.swap(asideSuffix, restored...)
}

// awaitServers gives each server time to show its log's latest head, and leaves it to the history to object.
func (t *trial) awaitServers() {
	for index, log := range []*layout.Log{t.old, t.new} {
		began := t.accounts.begin(check.AwaitServer, operator, nil)
		size := t.latestSize(log)
		for _, p := range t.accounts.stubborn {
			if t.err == nil && t.Site.Node(p.Server).Log == log.Name {
				t.awaitServer(*began, p, index, size)
			}
		}
	}
}

func (t *trial) awaitServer(r check.Record, p phone.Phone, log int, size kt.Size) {
	var failure error
	r.Server, r.Log = p.Server, t.Site.Node(p.Server).Log
	err := t.await(t.ctx, p.Server, func() bool {
		var head client.Head
		if head, failure = p.Clone().Refresh(t.ctx, log); failure == nil {
			r.TreeSize, r.Root, r.Timestamp, r.Signature = head.Size, hex.EncodeToString(head.Root[:]), head.Timestamp, head.Signature
		}
		return r.TreeSize >= size || errors.Is(failure, client.ErrNoLog) || errors.As(failure, new(*client.MisbehaviorError))
	})
	if t.err = t.ctx.Err(); t.err == nil && !errors.Is(failure, client.ErrNoLog) {
		t.accounts.end(&r, errors.Join(err, failure))
	}
}

func (t *trial) latestSize(log *layout.Log) (size kt.Size) {
	t.step(func() error {
		return t.await(t.ctx, "the latest head", func() bool { size = t.leaderState(t.ctx, log).Head.Size; return size > 0 })
	})
	return size
}
