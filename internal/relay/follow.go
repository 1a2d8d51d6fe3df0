package relay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// pollPeriod is the time between two requests for one log's routes, and pollLimit bounds each.
	pollPeriod, pollLimit = time.Second, 2 * time.Second
	// hurriedPoll is the pause before the next server is asked, while each of those before it has failed.
	hurriedPoll = 100 * time.Millisecond
	// Lease is how long a ready server's routes let the edge vouch for phones' tokens in that log.
	Lease = 30 * time.Second
	// reach is how long the edge stays ready with no word from any server.
	reach = 10 * time.Second
)

// Run follows the cluster until ctx ends. It asks the seeds even while its logs' own servers answer, because
// those may have been removed, and would then never tell of the servers that replace them.
func (r *Relay) Run(ctx context.Context) {
	r.poll(ctx, "", func(turn int) (url string, more bool) { return inTurn(r.nextAndSeeds(), turn), true }, func(string, error) {})
}

// nextAndSeeds returns the seeds, and each log's Shares.Next.
func (r *Relay) nextAndSeeds() []string {
	urls := slices.Clone(r.Seeds())
	for _, shares := range r.trusted().Logs {
		urls = append(urls, shares.Next...)
	}
	return urls
}

// Relearn calls change, which alters whom Send trusts, and then has the relay learn the cluster as if it had just started.
// What it knows may have come from a thief of the earlier authority, with any revision. So it asks only the seeds,
// and relays to the servers that it knew only until one answers, or for at most reach.
func (r *Relay) Relearn(change func() error) error {
	r.learning.Lock()
	defer r.learning.Unlock()
	if err := change(); err != nil {
		return err
	}
	r.distrustAt.Store(int64(r.Host.Uptime() + reach))
	r.trust.Add(1)
	return nil
}

// trusted returns the view in force, or an empty one if that is from before the last Relearn.
func (r *Relay) trusted() *view {
	if v := r.view.Load(); v.trust == r.trust.Load() {
		return v
	}
	return &view{Cluster: new(Cluster)}
}

// follow asks a log's servers in turn, so that none with old files can keep the edge behind. It ends when the log leaves the cluster.
func (r *Relay) follow(ctx context.Context, l *log) {
	r.poll(ctx, l.name, func(turn int) (url string, more bool) {
		return inTurn(l.table.Load().servers, turn), r.trusted().logs[l.name] == l
	}, func(url string, err error) {
		if l.asked.Store(true); errors.Is(err, errNotReady) || errors.Is(err, errSilent) {
			l.suspect(url)
		}
	})
}

// inTurn returns each server once in as many turns as there are servers. It strides through the list, because
// neighbours in the cluster file often share a cell or a zone, and fall silent together.
func inTurn(servers []string, turn int) string {
	n := len(servers)
	stride := n * 5 / 8 // near the golden ratio, which spreads successive turns best
	for !coprime(stride, n) {
		stride++
	}
	return servers[turn%n*stride%n]
}

func coprime(a, b int) bool {
	for b != 0 {
		a, b = b, a%b
	}
	return a == 1
}

// poll asks for routes at each URL that next gives. It logs only a lasting failure, and only once.
func (r *Relay) poll(ctx context.Context, log string, next func(turn int) (url string, more bool), asked func(url string, err error)) {
	const hurried = 10
	for turn, failures := int(r.Order), 0; ; turn++ {
		trust := r.trust.Load() // first, since next may give a URL from before a Relearn
		url, more := next(turn)
		if !more {
			return
		}
		var shed uint64
		if log != "" { // a seed may be the registrar, which counts none
			shed = r.untoldShed()
		}
		err := r.askRoutes(ctx, url, trust, shed)
		asked(url, err)
		pause := pollPeriod
		switch failures++; {
		case err == nil:
			failures = 0
		case failures < hurried:
			pause = hurriedPoll
		case failures == hurried && ctx.Err() == nil:
			r.Logger.Warn("no server gives routes", "log", log, "last", url, "error", err)
		}
		if host.Sleep(ctx, r.Host, pause) != nil {
			return
		}
	}
}

var (
	errSilent   = errors.New("the server did not answer")
	errNotReady = errors.New("the server is not ready")
	errDistrust = errors.New("the edge's authorities changed while the server answered")
	errNoLog    = errors.New("the server serves no log at that URL")
)

