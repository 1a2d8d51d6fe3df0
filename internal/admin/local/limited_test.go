package local_test

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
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
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

// limitedPhone's tokens may look up what *limit allows at the time.
func (r *rig) limitedPhone(limit *token.Labels, tune func(*client.Options)) *client.Client {
	o := r.ClientOptions()
	o.ReadPatience, o.WritePatience = time.Minute, time.Minute
	o.Tokens = func(_ context.Context, label []byte) (string, error) {
		if label != nil {
			return r.Minter().Limited(*limit).Owner(label, time.Hour), nil
		}
		return r.Minter().Limited(*limit).Lookup(time.Hour, 0), nil
	}
	tune(&o)
	phone, err := client.New(o)
	r.must(err)
	return phone
}

// expectOnly asks for each label in every way, and expects to be shown only the one.
func (r *rig) expectOnly(phone *client.Client, shown string, labels [][]byte) {
	r.Helper()
	results, _ := phone.Sync(r.Context(), labels)
	for i, label := range labels {
		_, current := phone.Lookup(r.Context(), label)
		_, fixed := phone.LookupVersion(r.Context(), 0, label, 0)
		for way, err := range []error{results[i].Err, current, fixed} {
			if allowed := string(label) == shown; allowed && err != nil || !allowed && !api.Is(err, api.Forbidden) {
				r.Errorf("%s, asked in way %d: %v", label, way, err)
			}
		}
	}
}

func (r *rig) users(n int) (labels [][]byte) {
	for i := range n { // enough for each replica to hold some, and to pass others on
		labels = append(labels, fmt.Append(nil, "user ", i))
		_, err := apptest.Save(r.Context(), r.phone(), labels[i], []byte("key"))
		r.must(err)
	}
	return labels
}

func TestALimitedTokenIsShownNoOtherLabel(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Replicas: 2, Lookups: 1})
	labels, limit, log := append(r.users(6), []byte("nobody")), token.Only([]byte("user 1")), r.Layout().Logs[0]
	piped := pipeline.New(pipeline.Options{Roots: r.Credentials().Roots()})
	defer piped.Close()
	for _, transport := range []api.Transport{r.ClientOptions().Transport, piped} {
		for _, server := range slices.Concat(log.Lookups, log.Replicas()) {
			phone := r.limitedPhone(&limit, func(o *client.Options) {
				o.Transport, o.Locate = transport, func(client.Log) []string { return []string{server.URL()} }
			})
			r.expectOnly(phone, "user 1", labels)
		}
	}
}

// moveEveryLabel adds a log, and moves to it.
func (r *rig) moveEveryLabel() operator.Operator {
	r.must(r.Change(func(s *deploy.Spec) {
		s.Logs[0].Movers = replicas("mover")
		s.Logs = append(s.Logs, local.Shape{Sequencers: 1, Cells: 1, PartitionBits: 2, Period: 100 * time.Millisecond}.Spec().Logs[1])
	}))
	r.settle()
	op := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(op.Start(r.Context(), "old", operator.Pace{}))
	_, err := op.Await(r.Context(), "old", func(operator.Progress) {})
	r.must(err)
	return op
}

func TestATokenForLatestValuesIsShownNoEarlierOne(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Lookups: 1, Edges: 1})
	alice, bea, latest := []byte("alice"), []byte("bea"), r.Minter().LatestOnly()
	must := func(_ any, err error) { r.Helper(); r.must(err) }
	for _, label := range [][]byte{alice, bea} {
		owner := r.phone()
		must(apptest.Save(t.Context(), owner, label, []byte("earlier")))
		must(apptest.Save(t.Context(), owner, label, []byte("latest")))
	}
	log := r.Layout().Logs[0]
	var phone *client.Client
	for _, url := range []string{log.PhoneURLs()[0], log.Lookups[0].URL(), log.Replicas()[0].URL()} { // the first is the edge's
		phone = r.limitedPhone(nil, func(o *client.Options) {
			locate := o.Locate
			o.Locate = func(l client.Log) []string {
				if l.Index > 0 {
					return locate(l)
				}
				return []string{url}
			}
			o.Tokens = func(_ context.Context, label []byte) (string, error) {
				if label != nil {
					return latest.Owner(label, time.Hour), nil
				}
				return latest.Lookup(time.Hour, 0), nil
			}
		})
		r.eventually("the latest value is shown", func() bool {
			answer, err := phone.Lookup(t.Context(), bea)
			return err == nil && string(answer.Value) == "latest"
		})
		ask := func(token string, label []byte) (alone, batched error) {
			search := api.Request{Op: api.OpSearch, Token: token, Body: kt.SearchRequest{Label: label, Version: kt.Some[kt.Version](0)}.Encode()}
			r.eventually("the server answers or forbids", func() bool {
				via := r.ClientOptions().Transport
				_, alone = via.RoundTrip(t.Context(), url, &search)
				var reply *api.Reply
				if reply, batched = via.RoundTrip(t.Context(), url, &api.Request{Op: api.OpBatch, Token: token, Body: api.EncodeBatch([]api.Request{search})}); batched == nil {
					results, err := api.ParseBatchResults(reply.Body)
					if r.must(err); results[0].Err != nil {
						batched = results[0].Err
					}
				}
				return (alone == nil || api.Is(alone, api.Forbidden)) && (batched == nil || api.Is(batched, api.Forbidden))
			})
			return alone, batched
		}
		for i, token := range []string{latest.Lookup(time.Hour, 0), latest.Owner(alice, time.Hour), latest.Owner(bea, time.Hour)} {
			if alone, batched := ask(token, bea); (alone == nil) != (i == 2) || (batched == nil) != (i == 2) {
				t.Errorf("at %s, token %d got %v alone and %v in a batch", url, i, alone, batched)
			}
		}
	}
	must(phone.Own(t.Context(), alice))
	must(phone.Monitor(t.Context()))
	r.moveEveryLabel()
	must(phone.Lookup(t.Context(), bea))
	must(phone.Monitor(t.Context()))
}

