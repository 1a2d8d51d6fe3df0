package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// phonesPatience is how long the client waits for a lookup.
const phonesPatience = 750 * time.Millisecond

var eightLookups = shape{logs: 2, sequencers: 1, movers: 1, lookups: 8, cells: []int{2, 1, 1}, bits: 4}

func (c *cluster) placementHash(label string) epoch.LabelHash {
	secret := c.secrets["old"]
	return new(epoch.PlacementKey(secret[:])).Hash([]byte(label))
}

// lookupHolders returns the old log's lookup servers that hold a label, and the others.
func (c *cluster) lookupHolders(label string) (holders, others []string) {
	log := c.Layout.Logs[0]
	holders = layout.Names(log.LookupHolders()[log.PartitionBits.OfLabel(c.placementHash(label))])
	return holders, slices.DeleteFunc(layout.Names(log.Lookups), func(name string) bool { return slices.Contains(holders, name) })
}

// afflictions are the ways in which a lookup server is slow. Each lasts until the crowd is stopped.
var afflictions = []struct {
	name    string
	afflict func(c *crowd, server string, lag map[string]time.Duration)
}{
	{"stalls", func(c *crowd, server string, _ map[string]time.Duration) { c.stall(server) }},
	{"is late", func(_ *crowd, server string, lag map[string]time.Duration) { lag[server] = 4 * time.Second }},
	{"stalls and is late", func(c *crowd, server string, lag map[string]time.Duration) {
		lag[server] = 4 * time.Second
		c.stall(server)
	}},
	{"is dead", func(c *crowd, server string, _ map[string]time.Duration) { c.Machine(server).PowerCut() }},
}

// stall leaves a server a third of the time, in spells of up to three seconds.
func (c *crowd) stall(server string) {
	c.every(time.Millisecond, func() {
		spell := c.Between(time.Millisecond, pick(c.cluster, []time.Duration{30 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}))
		c.Machine(server).Pause()
		c.Sleep(spell)
		c.Machine(server).Resume()
		c.Sleep(spell / 2)
	})
}

// TestSlowLookupServerSeeds afflicts three of eight lookup servers in a move, among them both holders of the most popular label.
// The edge must answer every search promptly and at its first asking, and that label's updates and monitoring must go on.
func TestSlowLookupServerSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		for _, affliction := range afflictions {
			t.Run(fmt.Sprint(seed, " ", affliction.name), func(t *testing.T) {
				c := start(t, seed, eightLookups)
				c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond/4, time.Millisecond
				labels, e := c.accounts(60), c.startEdge()
				popular, owner, reader := labels[0], c.newPhone(), c.newPhone()
				c.must(second(c.save(owner, popular)))
				c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
				c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })

				holders, others := c.lookupHolders(popular)
				slow, lag, load := append(holders, pick(c, others)), map[string]time.Duration{}, &crowd{cluster: c}
				for _, server := range slow {
					affliction.afflict(load, server, lag)
				}
				searches, toSlow, borrowed := 0, 0, 0
				c.Net.Delay = func(m sim.Message) (d time.Duration) {
					switch {
					case m.Method == protocol.Pull.Name && m.Answer:
						return lag[m.To.Name]
					case m.Method == protocol.Ask.Name && !m.Answer && slices.Contains(slow, m.To.Name):
						toSlow++
					case m.Method == paged.BorrowCall.Name && !m.Answer:
						borrowed++
					}
					return 0
				}
				var slowest time.Duration
				misses := map[string]int{}
				load.every(2*time.Millisecond, func() {
					load.running++
					c.Operator.Host.Go(func() {
						defer func() { load.running-- }()
						search, began := plainSearch(pick(c, []string{popular, pick(c, labels)})), c.Elapsed()
						search.MinSize, search.Nonce = e.seen, api.TimeNonce(c.Operator.Host.Now())
						_, err := e.RoundTrip(ctx, c.Layout.Logs[0].Lookups[0].URL(), &search)
						searches, slowest = searches+1, max(slowest, c.Elapsed()-began)
						if err != nil {
							misses[string(api.AsError(err).Code)]++
						} else if c.Elapsed()-began > phonesPatience {
							misses["slow"]++
						}
					})
				})
				c.Sleep(time.Second) // an update that a server takes as it dies is in doubt, whatever the edge does
				within := func(limit time.Duration, what string, act func() error) {
					load.every(time.Second, func() {
						began := c.Elapsed()
						if err := act(); err != nil || c.Elapsed()-began > limit {
							t.Errorf("%s gave %v after %v", what, err, c.Elapsed()-began)
						}
					})
				}
				within(2*time.Second, "a verified lookup", func() error {
					a, err := reader.Lookup(ctx, []byte(popular))
					if err == nil {
						c.oracle.answered(a)
					}
					return err
				})
				within(30*time.Second, "an update, and the monitoring after it,", func() error { return c.saveAndMonitor(owner, popular) })
				c.Sleep(20 * time.Second)
				load.stop()
				t.Logf("%d searches, of which the slowest took %v; %d calls to slow servers; %d records borrowed", searches, slowest, toSlow, borrowed)
				if len(misses) > 0 {
					t.Errorf("of %d searches, these were missed: %v", searches, misses)
				}
				if len(lag) > 0 && toSlow > searches/5 {
					t.Errorf("the late servers got %d calls for %d searches", toSlow, searches)
				}
			})
		}
	}
}

func (c *cluster) saveAndMonitor(owner *client.Client, label string) error {
	if _, err := c.save(owner, label); err != nil {
		return err
	}
	return second(owner.Monitor(ctx))
}
