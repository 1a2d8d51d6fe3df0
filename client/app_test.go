package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/apptest"
)

// app is what a phone's app stores for itself, so it outlasts a restart. It keeps one base for each label, and none beside
// a value that it has to repeat. That leaves it to the client to keep a repeat from writing over a later version.
type app struct {
	bases  sync.Map     // by label: the last answer from Own, a save or a conflict
	offers atomic.Int64 // how many requests have carried a value
}

// Lookup is the client's, for an app that takes a flagged answer out of its error. It requires that no other answer has the flag.
func (p *phone) Lookup(ctx context.Context, label []byte) (client.Answer, error) {
	return apptest.DespiteFlag(unflagged(p.Client.Lookup(ctx, label)))
}

// Sync is Lookup for many labels.
func (p *phone) Sync(ctx context.Context, labels [][]byte) ([]client.Result, error) {
	results, err := p.Client.Sync(ctx, labels)
	for i, r := range results {
		results[i].Answer, results[i].Err = apptest.DespiteFlag(unflagged(r.Answer, r.Err))
	}
	return results, second(apptest.DespiteFlag(client.Answer{}, err))
}

func unflagged(answer client.Answer, err error) (client.Answer, error) {
	if answer.Reverted {
		panic("a lookup has returned a flagged answer outside a RevertedError")
	}
	return answer, err
}

// Own is the client's, and makes the answer the app's base.
func (p *phone) Own(ctx context.Context, label []byte) (client.Answer, error) {
	return p.keepBase(p.Client.Own(ctx, label))
}

// Replace is the client's, and makes the outcome the app's base.
func (p *phone) Replace(ctx context.Context, previous client.Answer, value []byte) (client.Answer, error) {
	return p.keepBase(p.Client.Replace(ctx, previous, value))
}

// Update replaces the app's base.
func (p *phone) Update(ctx context.Context, label, value []byte) (client.Answer, error) {
	if base, known := p.bases.Load(string(label)); known {
		return p.Replace(ctx, base.(client.Answer), value)
	}
	return p.firstUpdate(ctx, label, value, func() bool { return true })
}

// firstUpdate is for an app with no base. It starts from the label's absence. If it finds a version before it has sent
// its value, and isNew says that it has been given no other meanwhile, it replaces that version.
func (p *phone) firstUpdate(ctx context.Context, label, value []byte, isNew func() bool) (client.Answer, error) {
	offers := p.offers.Load()
	answer, err := p.Replace(ctx, client.Answer{Label: label}, value)
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok && !conflict.Repeat && p.offers.Load() == offers && isNew() {
		return p.Replace(ctx, conflict.Winner, value)
	}
	return answer, err
}

// queue returns a call that saves a value of Alice's over the app's present base, as an entry in an outbox does.
func (p *phone) queue(value string) func() error {
	base, known := p.bases.Load("alice")
	if !known {
		p.t.Fatal("the app has no base")
	}
	return func() error { return second(p.Replace(ctx, base.(client.Answer), []byte(value))) }
}

func (p *phone) keepBase(answer client.Answer, err error) (client.Answer, error) {
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
		p.bases.Store(string(conflict.Winner.Label), conflict.Winner)
	} else if err == nil {
		p.bases.Store(string(answer.Label), answer)
	}
	return answer, err
}
