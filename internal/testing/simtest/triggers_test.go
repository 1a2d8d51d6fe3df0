package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// These are the triggers of `keyferry-fleet drill overload`. Computing takes no time in the simulation, and there are
// no connections. So the test finds lookups that wait for another request's peer, slot or queue, but not for a processor.
const (
	triggerLength = 2 * time.Second // less than a lease, so every lookup is a bystander's
	missedAfter   = time.Second
	recoveryLimit = 10 * time.Second
)

var triggers = []struct {
	name string
	pull func(*overload)
}{
	{"owners", func(o *overload) { o.surge(200, triggerLength, func() { o.askMissed(pick(o.cluster, o.owners), 1) }) }},
	{"veterans", func(o *overload) { o.surge(4, triggerLength, func() { o.askMissed(o.veteran, veteranEntries) }) }},
	{"one-label", func(o *overload) {
		o.surge(100, triggerLength, func() { o.search(o.owners[0]); o.askMissed(o.owners[0], 1) })
	}},
	{"one-range", func(o *overload) {
		log, secret := o.target(), o.secrets[o.log]
		key := epoch.PlacementKey(secret[:])
		labels := slices.DeleteFunc(slices.Clone(o.labels), func(label string) bool {
			return log.Cells[0].Holder(log.PartitionBits.OfLabel(key.Hash([]byte(label)))) != log.Cells[0].Replicas[0]
		})
		o.surge(100, triggerLength, func() { o.search(pick(o.cluster, labels)) })
	}},
	{"lookups", func(o *overload) { o.surge(100, triggerLength, func() { o.search(pick(o.cluster, o.labels)) }) }},
	{"updates", func(o *overload) { o.surge(20, triggerLength, func() { _ = o.signUp() }) }},
	{"monitors", func(o *overload) { o.surge(20, triggerLength, func() { _ = o.monitor() }) }},
	{"pause-range", func(o *overload) {
		cells := o.target().Cells
		for _, m := range o.machines([]*layout.Node{cells[0].Replicas[0], cells[1].Replicas[0]}) {
			m.Pause()
			defer m.Resume()
		}
		o.surge(10, 0, func() { _ = o.signUp() })
		o.surge(200, triggerLength, func() { o.askMissed(pick(o.cluster, o.owners), 1) })
	}},
	{"slow-lookup", func(o *overload) { o.slow(o.target().Lookups[0].Name) }},
	{"slow-cell", func(o *overload) { o.slow(layout.Names(o.target().Cells[0].Replicas)...) }},
	{"slow-leader", func(o *overload) { o.slow(o.leader(o.log).Name) }},
	{"release", func(o *overload) {
		o.surge(30, 0, func() { _ = o.signUp() })
		o.surge(30, 0, func() { _ = o.monitor() })
		o.surge(300, 0, func() { o.search(pick(o.cluster, o.labels)) })
	}},
	{"restart-lookups", func(o *overload) {
		o.readySince = o.Elapsed() + time.Hour
		o.restartLookups(0, layout.Names(slices.Concat(o.Layout.Logs[0].Lookups, o.Layout.Logs[1].Lookups))...)
		o.eventually(recoveryLimit, "all are ready", o.allReady)
		o.readySince = o.Elapsed()
	}},
}

// veteranEntries is how many updates, of eight versions each, the veteran's owner has missed.
const veteranEntries = 16

// overload is a cluster that triggers strike, one after another.
type overload struct {
	*cluster
	log            string   // that is struck
	labels, owners []string // the owners' labels have versions that their devices have missed
	veteran        string
	backlog        int           // requests of surges that have yet to end
	signUps        int           // so far
	readySince     time.Duration // no lookup that began earlier is a bystander's
}

func (o *overload) target() *layout.Log { return o.Layout.Log(o.log) }

// surge starts n requests within some time, and returns when that is over. They may be refused, but each must end.
func (o *overload) surge(n int, within time.Duration, request func()) {
	o.backlog += n
	for range n {
		o.Operator.Host.Go(func() {
			o.Sleep(o.Between(0, within+time.Millisecond))
			request()
			o.backlog--
		})
	}
	o.Sleep(within)
}

func (o *overload) search(label string) {
	o.ask(o.target(), plainSearch(label))
}

