package simtest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
)

func idle(ctx context.Context, env *role.Env) error { return host.Sleep(ctx, env.Host, host.Forever) }

// sourced is one account in the account service's database.
type sourced struct {
	label  string
	values []string // by revision. They are drawn from so few that a value often stays or returns.

	floor     uint64         // the greatest revision of a row that was reported saved or unchanged
	acked     publish.Result // of that row
	abandoned bool           // no conflict of its is resolved
	gone      bool           // it is abandoned, and its erasure has succeeded
}

const phonesValue = "from a phone"

func (s *sourced) row(revision int) publish.Row {
	return publish.Row{Label: []byte(s.label), Value: []byte(s.values[revision]), Revision: uint64(revision)}
}

func (s *sourced) latest() publish.Row { return s.row(len(s.values) - 1) }

// accountService is a source, and the oracle for what its publishers and phones are told.
type accountService struct {
	*cluster
	all []*sourced
}

// TestPublishSeeds has two publishers send new, late and repeated rows through a move and a seal, under every kind of fault.
// The publishers are killed at any moment, while a phone writes to some of the labels and the operator erases others.
func TestPublishSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runPublishSeed(t, seed) })
	}
}

func runPublishSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	s := drawShape(w)
	s.lookups = w.Rand.IntN(2)
	c := &accountService{cluster: newCluster(t, w, s)}
	c.awaitServing()
	for i := range 6 {
		c.all = append(c.all, &sourced{label: fmt.Sprint("published-", i), values: []string{"A"}})
	}
	publishers, load, nemesis := c.startPublishers(2), &crowd{cluster: c.cluster}, c.unleash(1+w.Rand.IntN(2))
	load.every(300*time.Millisecond, func() {
		account := pick(c.cluster, c.all)
		account.values = append(account.values, pick(c.cluster, []string{"A", "B", "C"}))
	})
	load.every(5*time.Second, func() { pick(c.cluster, publishers).Restart() })
	load.every(time.Second, func() { _, _ = c.read(pick(c.cluster, c.all)) })
	load.every(6*time.Second, c.interfere)
	sealed := false
	c.Operator.Host.Go(func() {
		c.Sleep(c.Between(0, 15*time.Second))
		c.migrate("old", operator.Pace{Rate: uint64(1 + w.Rand.IntN(4))})
		sealed = true
	})
	c.Sleep(c.Between(25*time.Second, 45*time.Second))
	nemesis.stop()
	c.eventually(3*time.Minute, "the old log is sealed", func() bool { return sealed })
	load.stop()
	for _, m := range publishers {
		m.Kill()
	}
	c.awaitServing()
	c.settle()
	c.oracle.checkHeads()
}

func (c *accountService) startPublishers(n int) (machines []*sim.Machine) {
	for i := range n {
		m := c.Add(layout.Identity{Name: fmt.Sprint("publisher-", i), Role: layout.Publisher})
		m.Start(func(ctx context.Context, env *role.Env) error {
			p := newPublisher(operator.Operator{Host: env.Host, Net: env.Net, Layout: env.Layout})
			return host.All(ctx, env.Host, p.Watch, func(ctx context.Context) error {
				for host.Sleep(ctx, env.Host, c.Between(0, time.Second)) == nil {
					c.send(p, c.drawRows())
				}
				return nil
			})
		})
		machines = append(machines, m)
	}
	return machines
}

// drawRows mostly draws from the last few revisions, which race.
func (c *accountService) drawRows() (rows []publish.Row) {
	for range 1 + c.Rand.IntN(5) {
		account := pick(c.cluster, c.all)
		age := c.Rand.IntN(pick(c.cluster, []int{1, 4, 4, len(account.values)}))
		rows = append(rows, account.row(max(len(account.values)-1-age, 0)))
	}
	return rows
}

func (c *accountService) accountOf(row publish.Row) *sourced {
	return c.all[slices.IndexFunc(c.all, func(s *sourced) bool { return s.label == string(row.Label) })]
}

