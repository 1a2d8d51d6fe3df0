package simtest

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// gatheredBytes returns the length of the answers to one kind of call while something is done.
func (c *cluster) gatheredBytes(method string, do func()) (bytes int) {
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Answer && strings.HasPrefix(m.Method, method) {
			bytes += len(m.Body)
		}
		return true
	}
	do()
	c.Net.Intercept = nil
	return bytes
}

func searchForFirst(label []byte) *api.Request {
	return &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: label, Version: kt.Some[kt.Version](0)}.Encode()}
}

func TestACrowdAtColdLookupServersHasEachTopJoinedOnce(t *testing.T) {
	rootsFor := func(phones int) (bytes int) {
		t.Run("", func(t *testing.T) {
			c := start(t, 1, gathering)
			c.accounts(200)
			request := searchForFirst([]byte(c.confide(1)[0]))
			c.Sleep(20 * time.Second)
			c.reload(layout.Names(c.Layout.Logs[0].Lookups)...)
			bytes = c.gatheredBytes("roots", func() {
				c.must(host.Each(c.Operator.Host, phones, phones, func(int) error { return second(c.RoundTrip(ctx, "old-lookup-1", request)) }))
			})
		})
		return bytes
	}
	// One proof fills the file of tops, and meanwhile the others have the same tops joined for the cache.
	if one, crowd := rootsFor(1), rootsFor(30); one == 0 || crowd > 3*one {
		t.Errorf("one phone had %d bytes of roots gathered, and thirty had %d", one, crowd)
	}
}