// ask sends a batch to any lookup server of a log. A lasting refusal would mean that the surge is no load at all.
func (o *overload) ask(log *layout.Log, requests ...api.Request) {
	reply, err := o.RoundTrip(ctx, pick(o.cluster, log.Lookups).Name, &api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)})
	if err == nil {
		var results []api.BatchResult
		if results, err = api.ParseBatchResults(reply.Body); err == nil && results[0].Err != nil {
			err = results[0].Err
		}
	}
	if err != nil && !api.AsError(err).Code.Temporary() {
		o.fail("a request of a surge gave %v", err)
	}
}

// askMissed asks the old log for a label's first updates, as the device of an owner does that has missed them.
func (o *overload) askMissed(label string, entries kt.Version) {
	var requests []api.Request
	for entry := range entries {
		known := kt.UpdateRequest{Label: []byte(label), Greatest: kt.Some(entry * api.MaxUpdateValues)}
		requests = append(requests, api.Request{Op: api.OpUpdate, Body: known.Encode()})
	}
	o.ask(o.Layout.Logs[0], requests...)
}

func (o *overload) signUp() error {
	o.signUps++
	return second(o.save(o.newPhone(), fmt.Sprint("newcomer-", o.signUps)))
}

func (o *overload) monitor() error {
	phone := o.newPhone()
	if _, err := o.lookUp(phone, pick(o.cluster, o.owners)); err != nil {
		return err
	}
	return second(phone.Monitor(ctx))
}

// slow lets some nodes take messages for only a third of each 100 ms, as if they had used up their quota of processor time.
func (o *overload) slow(names ...string) {
	const slice = 100 * time.Millisecond
	o.Net.Delay = func(m sim.Message) (d time.Duration) {
		if phase := o.Elapsed() % slice; slices.Contains(names, m.To.Name) && phase > slice/3 {
			d = slice - phase
		}
		return d
	}
	o.Sleep(triggerLength)
	o.Net.Delay = nil
}

func (o *overload) allReady() bool {
	return !slices.ContainsFunc(o.Layout.Nodes(), func(n *layout.Node) bool { return o.ready[n.Name] != nil && !o.ready[n.Name]() })
}

// strike pulls a trigger while bystanders look labels up, and then requires that everything recovers.
func (o *overload) strike(name string, pull func(*overload)) {
	bystanders, answered := &crowd{cluster: o.cluster}, 0
	for _, server := range o.target().Lookups {
		phone := o.newPhone(server.Name)
		bystanders.every(200*time.Millisecond, func() {
			began := o.Elapsed()
			_, err := o.lookUp(phone, pick(o.cluster, o.labels))
			if took := o.Elapsed() - began; err == nil && took <= missedAfter {
				answered++
			} else if began >= o.readySince {
				o.fail("%s: a bystander's lookup at %s took %v, and gave %v", name, server.Name, took, err)
			}
		})
	}
	pull(o)
	ended := o.Elapsed()
	o.eventually(recoveryLimit, "all has recovered from "+name, func() bool {
		return o.backlog == 0 && o.allReady() && answered > 0 && o.signUp() == nil && o.monitor() == nil
	})
	if took := o.Elapsed() - ended; took > recoveryLimit {
		o.fail("%s: recovering took %v", name, took)
	}
	o.t.Logf("%s: %d lookups, recovered in %v", name, answered, o.Elapsed()-ended)
	bystanders.stop()
}

func TestNoOverloadCostsABystanderALookup(t *testing.T) {
	for seed, phase := range []string{"before a move", "in a move", "after the seal"} {
		t.Run(phase, func(t *testing.T) {
			c := start(t, uint64(seed), shape{logs: 2, sequencers: 3, movers: 1, lookups: 3, cells: []int{2, 2, 2}, bits: 2})
			labels := c.accounts(100)
			o := &overload{cluster: c, log: "old", labels: labels, veteran: labels[0], owners: labels[1:5]}
			c.addVersions(o.veteran, veteranEntries, []byte("\x00"+o.veteran))
			for _, label := range o.owners {
				c.addVersions(label, 1, []byte("\x00"+label))
			}
			switch phase {
			case "in a move":
				c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
				c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })
			case "after the seal":
				c.migrate("old", operator.Pace{})
				o.log = "new"
			}
			c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond, 5*time.Millisecond
			for _, trigger := range triggers {
				o.strike(trigger.name, trigger.pull)
			}
			if phase == "in a move" {
				fenced := c.progress().Fenced
				c.eventually(recoveryLimit, "the move goes on", func() bool { return c.progress().Fenced > fenced })
			}
		})
	}
}
