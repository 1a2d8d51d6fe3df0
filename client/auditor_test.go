package client_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

var auditorKey = kt.NewSigningKey(kt.Ed25519, [32]byte{'a'})

func trustingTheAuditor(o *client.Options) { o.Auditors = [][]byte{auditorKey.Public()} }

// moveToAudited moves everything to an audited log. The network that it returns has an honest auditor
// catch up before each request, as far as the rules let it.
func (d *directory) moveToAudited(auditing kt.Auditing) network {
	old, next := d.logs[0], &testLog{Log: kttest.New(kt.Ed25519, 1, window)}
	auditing.Key = auditorKey.Public()
	next.Config.Auditor = &auditing
	next.Commit(d.now().Sub(kttest.Start))
	d.logs = append(d.logs, next)
	old.record(chain.TopicSuccessor, old, introduction(next, 1))
	d.finish()
	var audit kt.Audit
	return func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		d.mu.Lock()
		for audit.Log.Size < next.Size() {
			later, err := audit.Next(next.AuditorUpdate(kt.Position(audit.Log.Size)))
			if err != nil || later.Log.Root() != next.At(later.Log.Size).Head().Root {
				break
			}
			audit = later
		}
		next.ShowAudit(auditorKey.SignAudit(next.Config, audit.Last.Timestamp, audit.Log.Size, audit.Log.Root()))
		d.mu.Unlock()
		return deliver()
	}
}

func TestContactsAreMonitoredUnlessTheAppTrustsTheAuditor(t *testing.T) {
	for name, c := range map[string]struct {
		auditing           kt.Auditing
		trusted, monitored bool
	}{
		"trusted":        {kt.Auditing{MaxLag: day}, true, false},
		"not named":      {kt.Auditing{MaxLag: day}, false, true},
		"an endless lag": {kt.Auditing{MaxLag: 365 * day}, true, true},
		"a late start":   {kt.Auditing{MaxLag: day, Start: 1}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				if c.trusted {
					p = d.phone(trustingTheAuditor)
				}
				p.network = d.moveToAudited(c.auditing)
				d.pass(time.Minute, 4)
				d.set("bob", "key")
				_, err := p.Lookup(t.Context(), []byte("bob"))
				check(t, err)
				d.logs[1].Remove([]byte("bob"), 0)
				d.pass(time.Hour, 20)
				p.restart()
				var lie *client.MisbehaviorError
				if _, err := p.Monitor(t.Context()); errors.As(err, &lie) != c.monitored {
					t.Errorf("monitoring gave %v", err)
				}
			})
		})
	}
}

// The auditor stops at a removal, so the log has only the greatest lag left to answer anybody in.
func TestALogThatRemovesAVersionRunsOutOfAuditedHeads(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(trustingTheAuditor)
		p.network = d.moveToAudited(kt.Auditing{MaxLag: day})
		d.set("bob", "forged")
		d.logs[1].Remove([]byte("bob"), 0)
		d.pass(day-time.Minute, 3)
		_, err := p.Lookup(t.Context(), []byte("carol"))
		check(t, err)
		d.pass(2*time.Minute, 1)
		var refused *client.RefusedError
		if _, err := p.Lookup(t.Context(), []byte("carol")); !errors.As(err, &refused) {
			t.Errorf("past the greatest lag: %v", err)
		}
	})
}

// A sleeper has missed versions of its own label, and has a contact still to monitor.
func TestASleeperClosesOnTheWordOfTheAuditorThatItsAppNames(t *testing.T) {
	named, other := kt.NewSigningKey(kt.P256, [32]byte{1}), kt.NewSigningKey(kt.P256, [32]byte{2})
	for name, c := range map[string]struct {
		signer    *kt.SigningKey
		names     bool
		onItsWord bool
	}{
		"named":           {named, true, true},
		"not named":       {named, false, false},
		"another auditor": {other, true, false},
		"no word":         {nil, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				old := d.logs[0]
				p := d.phone(func(o *client.Options) {
					if c.names {
						o.ClosingAuditors = map[kt.Hash][]byte{old.Config.Hash(): named.Public()}
					}
				})
				_, errUpdate := p.Update(t.Context(), []byte("alice"), []byte("own"))
				d.set("bob", "key")
				_, errLookup := p.Lookup(t.Context(), []byte("bob"))
				check(t, errors.Join(errUpdate, errLookup))
				for _, value := range []string{"one", "two", "three"} {
					d.set("alice", value)
					d.sleep(5)
				}
				d.migrate()
				if c.signer != nil {
					old.ShowReplay(c.signer.SignReplay(old.Config, old.Size(), old.Head().Root).Signature)
				}
				monitored := false
				p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if request.Anonymous {
						return deliver()
					}
					batch, _ := api.ParseBatch(request.Body)
					monitored = monitored || slices.ContainsFunc(append(batch, *request), func(q api.Request) bool {
						return url[0] == '0' && q.Op == api.OpContactMonitor && bytes.Contains(q.Body, []byte("bob"))
					})
					return deliver()
				}
				_, err := p.Refresh(t.Context(), 0)
				check(t, err)
				report, err := p.Monitor(t.Context())
				if err != nil || !report.Closed(0) || len(report.Changes) != 3 || monitored == c.onItsWord {
					t.Errorf("closed is %v with %d changes, and monitored is %v: %v", report.Closed(0), len(report.Changes), monitored, err)
				}
			})
		})
	}
}
