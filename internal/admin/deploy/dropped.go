package deploy

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A server whose whole disk has gone back has no later revision to compare its files with. Its peers refuse it if those
// have a dropped authority, but nothing else would keep it from saving updates under a dropped token key. So at each
// start it asks its log's sequencers which keys they trust.

// trustCall is answered by sequencers, except those of 0.4.0.
var trustCall = rpc.Method[rpc.None, trust]{Name: "token-keys", Callers: []layout.Role{layout.Replica, layout.Lookup}}

const (
	trustLimit = 500 * time.Millisecond
	trustPause = 200 * time.Millisecond
)

// trust is a revision, with a fingerprint of each token key in it.
type trust struct {
	Revision uint64   `json:"revision"`
	Keys     []string `json:"keys"`
}

func (f *Folder) trust() *trust {
	c := f.config.Load()
	t := &trust{Revision: c.Revision}
	for _, key := range c.tokens().Keys.Keys {
		encoded, _ := json.Marshal(key) // it was read from JSON
		t.Keys = append(t.Keys, fingerprint(encoded))
	}
	return t
}

// ServeTrust has a sequencer answer the servers that start.
func (f *Folder) ServeTrust(mux *rpc.Mux) {
	trustCall.Handle(mux, func(context.Context, *rpc.None) (*trust, error) { return f.trust(), nil })
}

// UnlessOutdated runs a server's role, but fails if most of its log's sequencers have dropped a token key that it trusts.
// Their silence does not delay it for long. It asks until most have answered, and no update is saved before they can.
func (f *Folder) UnlessOutdated(run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		settled, err := f.askTrust(ctx)
		if err != nil {
			return err
		}
		return host.All(ctx, host.OS{}, run, func(ctx context.Context) (err error) {
			for !settled && err == nil && host.Sleep(ctx, host.OS{}, trustPause) == nil {
				settled, err = f.askTrust(ctx)
			}
			return err
		})
	}
}

func (f *Folder) askTrust(ctx context.Context) (settled bool, _ error) {
	var answers, objections atomic.Int64
	self := f.Credentials().Identity
	log := f.Layout().Log(self.Log)
	if log == nil || len(log.Sequencers) == 0 { // it saves nothing
		return true, nil
	}
	_ = eachNode(log.Sequencers, func(n *layout.Node) error { // those that answer are counted
		theirs, err := trustCall.Call(ctx, f.Net(), n.Name, &rpc.None{}, trustLimit)
		if own := f.trust(); err == nil && theirs.Revision > own.Revision &&
			slices.ContainsFunc(own.Keys, func(key string) bool { return !slices.Contains(theirs.Keys, key) }) {
			objections.Add(1)
		} else if rpc.Answered(err) {
			answers.Add(1)
		}
		return nil
	})
	if most := int64(len(log.Sequencers)/2 + 1); objections.Load() < most {
		return answers.Load() >= most, nil
	}
	return true, fmt.Errorf("revision %d trusts a token key that the cluster has since dropped: copy the latest config/ to %s", f.Revision(), self.Name)
}