func (r *Relay) askRoutes(ctx context.Context, url string, trust, shed uint64) error {
	own, err := r.Token(ctx)
	if err != nil {
		return fmt.Errorf("the edge's token: %w", err)
	}
	body := requestAfter(r.trusted().Cluster, shed)
	asked := instant{r.Host.Uptime(), r.Host.Now()}
	reply, err := r.Send(ctx, url, &api.Request{Op: api.OpRoutes, Body: body, Token: own}, pollLimit)
	if !rpc.Answered(err) {
		return fmt.Errorf("%w: %w", errSilent, err)
	}
	defer r.noteContact(url) // after the adoption, which shows whether this is a log's server
	if err != nil {
		return err
	}
	var routes Routes
	if json.Unmarshal(reply.Body, &routes) != nil || routes.Format != RoutesFormat || len(routes.Placement) != len(epoch.PlacementKey{}) {
		return fmt.Errorf("the answer is not in the format %q", RoutesFormat)
	}
	r.learning.Lock()
	defer r.learning.Unlock()
	if trust != r.trust.Load() {
		return errDistrust
	}
	r.token.Store(&own)
	return r.takeUp(ctx, url, &routes, asked)
}

// untoldShed returns the refusals since it was last called. Those in a request that is lost stay untold, so none counts twice.
func (r *Relay) untoldShed() uint64 {
	if r.Shed == nil {
		return 0
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	before := r.shedTold
	r.shedTold = r.Shed()
	return r.shedTold - before
}

// takeUp learns what one server has said. The caller holds r.learning.
func (r *Relay) takeUp(ctx context.Context, url string, routes *Routes, asked instant) error {
	if routes.Cluster != nil {
		if err := r.adopt(ctx, routes.Cluster); err != nil {
			return err
		}
	}
	v := r.view.Load()
	if v.keys.Learn(routes.TokenKeys); routes.Log == "" {
		return errNoLog
	}
	l := v.logs[routes.Log]
	if l == nil {
		return fmt.Errorf("log %q has left the cluster", routes.Log)
	}
	if l.placement.Store((*epoch.PlacementKey)(routes.Placement)); routes.Size == 0 {
		return errNotReady
	}
	l.sawHead(routes.Size)
	// Two operators may each have made a revision of one number. The edge cannot tell which stands, so it leaves tokens to the servers.
	if held := v.keys.Get(); contradicts(routes.TokenKeys, held) {
		return fmt.Errorf("the server's revision %d drops a token key that this edge's has: restart the edge", held.Revision)
	}
	l.renewed.Store(&asked)
	if routes.Final {
		l.kept.fetchSeal(ctx, l, url, routes.Size)
	}
	return nil
}

// noteContact keeps the edge ready after an answer from one of a log's servers.
func (r *Relay) noteContact(url string) {
	until := int64((r.Host.Uptime() + reach).Truncate(hurriedPoll)) // so that a busy edge's cores seldom write it
	if until <= r.heard.Load() {
		return
	}
	for _, l := range r.view.Load().logs {
		if _, serves := l.table.Load().regions[url]; serves {
			r.heard.Store(until)
		}
	}
}

// contradicts reports whether a server's token keys lack one that the edge holds for the same revision.
func contradicts(theirs, held tokenkey.Set) bool {
	drops := func(key tokenkey.ID) bool { return theirs.Drops(tokenkey.Use{Revision: held.Revision, Key: key}) }
	return drops(held.Provider) || slices.ContainsFunc(held.Keys, drops)
}

// adopt puts a revision or an edition in force if it is later than the one that is, and starts to follow the logs that it adds.
func (r *Relay) adopt(ctx context.Context, c *Cluster) error {
	before := r.trusted()
	if !before.precedes(c.Revision, c.Edition) {
		return nil
	}
	keys := c.Tokens.KeysAt(c.Revision)
	next := &view{Cluster: c, trust: r.trust.Load(), keys: tokenkey.NewLatest(func() *tokenkey.Set { return keys }), logs: map[string]*log{}}
	next.keys.Learn(before.keys.Get())
	for _, shares := range c.Logs {
		config, err := kt.ParseConfiguration(shares.Configuration)
		if err := errors.Join(err, shares.check()); err != nil {
			return err
		}
		l := before.logs[shares.Name]
		if l == nil || l.id != config.Hash() {
			l = newLog(ctx, r, shares.Name, config)
			l.asked.Store(r.view.Load().logs[shares.Name] != nil) // or a new file would make all edges unready at once
		}
		next.logs[shares.Name] = l
	}
	if err := r.Adopt(c); err != nil {
		return err
	}
	for _, shares := range c.Logs {
		next.logs[shares.Name].table.Store(newTable(&shares, r.Region))
	}
	r.view.Store(next)
	for _, shares := range c.Logs {
		if l := next.logs[shares.Name]; l != before.logs[shares.Name] {
			r.Host.Go(func() { r.follow(ctx, l) })
		}
	}
	r.Logger.Info("took up the cluster's routes", "revision", c.Revision, "logs", len(c.Logs))
	return nil
}
