package local_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/pipeline"
)

// replyCounter counts the replies, but for those that confirm a seal, and the questions of batches that are refused as moved.
type replyCounter struct {
	api.Transport
	replies, moved atomic.Int64
}

func (c *replyCounter) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	reply, err := c.Transport.RoundTrip(ctx, url, request)
	if err != nil || request.Op == api.OpSearch && bytes.Contains(request.Body, []byte(chain.TopicSuccessor)) {
		return reply, err
	}
	if c.replies.Add(1); request.Op == api.OpBatch {
		results, _ := api.ParseBatchResults(reply.Body)
		for _, result := range results {
			if result.Err != nil && result.Err.Code == api.Moved {
				c.moved.Add(1)
			}
		}
	}
	return reply, nil
}

func TestEveryServerTakesALookupAcrossASealInOneRequest(t *testing.T) {
	r, ctx := up(t, local.Shape{Cells: 1, Replicas: 2, Lookups: 1, Witnesses: 1}), t.Context()
	var labels [][]byte
	for i := range 6 { // so that each replica holds some, and passes others on
		labels = append(labels, fmt.Append(nil, "user ", i))
		must(apptest.Save(ctx, r.phone(), labels[i], labels[i]))
	}
	r.must(r.Change(func(s *deploy.Spec) {
		next := local.Shape{Sequencers: 1, Cells: 1, Replicas: 2, Cores: 2, PartitionBits: 2, Period: 100 * time.Millisecond}
		s.Logs[0].Movers, s.Logs = replicas("mover"), append(s.Logs, next.Spec().Logs[1])
	}))
	r.settle()
	mover := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(mover.Start(ctx, "old", operator.Pace{}))
	must(mover.Await(ctx, "old", func(operator.Progress) {}))
	must(r.alice.Monitor(ctx))
	unaware := r.alice.Export()
	must(mover.Seal(ctx, "old"))

	piped := pipeline.New(pipeline.Options{Roots: r.Credentials().Roots()})
	defer piped.Close()
	servers := func(log client.Log) []*layout.Node {
		return slices.Concat(r.Layout().Logs[log.Index].Lookups, r.Layout().Logs[log.Index].Replicas())
	}
	for _, transport := range []api.Transport{r.ClientOptions().Transport, piped} {
		for i := range servers(client.Log{}) {
			options, counter := r.ClientOptions(), &replyCounter{Transport: transport}
			options.Transport, options.ReadPatience = counter, time.Minute
			options.Moved = func(client.Log, []byte) bool { return false }
			options.Locate = func(log client.Log) []string { return []string{servers(log)[i].URL()} }
			wake := func() *client.Client { return must(must(client.New(options)).Restore(unaware)) }
			for n, label := range labels {
				// For a few seconds it gets the tombstone, which takes two replies too, but does not spare the next label's lookup one.
				r.eventually(fmt.Sprintf("%T crosses at server %d", transport, i), func() bool {
					phone, replies := wake(), []int64{}
					for _, label := range [][]byte{label, labels[(n+1)%len(labels)]} {
						before := counter.replies.Load()
						if answer := must(phone.Lookup(ctx, label)); string(answer.Value) != string(label) || answer.Log.Index != 1 {
							t.Fatalf("%s is %q in %v", label, answer.Value, answer.Log)
						}
						replies = append(replies, counter.replies.Load()-before)
					}
					return slices.Equal(replies, []int64{2, 1})
				})
			}
			if results := must(wake().Sync(ctx, labels)); int(counter.moved.Load()) != len(labels) || !results[0].Found {
				t.Errorf("a sync had %d searches refused, and found %+v", counter.moved.Load(), results[0])
			}
			if report := must(wake().Monitor(ctx)); !report.Closed(0) || int(counter.moved.Load()) == len(labels) {
				t.Errorf("monitoring had none of its questions refused, or left %+v", report.Logs[0])
			}
		}
	}
}
