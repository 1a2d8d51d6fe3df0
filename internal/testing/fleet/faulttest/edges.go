package faulttest

import (
	"context"
	"maps"
	"slices"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// edgeCount is how many edges the drill runs as processes, beside the one inside the generator.
const edgeCount = 2

func (o *faultTest) addEdges(ctx context.Context) error {
	err := o.Site.Change(func(spec *deploy.Spec) {
		for len(spec.Edges) < edgeCount {
			spec.Edges = append(spec.Edges, new(deploy.EdgeSpec))
		}
	})
	if err != nil {
		return err
	}
	return o.Site.StartEdges(ctx)
}

// throughEdges returns the options of a phone that asks at the URLs in public.json, which are the edges' if there are any.
func (as *accounts) throughEdges(options client.Options) client.Options {
	options.Locate = func(log client.Log) []string { return as.Site.Layout().LogWithID(log.ID).PhoneURLs() }
	return options
}

// loseEdge sends the drill's whole rate of lookups again, over HTTP through the edges, and strikes one edge in the middle of that.
func (t *trial) loseEdge(strike func(edge string)) {
	t.strike(func() error {
		options := t.accounts.throughEdges(t.Site.Options())
		options.Transport = t.Site.ClientOptions().Transport
		readers, err := t.Traffic.Readers.With(options)
		if err != nil {
			return err
		}
		surge, ended := load.Surge{Mix: load.Mix{Lookups: t.Mix.Lookups}, Length: 2 * outage, Record: t.Record.Aside(), Readers: readers}, make(chan struct{})
		go func() {
			defer close(ended)
			t.Traffic.Send(t.ctx, surge)()
		}()
		t.sleep(outage / 2)
		strike(slices.Sorted(maps.Keys(t.Site.LocalEdges()))[t.random.IntN(edgeCount)])
		<-ended
		surge.Record.Note(func(run *measure.Run) {
			r := run.Report()
			t.Say("        %d lookups through the edges, p99 %.0f ms, %d missed %v", r.Lookups, r.LookupP99, r.LookupsMissed, r.MissCauses)
		})
		return t.err
	})
	t.strike(func() error { return t.Site.StartEdges(t.ctx) })
}
