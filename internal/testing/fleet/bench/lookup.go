package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// rounds is how often the replica and the bare handler take turns. The median round is reported.
const rounds = 5

// prober sends searches without the client, and verifies the answers once the clock has stopped.
// Verifying as they came would leave the server idle, and charge it for waking up.
type prober struct {
	*bench
	transport api.Transport
	token     string
	verifier  *kt.Verifier
	view      *kt.View // older than any answer's head
	floor     floor
}

func (b *bench) lookups(ctx context.Context) (costs []Cost, err error) {
	p, err := b.newProber(ctx)
	if err != nil {
		return nil, err
	}
	p.floor.Child, err = site.StartChild(ctx, floorRole, (*exec.Cmd).Start)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, p.floor.Stop()) }()
	if err := p.floor.Ask(deploy.NodeFolder(b.site.Dir, b.replica().Name), &p.floor.address); err != nil {
		return nil, fmt.Errorf("the bare handler did not start: %w", err)
	}
	for _, c := range []class{b.plain, b.busy, b.huge, b.absent} {
		cost, err := p.measure(ctx, c)
		if err != nil {
			return nil, err
		}
		costs = append(costs, cost)
	}
	return costs, nil
}

func (b *bench) newProber(ctx context.Context) (p *prober, err error) {
	options := b.site.Options()
	p = &prober{bench: b, transport: options.Transport}
	p.token, err = options.Tokens(ctx, nil)
	if err != nil {
		return nil, err
	}
	p.verifier, err = kt.NewVerifier(&options.Configuration, nil)
	if err != nil {
		return nil, err
	}
	reply, err := p.transport.RoundTrip(ctx, b.replica().URL(), &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
	if err != nil {
		return nil, err
	}
	p.view, err = p.verifier.Head(kt.Basis{Now: time.Now()}, reply.Body)
	if err != nil {
		return nil, err
	}
	return p, host.Sleep(ctx, host.OS{}, 2*b.site.Layout().Logs[0].Period)
}

// measure takes each label of a class once, as far as they go round. A first round warms the
// connections, and is not counted.
func (p *prober) measure(ctx context.Context, c class) (Cost, error) {
	n := max(min(p.Requests/c.weight/rounds, max(c.count/(1+rounds), 1000)), 1)
	costs := make([]Cost, 1+rounds)
	for i := range costs {
		var err error
		costs[i], err = p.round(ctx, c, i*n, n)
		if err != nil {
			return Cost{}, err
		}
	}
	costs = costs[1:]
	slices.SortFunc(costs, func(a, b Cost) int { return cmp.Compare(a.CPU/a.FloorCPU, b.CPU/b.FloorCPU) })
	median := costs[rounds/2]
	median.Name, median.Count, median.Repeated = "lookup, "+c.name, rounds*n, (1+rounds)*n > c.count
	return median, nil
}

func (p *prober) round(ctx context.Context, c class, first, n int) (Cost, error) {
	search := func(i int) kt.SearchRequest {
		return kt.SearchRequest{Last: p.view.Size(), Label: p.people.Label(c.account(first + i))}
	}
	send := func(ctx context.Context, url string, i int) (*api.Reply, error) {
		return p.transport.RoundTrip(ctx, url, &api.Request{Op: api.OpSearch, Body: search(i).Encode(), Token: p.token, Nonce: api.TimeNonce(time.Now())})
	}
	replies := make([]*api.Reply, n)
	meter := new(phone.Meter)
	server, err := p.serverCPU(ctx, n, connections, func(i int) (err error) {
		replies[i], err = send(meter.On(ctx), p.replica().URL(), i)
		return err
	})
	if err != nil {
		return Cost{}, err
	}
	size := int(meter.Bytes.Load())
	bare, errBare := p.floor.measure(size/n, func(url string) error {
		return host.Each(host.OS{}, n, connections, func(i int) error { _, err := send(ctx, url, i); return err })
	})
	before := host.ProcessorTime()
	err = host.Each(host.OS{}, n, runtime.GOMAXPROCS(0), func(i int) error { return p.verify(c, first+i, search(i), replies[i]) })
	return Cost{CPU: micros(server, n), FloorCPU: micros(bare, n), ClientCPU: micros(host.ProcessorTime()-before, n), Bytes: size / n}, errors.Join(errBare, err)
}

var errWrongValue = errors.New("a verified answer is not what was written")

func (p *prober) verify(c class, i int, q kt.SearchRequest, reply *api.Reply) error {
	found, err := p.verifier.Search(kt.Basis{View: p.view, Now: time.Now()}, q, reply.Body, reply.Absent)
	switch {
	case err != nil:
		return err
	case found.Absent != (c.versions == 0):
		return errWrongValue
	case !found.Absent && !bytes.Equal(found.Value, chain.Value{Bytes: p.value(c.account(i), c.versions-1)}.Encode()):
		return errWrongValue
	}
	return nil
}
