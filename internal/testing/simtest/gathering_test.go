package simtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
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

// The keepers leave out the hashes that the landmarks have. A server that holds every partition reads them all.
func TestAClosingWithLandmarksIsTheSameWhenGathered(t *testing.T) {
	const window = 8 * time.Second
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, lookups: 4, cells: []int{1}, bits: 2, window: window})
	labels := c.accounts(100)[:10]
	for _, label := range labels {
		c.addVersions(label, 1, []byte("\x00key"))
		c.Sleep(window / 2)
	}
	c.migrate("old", operator.Pace{})
	c.reload("old-lookup-1")
	v, err := c.lastLookup.Router().Follower.Await(ctx, 0, 0)
	c.must(err)
	var landmarks []*kt.Top
	for _, entry := range kt.LastDistinguished(v.Store.Log(), v.Size(), window, 100) {
		name := v.Store.Log().Entry(entry).Value()
		reply, err := c.RoundTrip(ctx, "old-a-1", &api.Request{Op: api.OpTop, Closing: true, Body: kt.TopRequest{Name: kt.TopName(name[:])}.Encode()})
		c.must(err)
		top, err := kt.ParseTop(reply.Body)
		c.must(err)
		landmarks = append(landmarks, top)
	}
	closeAll := func(ask func(*api.Request) (*api.Reply, error), held []*kt.Top) (answers []byte) {
		for _, label := range labels {
			closing := api.Request{Op: api.OpOwnerClose, Closing: true, Body: kt.OwnerCloseRequest{Label: []byte(label)}.Encode()}
			batch := api.Request{Op: api.OpBatch, Short: true, Landmarks: kt.ListTops(held), Body: api.EncodeBatch([]api.Request{closing})}
			reply, err := ask(&batch)
			c.must(err)
			c.must(second(reply.ExpandBatch(held)))
			results, err := api.ParseBatchResults(reply.Body)
			c.must(err)
			if results[0].Err != nil {
				t.Fatal(results[0].Err)
			}
			answers = append(answers, results[0].Body...)
		}
		return answers
	}
	want := closeAll(func(q *api.Request) (*api.Reply, error) { return c.RoundTrip(ctx, "old-a-1", q) }, nil)
	asEdge := func(q *api.Request) (*api.Reply, error) { // a call between nodes carries no landmarks
		reply, err := c.lastLookup.Router().ServeAsk(ctx, layout.Identity{Role: layout.Operator}, &protocol.Question{Request: *q})
		return (*api.Reply)(reply), err
	}
	gathered := func(held []*kt.Top) int {
		return c.gatheredBytes("paths", func() {
			if !slices.Equal(closeAll(asEdge, held), want) {
				t.Errorf("with %d landmarks the answers are not a replica's", len(held))
			}
		})
	}
	if without, with := gathered(nil), gathered(landmarks); with >= without {
		t.Errorf("%d bytes were gathered with landmarks, and %d without", with, without)
	}
}
