package phone

import (
	"cmp"
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// balancer knows how many requests each server has yet to answer.
type balancer struct {
	api.Transport
	open sync.Map // *atomic.Int64 by URL
}

// Balanced returns the options of an edge that prefers, of the servers that a request could go to, those
// that owe it the fewest answers. The client itself times only lookups. So without this, an edge that serves
// a fixed number of devices at a time would soon have all of them waiting for the slowest server.
func Balanced(o client.Options) client.Options {
	b, route, locate := &balancer{Transport: o.Transport}, o.Route, o.Locate
	o.Transport = b
	if route != nil {
		o.Route = func(log client.Log, label []byte) []string { return b.rank(route(log, label)) }
	}
	if locate != nil {
		o.Locate = func(log client.Log) []string { // a device starts anywhere in this list, so the busiest are left out
			urls := slices.Clone(locate(log))
			rand.Shuffle(len(urls), reflect.Swapper(urls))
			return b.rank(urls)[:len(urls)-len(urls)/3]
		}
	}
	return o
}

func (b *balancer) count(url string) *atomic.Int64 {
	count, known := b.open.Load(url)
	if !known {
		count, _ = b.open.LoadOrStore(url, new(atomic.Int64))
	}
	return count.(*atomic.Int64)
}

func (b *balancer) rank(urls []string) []string {
	return slices.SortedStableFunc(slices.Values(urls), func(x, y string) int { return cmp.Compare(b.count(x).Load(), b.count(y).Load()) })
}

func (b *balancer) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	count := b.count(url)
	count.Add(1)
	defer count.Add(-1)
	return b.Transport.RoundTrip(ctx, url, request)
}