// send publishes rows, judges their outcomes, and resolves conflicts as the manual says. It reports whether every row had an outcome.
func (c *accountService) send(p *publish.Publisher, rows []publish.Row) (settled bool) {
	before := make([]sourced, len(rows))
	for i, row := range rows {
		before[i] = *c.accountOf(row)
	}
	results, err := p.Publish(ctx, rows)
	c.must(err)
	var again []publish.Row
	for i, r := range results {
		row, account := rows[i], c.accountOf(rows[i])
		switch current := r.Outcome == publish.Saved || r.Outcome == publish.Unchanged; {
		case current && row.Revision < before[i].floor:
			c.fail("a late row became current: revision %d of %s is %s after revision %d was", row.Revision, row.Label, r.Outcome, before[i].floor)
		case current && before[i].gone:
			c.fail("a row of %s is %s after its erasure, and named no version", row.Label, r.Outcome)
		case r.Outcome == publish.Invalid, r.Outcome == publish.Stale && (*r.Revision <= row.Revision || *r.Revision > account.latest().Revision):
			c.fail("revision %d of %s is wrongly %s: %s", row.Revision, row.Label, r.Outcome, r.Error)
		case current && row.Revision >= account.floor:
			account.acked, account.floor = r, row.Revision
		case r.Outcome == publish.Conflict && !slices.Contains(c.all[:interfered], account):
			c.fail("%s is in conflict, though only rows have changed it", row.Label)
		case r.Outcome == publish.Conflict && !account.abandoned:
			row = account.latest()
			row.Replaces = r.Replaces
			again = append(again, row)
		}
	}
	settled = !slices.ContainsFunc(results, func(r publish.Result) bool { return r.Outcome == publish.Retry })
	return (len(again) == 0 || c.send(p, again)) && settled
}

// interfered is how many of the accounts are also changed by other means.
const interfered = 3

func (c *accountService) interfere() {
	switch i := c.Rand.IntN(interfered); i {
	case 0:
		phone, label := c.newPhone(), []byte(c.all[i].label)
		if _, err := phone.Own(ctx, label); err == nil {
			_, _ = apptest.Save(ctx, phone, label, []byte(phonesValue)) // it may lose to a row
		}
	default:
		account := c.all[i]
		account.abandoned = i == 1
		begun := slices.ContainsFunc(c.all, func(s *sourced) bool { return s.acked.Log == "new" })
		erasure, err := c.erase(account.label)
		account.gone = account.gone || account.abandoned && err == nil && (begun || erasure.Known[0])
	}
}

// read has a new phone look an account up. A version from the acknowledged one on must hold the value of that revision or a later one.
func (c *accountService) read(account *sourced) (client.Answer, error) {
	a, err := c.newPhone().Lookup(ctx, []byte(account.label))
	if err != nil {
		c.oracle.failed(err)
	}
	if acked := account.acked; err == nil && a.Found && !a.Erased && acked.Version != nil {
		allowed := append(slices.Clone(account.values[account.floor:]), phonesValue)
		order := cmp.Or(cmp.Compare(a.Log.Index, slices.Index(logNames, acked.Log)), cmp.Compare(a.Version, *acked.Version))
		if order == 0 && string(a.Value) != allowed[0] || order > 0 && !slices.Contains(allowed, string(a.Value)) {
			c.fail("a late row became current: a phone finds %q for %s after revision %d", a.Value, account.label, account.floor)
		}
	}
	return a, err
}

// settle publishes the source, then every row that it has ever had, and compares the directory with it.
func (c *accountService) settle() {
	var latest, ever []publish.Row
	for _, account := range c.all {
		latest = append(latest, account.latest())
		for revision := range len(account.values) - 1 {
			ever = append(ever, account.row(revision))
		}
	}
	for _, rows := range [][]publish.Row{latest, ever} {
		c.eventually(time.Minute, "every row has an outcome", func() bool { return c.send(newPublisher(c.operator), rows) })
	}
	for _, account := range c.all {
		c.eventually(time.Minute, account.label+" is as in the source", func() bool {
			a, err := c.read(account)
			return err == nil && (a.Erased && account.abandoned || !account.gone && string(a.Value) == string(account.latest().Value))
		})
	}
}
