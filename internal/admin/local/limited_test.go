package local_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/testing/knownbug"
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
		_, err := r.phone().Update(r.Context(), labels[i], []byte("key"))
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

func TestALimitedTokenMonitorsEarlierLookupsThroughAMove(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Replicas: 2})
	labels, limit := r.users(6), token.Labels{}
	phone := r.limitedPhone(&limit, func(*client.Options) {})
	must := func(_ any, err error) { r.Helper(); r.must(err) }
	must(phone.Own(t.Context(), []byte("alice")))
	must(phone.Sync(t.Context(), labels))
	limit = token.Only()
	must(phone.Monitor(t.Context()))

	r.must(r.Change(func(s *deploy.Spec) {
		s.Logs[0].Movers = replicas("mover")
		s.Logs = append(s.Logs, local.Shape{Sequencers: 1, Cells: 1, PartitionBits: 2, Period: 100 * time.Millisecond}.Spec().Logs[1])
	}))
	r.settle()
	operator := move.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(operator.Start(t.Context(), "old", move.Pace{}))
	must(operator.Await(t.Context(), "old", func(move.Progress) {}))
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

func TestALimitedTokenCannotCountAnotherLabelsVersions(t *testing.T) {
	knownbug.Expect(t, "can tell a version that exists")
	r := up(t, local.Shape{Cells: 1})
	saved := must(r.phone().Update(t.Context(), []byte("bob"), []byte("key")))
	options, limited := r.ClientOptions(), r.Minter().Limited(token.Only()).Lookup(time.Hour, 0)
	answered := func(version kt.Version) bool {
		for position := range kt.Position(saved.Size) {
			q := kt.ContactMonitorRequest{Label: []byte("bob"), Entries: []kt.MapEntry{{Position: position, Version: version}}}
			request := &api.Request{Op: api.OpContactMonitor, Body: q.Encode(), Token: limited, MinSize: saved.Size}
			if _, err := options.Transport.RoundTrip(t.Context(), r.Layout().Logs[0].Replicas()[0].URL(), request); err == nil {
				return true
			}
		}
		return false
	}
	if answered(0) != answered(1) {
		t.Error("a token that may look up nothing can tell a version that exists from one that does not")
	}
}