func TestALimitedTokenMonitorsEarlierLookupsThroughAMove(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Replicas: 2, Lookups: 1})
	labels, limit := r.users(6), token.Labels{}
	phone := r.limitedPhone(&limit, func(*client.Options) {})
	must := func(_ any, err error) { r.Helper(); r.must(err) }
	must(phone.Own(t.Context(), []byte("alice")))
	must(phone.Sync(t.Context(), labels))
	limit = token.Only()
	must(phone.Monitor(t.Context()))

	operator := r.moveEveryLabel()
	limit = token.Labels{}
	must(phone.Sync(t.Context(), labels)) // which follows their tombstones
	limit = token.Only()
	must(phone.Monitor(t.Context()))
	r.expectOnly(phone, "", labels)

	must(operator.SealNow(t.Context(), "old"))
	r.eventually("the old log is closed", func() bool {
		report, err := phone.Monitor(t.Context())
		if api.Is(err, api.Forbidden) {
			t.Fatal(err)
		}
		return report.Closed(0)
	})
}

// probes returns every way to ask about a label's first versions, with each of some guesses at a commitment.
// Each has a guess at the ticket too, or it would be refused before the label is read.
func probes(label string, size kt.Size, guesses ...kt.Hash) (requests []api.Request) {
	for _, seen := range guesses {
		requests = append(requests, api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Seen: seen, Ticket: kt.Ticket{1}}.Encode()})
		for version := range kt.Version(4) {
			for _, position := range []kt.Position{1<<(bits.Len64(uint64(size))-1) - 1, size.Last()} { // the root of the search tree, and its end
				q := kt.ContactMonitorRequest{Label: []byte(label), Entries: []kt.MapEntry{{Position: position, Version: version}}, Seen: seen, Ticket: kt.Ticket{1}}
				requests = append(requests, api.Request{Op: api.OpContactMonitor, Body: q.Encode()})
			}
		}
	}
	return requests
}

func TestALimitedTokenCannotCountAnotherLabelsVersions(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Replicas: 2, Lookups: 1})
	transport, asked, log := r.ClientOptions().Transport, 0, r.Layout().Logs[0]
	ask := func(server *layout.Node, request api.Request) (reply *api.Reply, err error) {
		asked++ // each request has a token of its own, since one that has often guessed wrong gets no answer to compare
		request.Token = r.Minter().Limited(token.Only(fmt.Append(nil, "contact ", asked))).Lookup(time.Hour, 0)
		r.eventually("it is answered or refused for good", func() bool {
			reply, err = transport.RoundTrip(t.Context(), server.URL(), &request)
			return err == nil || !api.AsError(err).Code.Temporary()
		})
		return reply, err
	}
	// outcomes has what a server says to each probe, alone and in a batch.
	outcomes := func(server *layout.Node, requests []api.Request) (said []string) {
		for _, request := range requests {
			_, err := ask(server, request)
			if !api.Is(err, api.Forbidden) {
				t.Errorf("%s: %s of %x: %v", server.Name, request.Op, request.Body, err)
			}
			said = append(said, fmt.Sprint(err))
		}
		var results []api.BatchResult
		r.eventually("the batch is judged", func() bool {
			reply, err := ask(server, api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)})
			r.must(err)
			results = must(api.ParseBatchResults(reply.Body))
			return !slices.ContainsFunc(results, func(result api.BatchResult) bool { return result.Err != nil && result.Err.Code.Temporary() })
		})
		for _, result := range results {
			said = append(said, fmt.Sprintf("%v %x", result.Err, result.Body))
		}
		return said
	}
	phone := r.phone()
	must(apptest.Save(t.Context(), phone, []byte("bob"), []byte("first")))
	size := must(apptest.Save(t.Context(), phone, []byte("bob"), []byte("second"))).Size
	r.eventually("the root of the search tree has both", func() bool {
		before := size
		if now := must(phone.Lookup(t.Context(), []byte("bob"))).Size; bits.Len64(uint64(now)) > bits.Len64(uint64(before)) {
			size = now
		}
		return size != before
	})
	compare := func() {
		for _, server := range slices.Concat(log.Lookups, log.Replicas()) {
			bob, nobody := outcomes(server, probes("bob", size, kt.Hash{}, kt.Hash{1})), outcomes(server, probes("nobody", size, kt.Hash{}, kt.Hash{1}))
			if !slices.Equal(bob, nobody) {
				t.Errorf("%s tells a label from one that is absent:\n%q\n%q", server.Name, bob, nobody)
			}
		}
	}
	compare()
	r.moveEveryLabel()
	compare()
}
