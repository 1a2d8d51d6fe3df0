package phone

import (
	"cmp"
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/kt"
)

// A phone that remembers a label's tombstone asks only the next log. The fleet cannot keep millions of
// phones' tombstones, so it keeps one set for all. A phone asks for a label in that set through an emigrant:
// a client with the same head of the next log, whose app starts there. That sends the same search.

// Tombstones is what all mindful phones remember together.
type Tombstones struct {
	options   client.Options
	emigrants *client.Client // gives them their options; nil until the next log is known
	moved     labelMap       // to a size of the next log that has the copy
}

// NewTombstones takes the options of the phones that will share them.
func NewTombstones(options client.Options) *Tombstones { return &Tombstones{options: options} }

// Mindful is a phone's use of the shared tombstones.
type Mindful struct {
	*Tombstones
	emigrant *client.Client
}

// For returns the part of phones in a state. That is nil if they do not know the next log, or know of the
// seal and so need no tombstone. Only one goroutine may call it at a time.
func (t *Tombstones) For(state *client.Client) (*Mindful, error) {
	next, err := state.Configuration(1)
	if errors.Is(err, client.ErrNoLog) || state.Heads()[0].Sealed {
		return nil, nil
	}
	if t.emigrants == nil {
		t.emigrants, err = client.New(startingAt(t.options, next))
	}
	if err != nil {
		return nil, err
	}
	emigrant, err := t.emigrants.Restore(state.Export())
	return &Mindful{t, emigrant}, err
}

// startingAt returns the options of an app that ships the second log as its first.
func startingAt(first client.Options, next kt.Configuration) client.Options {
	o := first
	o.Configuration, o.URLs, o.Transport, o.Moved = next, first.LaterURLs[next.Hash()], afterCopy{first.Transport}, nil
	if first.Locate != nil {
		o.Locate = func(log client.Log) []string { return first.Locate(inChain(log)) }
	}
	return o
}

// inChain gives an emigrant's log the index that it has for other phones.
func inChain(log client.Log) client.Log { return client.Log{Index: log.Index + 1, ID: log.ID} }

type copiedByKey struct{}

// afterCopy asks for a head that has the copy, as a phone that holds the tombstone does.
type afterCopy struct{ api.Transport }

func (t afterCopy) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	later := *request
	copiedBy, _ := ctx.Value(copiedByKey{}).(uint64)
	later.MinSize = max(later.MinSize, kt.Size(copiedBy))
	return t.Transport.RoundTrip(ctx, url, &later)
}

func (m *Mindful) remember(label []byte, answer *client.Answer) {
	if answer.Found && answer.Log.Index == 1 {
		m.moved.raise(label, uint64(answer.Size))
	}
}

// Lookup is that of the client, unless the phone is mindful of the label's tombstone.
// A phone that is not mindful may follow a recovery, and returns a flagged answer so that the history can judge it.
func (p Phone) Lookup(ctx context.Context, label []byte) (client.Answer, error) {
	if p.Mindful == nil {
		return apptest.DespiteFlag(p.Client.Lookup(ctx, label))
	}
	if copiedBy := p.Mindful.moved.get(label); copiedBy > 0 {
		answer, err := p.Mindful.emigrant.Clone().Lookup(context.WithValue(ctx, copiedByKey{}, copiedBy), label)
		answer.Log = inChain(answer.Log)
		return answer, err
	}
	answer, err := p.Client.Lookup(ctx, label)
	p.Mindful.remember(label, &answer)
	return answer, err
}

// Sync is Lookup for many labels. Those whose tombstones it remembers go in a batch of their own, which is
// one request more than a phone would send.
func (p Phone) Sync(ctx context.Context, labels [][]byte) ([]client.Result, error) {
	if p.Mindful == nil {
		return p.Client.Sync(ctx, labels)
	}
	var (
		left, others [][]byte
		least        uint64
	)
	moved := make([]bool, len(labels))
	for i, label := range labels {
		copiedBy := p.Mindful.moved.get(label)
		if moved[i] = copiedBy > 0; moved[i] {
			left, least = append(left, label), max(least, copiedBy)
		} else {
			others = append(others, label)
		}
	}
	here, err := p.Client.Sync(ctx, others)
	there, failure := p.Mindful.emigrant.Clone().Sync(context.WithValue(ctx, copiedByKey{}, least), left)
	results := make([]client.Result, len(labels))
	for i, label := range labels {
		if moved[i] {
			results[i], there = there[0], there[1:]
			results[i].Log = inChain(results[i].Log)
		} else {
			results[i], here = here[0], here[1:]
			p.Mindful.remember(label, &results[i].Answer)
		}
	}
	return results, cmp.Or(err, failure)
}
