package client_test

// The ways across a seal, in the search for dishonest logs. Other traces seldom have the contact guess, sync,
// or meet a server that lags or ignores the mark.

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var (
	guessMove  = phoneMove("guess", (*traceWorld).guess)
	ignoreMove = &moveKind{name: "ignore", onWorld: (*traceWorld).ignoreMarks}
	lagMove    = phoneMove("lag", (*traceWorld).lag)
	syncMove   = phoneMove("sync", (*traceWorld).sync)
)

// crossings is how one phone's lookups fare at a seal.
type crossings struct {
	guesses  bool
	ignoring []int      // the logs whose servers ignore the mark
	lagging  *directory // what the next marked search after the first log is answered from, or nil
	splices  bool       // that answer gets the record from the latest head
}

// crossing has the contact sleep through one or two moves that it knows of. A server lags from before the copy.
func (r traceDraw) crossing(honest bool) []traceMove {
	trace := []traceMove{{kind: updateMove}, shortWait}
	trace = append(trace, r.maybe(play(guessMove, contactPhone))...)
	for log := range 1 + r.IntN(2) {
		move := steps(log, copyMove, sealMove, finalMove)
		if !honest && r.oneIn(2) {
			move = r.depart(move)
		}
		if r.oneIn(2) {
			move = r.interleave(move)
		}
		trace = slices.Concat(trace, steps(log, declareMove),
			r.maybe(traceMove{kind: ignoreMove, log: log}),
			drawFrom(r, nil, []traceMove{r.move(monitorMove, contactPhone)}, []traceMove{r.move(monitorMove, contactPhone)}),
			r.maybe(traceMove{kind: lagMove, phone: contactPhone, variant: r.IntN(2)}), move,
			r.maybe(r.move(drawFrom(r, lookupMove, lookupMove, syncMove), contactPhone)))
	}
	return trace
}

func (w *traceWorld) guess(m traceMove) string {
	p := w.phones[m.phone]
	p.guesses = true
	return p.name + " asks two logs at once from now on"
}

func (w *traceWorld) ignoreMarks(m traceMove) string {
	for _, p := range w.phones {
		p.ignoring = append(p.ignoring, m.log)
	}
	return fmt.Sprintf("log %d ignores the mark of crossing from now on", m.log)
}

func (w *traceWorld) lag(m traceMove) string {
	p := w.phones[m.phone]
	if p.lagging, p.splices = copyDirectory(p.d), !w.honest && m.variant%2 == 1; p.splices {
		return p.name + " will be shown the newest log as it is now, with a later head's record"
	}
	return p.name + " will be shown the newest log as it is now, once"
}

func (w *traceWorld) sync(m traceMove) string {
	return w.lookUpBy(m, "syncs", func(ctx context.Context, p *tracePhone) (client.Answer, error) {
		results, err := p.Sync(ctx, [][]byte{[]byte(tracedLabel), []byte("nobody")})
		return results[0].Answer, err
	})
}

// cross returns a request as the log takes it and, if a lagging server is to answer it, how. The world is locked.
func (c *crossings) cross(d *directory, url string, request *api.Request) (*api.Request, func() (*api.Reply, error)) {
	log, taken, lagging := int(url[0]-'0'), *request, c.lagging
	taken.Crossing = taken.Crossing && !slices.Contains(c.ignoring, log)
	if !taken.Crossing || taken.Op != api.OpSearch || lagging == nil || log != len(lagging.logs)-1 || log >= len(d.logs) || log == 0 {
		return &taken, nil
	}
	c.lagging = nil
	return &taken, func() (*api.Reply, error) {
		reply, err := lagging.RoundTrip(ctx, url, &taken)
		if err == nil && c.splices {
			d.mu.Lock()
			defer d.mu.Unlock()
			record := kt.SearchRequest{Last: lagging.logs[log].Size(), Label: chain.TopicFinal.Label(d.logs[log-1].Config.Hash())}
			reply.Attached, _, _ = d.logs[log].Answer("search", record.Encode(), false)
		}
		return reply, err
	}
}
