package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// guarding puts a rule before the searches and monitoring of the labels that start so, except by an owner's own token. The rule is told whether the request has a Seen.
func guarding(label string, rule func(url string, proves bool) *api.Error) network {
	return guardingTickets(label, func(url string, proves bool, _ kt.Ticket) *api.Error { return rule(url, proves) })
}

func guardingTickets(label string, rule func(url string, proves bool, _ kt.Ticket) *api.Error) network {
	judge := func(url string, r api.Request) *api.Error {
		if q, err := kt.ParseSearchRequest(r.Body); r.Op == api.OpSearch && err == nil && strings.HasPrefix(string(q.Label), label) {
			return rule(url, q.Seen != kt.Hash{}, q.Ticket)
		}
		if q, err := kt.ParseContactMonitorRequest(r.Body); r.Op == api.OpContactMonitor && err == nil && strings.HasPrefix(string(q.Label), label) {
			return rule(url, q.Seen != kt.Hash{}, q.Ticket)
		}
		return nil
	}
	return func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		if request.Token == "owner of "+label {
			return deliver()
		}
		if refusal := judge(url, *request); refusal != nil {
			return nil, refusal
		}
		reply, err := deliver()
		if request.Op != api.OpBatch || err != nil {
			return reply, err
		}
		items, _ := api.ParseBatch(request.Body)
		results, _ := api.ParseBatchResults(reply.Body)
		for i, item := range items {
			if refusal := judge(url, item); refusal != nil {
				results[i] = api.BatchResult{Err: refusal}
			}
		}
		reply.Body = api.AppendBatchResults(nil, results)
		return reply, nil
	}
}

var errUnlisted = api.Errorf(api.Forbidden, "that label is not listed")

func needsProof(_ string, proves bool) *api.Error {
	if proves {
		return nil
	}
	return errUnlisted
}

func TestAPhoneClosesALogWithTombstonesThatHaveLeftItsList(t *testing.T) {
	for name, meet := range map[string]func(*phone, *directory){
		"by a lookup": func(p *phone, d *directory) { d.move("bob"); p.expect("bob", "key", 1) },
		"as its owner": func(p *phone, d *directory) {
			p.own("bob")
			d.move("bob")
			p.monitor()
			check(p.t, p.Disown(p.t.Context(), []byte("bob")))
		},
		"as its owner, in an earlier release": func(p *phone, d *directory) {
			p.own("bob")
			d.move("bob")
			p.monitor()
			contact := "2\x00\x00\x00\x00\x00\x00\x00\x00bob" // in the first log
			later := 2*len(kt.Hash{}) + 1 + len(kt.Ticket{})  // the commitment, and the fields after it
			p.disk.records[contact] = p.disk.records[contact][:len(p.disk.records[contact])-later]
			p.restart()
			p.monitor()
			check(p.t, p.Disown(p.t.Context(), []byte("bob")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("bob", "key")
				p := d.phone()
				d.declare()
				meet(p, d)
				p.network = guarding("bob", needsProof)
				for range 2 { // after the first, it watches no version
					d.sleep(15)
					p.restart()
					p.monitor()
				}
				d.finish()
				if !p.monitor().Closed(0) {
					t.Fatal("the log is not closed")
				}
			})
		})
	}
}

func TestAPhoneShowsItsTicketExceptToServersThatCannotReadIt(t *testing.T) {
	for name, rule := range map[string]func(string, bool, kt.Ticket) *api.Error{
		"its token needs one": func(url string, _ bool, ticket kt.Ticket) *api.Error { return needsProof(url, ticket != kt.Ticket{}) },
		"servers of 0.6.0": func(url string, proves bool, ticket kt.Ticket) *api.Error {
			if ticket != (kt.Ticket{}) {
				return api.Errorf(api.Invalid, "malformed request")
			}
			return needsProof(url, proves)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("bob", "key")
				d.set("bobby", "key")
				p := d.phone()
				p.own("bobby")
				d.declare()
				d.move("bob")
				d.move("bobby")
				p.monitor()
				check(t, p.Disown(t.Context(), []byte("bobby")))
				p.expect("bob", "key", 1)
				p.network = guardingTickets("bob", rule)
				for range 2 {
					d.sleep(15)
					p.restart()
					p.monitor()
				}
				if d.finish(); !p.monitor().Closed(0) {
					t.Fatal("the log is not closed")
				}
			})
		})
	}
}

