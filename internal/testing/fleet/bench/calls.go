package bench

import (
	"bytes"
	"context"
	"slices"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// calls measures n calls that the real client makes and verifies.
func (b *bench) calls(ctx context.Context, name string, n, inFlight int, call func(ctx context.Context, i int) error) ([]Cost, error) {
	meter := new(phone.Meter)
	before := host.ProcessorTime()
	server, err := b.serverCPU(ctx, n, inFlight, func(i int) error { return call(meter.On(ctx), i) })
	return []Cost{{Name: name, Count: n, CPU: micros(server, n), ClientCPU: micros(host.ProcessorTime()-before, n), Bytes: int(meter.Bytes.Load()) / n}}, err
}

// scaled returns how many calls to make of a kind that costs as much as weight lookups.
func (b *bench) scaled(weight int) int { return 1 + b.Requests/weight }

// contacts returns labels for the i-th phone, of which only the first few have accounts.
func (b *bench) contacts(i, n, present int) (labels [][]byte) {
	for j := range n {
		c := b.absent
		if j < present {
			c = b.plain
		}
		labels = append(labels, b.people.Label(c.account(i*n+j)))
	}
	return labels
}

func (b *bench) syncs(ctx context.Context) ([]Cost, error) {
	const size, present = 500, 50
	return b.calls(ctx, "sync of 500, 450 absent", b.scaled(2000), 2, func(ctx context.Context, i int) error {
		results, err := b.phone.Clone().Sync(ctx, b.contacts(i, size, present))
		for j, r := range results {
			if err == nil && (r.Found != (j < present) || r.Found && !bytes.Equal(r.Value, b.value(b.plain.account(i*size+j), 0))) {
				return errWrongValue
			}
		}
		return err
	})
}

// visit calls f for n heads of the past, which size chooses.
func (b *bench) visit(ctx context.Context, n int, size func(i int) kt.Size, f func(i int, then *past.Moment) error) error {
	archive, err := past.NewArchive(b.site.Folder, 0)
	if err != nil {
		return err
	}
	return host.Each(host.OS{}, n, connections, func(i int) error {
		then, err := archive.Head(ctx, size(i))
		if err != nil {
			return err
		}
		return f(i, then)
	})
}

func (b *bench) monitors(ctx context.Context) ([]Cost, error) {
	const day = 24 * 3600
	weeks, err := b.monitorAfter(ctx, "monitor after two weeks", b.scaled(100), 14*day, func(i int) [][]byte { return b.contacts(i, 11, 11) })
	if err != nil {
		return nil, err
	}
	// A move writes every label anew. So until the next distinguished entry, each Monitor follows every contact.
	const contacts = 100
	recent := b.writtenBetween(lastDistinguished+1, (heads - day).Last())
	if len(recent) == 0 {
		return weeks, nil
	}
	daily, err := b.monitorAfter(ctx, "daily monitor of 100 moved contacts", b.scaled(1000), day, func(i int) (labels [][]byte) {
		for j := range 1 + contacts {
			labels = append(labels, b.people.Label(recent[(i*(1+contacts)+j)%len(recent)]))
		}
		return labels
	})
	return append(weeks, daily...), err
}

// monitorAfter measures n phones that have slept through some heads.
func (b *bench) monitorAfter(ctx context.Context, name string, n int, slept kt.Size, labels func(i int) [][]byte) ([]Cost, error) {
	sleepers := make([]*client.Client, n)
	err := b.visit(ctx, n, func(int) kt.Size { return heads - slept }, func(i int, then *past.Moment) (err error) {
		sleepers[i], err = b.sleeper(ctx, then, labels(i))
		return err
	})
	if err != nil {
		return nil, err
	}
	return b.calls(ctx, name, n, connections, func(ctx context.Context, i int) error {
		_, err := sleepers[i].Monitor(ctx)
		return err
	})
}

// sleeper returns a phone that owned the first label at a past head, and looked up the rest.
func (b *bench) sleeper(ctx context.Context, then *past.Moment, labels [][]byte) (*client.Client, error) {
	phone, err := then.Phone(b.site.Options())
	if err != nil {
		return nil, err
	}
	if _, err := phone.Own(ctx, labels[0]); err != nil {
		return nil, err
	}
	if _, err := phone.Sync(ctx, labels[1:]); err != nil {
		return nil, err
	}
	return b.phone.Restore(phone.Export())
}

func (b *bench) consistencies(ctx context.Context) ([]Cost, error) {
	held := make([]kt.SignedRoot, b.scaled(10))
	size := func(i int) kt.Size { return 1 + kt.Size(i)*(heads-1)/kt.Size(len(held)) }
	if err := b.visit(ctx, len(held), size, func(i int, then *past.Moment) error { held[i] = then.Signed; return nil }); err != nil {
		return nil, err
	}
	return b.calls(ctx, "consistency from a bare head", len(held), connections, func(ctx context.Context, i int) error {
		_, err := b.phone.Clone().ProveHead(ctx, 0, held[i])
		return err
	})
}

// updates times only the update. Each device has owned its label beforehand.
func (b *bench) updates(ctx context.Context) ([]Cost, error) {
	devices := make([]*client.Client, min(b.scaled(10), b.plain.count))
	bases := make([]client.Answer, len(devices))
	err := host.Each(host.OS{}, len(devices), connections, func(i int) (err error) {
		devices[i] = b.phone.Clone()
		bases[i], err = devices[i].Own(ctx, b.people.Label(b.plain.account(i)))
		return err
	})
	if err != nil {
		return nil, err
	}
	const perEpoch = 500
	return b.calls(ctx, "update", len(devices), perEpoch, func(ctx context.Context, i int) error {
		_, err := devices[i].Replace(ctx, bases[i], b.value(b.plain.account(i), 1))
		return err
	})
}

func (b *bench) imports(ctx context.Context) ([]Cost, error) {
	items := make([]protocol.Item, b.scaled(2))
	for i := range items {
		account := b.absent.account(b.absent.count - 1 - i)
		items[i] = protocol.Item{Label: b.people.Label(account), Value: chain.Value{Bytes: b.value(account, 0)}.Encode()}
	}
	batches := slices.Collect(slices.Chunk(items, protocol.MaxPuts/2))
	server, err := b.serverCPU(ctx, len(batches), 2, func(i int) error {
		outcomes, err := b.site.Operator.Import(ctx, batches[i])
		if err == nil && (slices.Contains(outcomes, protocol.Differs) || slices.Contains(outcomes, protocol.Refused)) {
			return errWrongValue
		}
		return err
	})
	return []Cost{{Name: "import", Count: len(items), CPU: micros(server, len(items))}}, err
}