func TestAContactThatIsForbiddenEvenWithProofIsNamedAndStopsNoOther(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		for _, label := range []string{"bob", "carol"} {
			d.set(label, "key")
			p.expect(label, "key", 0)
		}
		d.sleep(15)
		never := func(string, bool) *api.Error { return errUnlisted }
		p.network = guarding("bob", never)
		for range 2 { // the duty stays
			_, err := p.Monitor(t.Context())
			if failure, named := errors.AsType[*client.LabelError](err); !named || string(failure.Label) != "bob" || !api.Is(err, api.Forbidden) {
				t.Fatalf("got %v", err)
			}
		}
		p.network = guarding("carol", never) // hers is done
		p.monitor()
	})
}

func TestAServerThatCannotReadTheProofOfASearchIsNotAccused(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("bob", "key")
		p := d.phone()
		p.expect("bob", "key", 0)
		d.sleep(15)
		p.network = guarding("bob", func(_ string, proves bool) *api.Error {
			if proves {
				return api.Errorf(api.Invalid, "malformed request")
			}
			return errUnlisted
		})
		_, err := p.Monitor(t.Context())
		expectRefusal(t, err)
		p.network = guarding("bob", needsProof)
		p.monitor()
	})
}

func TestAnyNumberOfForbiddenContactsStopsNoOwnersCheck(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "key")
		p.update("work", "key")
		const contacts = 40 // a few are in a distinguished entry at once, and need no monitoring
		for i := range contacts {
			d.set(fmt.Sprint("bob", i), "key")
			p.expect(fmt.Sprint("bob", i), "key", 0)
		}
		d.set("work", "forged")
		p.network = guarding("bob", func(string, bool) *api.Error { return errUnlisted })
		report, err := p.Monitor(t.Context())
		if !errors.As(err, new(*client.LabelError)) || strings.Count(err.Error(), "bob") < contacts*3/4 || len(report.Changes) != 1 {
			t.Errorf("it reported %v, with %v", report.Changes, err)
		}
	})
}

func TestAnUnlistedContactIsMonitoredWhileSomeServersAreOld(t *testing.T) {
	for _, old := range urls(0) {
		t.Run(old, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("bob", "key")
				p := d.phone()
				p.expect("bob", "key", 0)
				d.sleep(15)
				p.network = guarding("bob", func(url string, proves bool) *api.Error {
					switch {
					case proves: // the old server holds the label
						return api.Errorf(api.Invalid, "malformed request")
					case url != old:
						return errUnlisted
					}
					return nil
				})
				p.monitor()
			})
		})
	}
}

func TestTheLeastTimeFinishesBesideHundredsOfForbiddenContacts(t *testing.T) {
	for name, end := range map[string]func(*directory){"running": func(*directory) {}, "sealed": (*directory).migrate} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "key")
				const contacts = 250
				for i := range contacts {
					d.set(fmt.Sprint("bob", i), "key")
					p.expect(fmt.Sprint("bob", i), "key", 0)
				}
				end(d)
				for range 2 { // each pass asks again, and names those that its earlier calls met too
					err := p.finishInParts(guarding("bob", func(string, bool) *api.Error { return errUnlisted }))
					if !api.Is(err, api.Forbidden) || strings.Count(err.Error(), "bob") < contacts*9/10 || p.Logs()[0].History != client.HistoryOpen {
						t.Fatalf("got %.300v", err)
					}
				}
				check(t, p.finishInParts(guarding("bob", needsProof)))
			})
		})
	}
}

// finishInParts gives each call three round trips and a process of its own, and returns the first outcome but a pause.
func (p *phone) finishInParts(guard network) error {
	p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		time.Sleep(500 * time.Millisecond)
		return guard(url, request, deliver)
	}
	for range 8 {
		p.restart()
		_, err := p.MonitorWithin(ctx, client.Budget{Time: 1900 * time.Millisecond})
		if awaitStragglers(); !errors.Is(err, client.ErrPaused) {
			return err
		}
	}
	p.t.Fatal("it is still paused")
	return nil
}
