package client_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// answeringInPart refuses all but the first items of one kind in each batch, as a server does that is short of memory.
func answeringInPart(op api.Op, most int) network {
	return func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		time.Sleep(100 * time.Millisecond)
		reply, err := deliver()
		if err != nil || request.Op != api.OpBatch {
			return reply, err
		}
		items, _ := api.ParseBatch(request.Body)
		results, _ := api.ParseBatchResults(reply.Body)
		answered := 0
		for i, item := range items {
			if item.Op != op {
				continue
			}
			if answered++; answered > most {
				results[i] = api.BatchResult{Err: &api.Error{Code: api.Overloaded, RetryAfter: 100 * time.Millisecond}}
			}
		}
		reply.Body = api.AppendBatchResults(nil, results)
		return reply, nil
	}
}

func TestACallGoesOnWhileEachRoundTripGains(t *testing.T) {
	const parts = 150
	t.Run("Sync", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			labels := make([][]byte, parts)
			for i := range labels {
				labels[i] = []byte(contactLabel(i))
				d.logs[0].Put(labels[i], user("key"))
			}
			d.logs[0].Commit(time.Second)
			p := d.phone()
			p.network = answeringInPart(api.OpSearch, 3)
			check(t, second(p.Sync(ctx, labels)))
		})
	})
	for call, op := range map[string]api.Op{"Own": api.OpUpdate, "Monitor": api.OpOwnerRecap} {
		t.Run(call, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "mine")
				p.monitor()
				d.logs[0].padTo(512)
				for i := range 2 * parts {
					d.set("alice", fmt.Sprint("missed ", i))
				}
				d.noDescents, p.network = true, answeringInPart(op, 1)
				check(t, second(ownersCalls[call](p)))
			})
		})
	}
}

// A round trip brings at most one page of a descent. Each page is refused for most of the call's patience, and so two outlast it.
func TestADescentGoesOnWhileItGainsPages(t *testing.T) {
	for call, refusal := range map[string]time.Duration{"Own": 3 * time.Second, "Monitor": 70 * time.Second} {
		t.Run(call, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				written, pages := d.scatter(300, 600), 0
				gained := time.Now()
				owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
					switch {
					case !isDescent(request):
					case time.Since(gained) < refusal:
						*result = api.BatchResult{Err: &api.Error{Code: api.Overloaded, RetryAfter: refusal / 4}}
					default:
						gained, pages = time.Now(), pages+1
					}
				})
				latest, err := ownersCalls[call](owner)
				if check(t, err); string(latest.Value) != written[len(written)-1] || pages < 2 {
					t.Errorf("it got as far as %q, in %d pages", latest.Value, pages)
				}
			})
		})
	}
}

func TestASleeperClosesAnArchivedLogThatIsSlowButServes(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.migrate()
		d.retire(0)
		d.logs[0].down = false
		p.network = slowlyFromTheFirstLog
		expectWatched(t, p.monitor(), "mine", 1)
	})
}

func TestALookupLeavesNoHistoryUnverifiedInAnArchivedLogThatIsSlowButServes(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.migrate()
		d.retire(0)
		d.logs[0].down = false
		p.network = slowlyFromTheFirstLog
		p.expect("bob", "", 1)
		if report := p.monitor(); !report.Closed(0) {
			t.Errorf("log 0 is %v", report.Logs[0].History)
		}
	})
}

func TestAnUpdateLeavesNoHistoryUnverifiedInAnArchivedLogThatIsSlowButServes(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.migrate()
		d.retire(0)
		d.logs[0].down = false
		p.network = slowlyFromTheFirstLog
		expectAnswer(t, p.update("alice", "next"), "next", 1)
		p.restart()
		if report := p.monitor(); !report.Closed(0) {
			t.Errorf("log 0 is %v", report.Logs[0].History)
		}
	})
}

// With the archive alone, a wrong copy would pass for another device's update.
func TestALogThatComesBackBeforeTheCopyIsReadHasThatChecked(t *testing.T) {
	for _, copied := range []string{"another device's", "mine", "forged"} {
		t.Run(copied, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "mine")
				d.set("alice", "another device's")
				d.declare()
				d.moveAs("alice", user(copied))
				d.finish()
				d.retire(0)
				p.expect("bob", "", 1)
				if d.logs[0].down = false; copied != "another device's" {
					p.alarmed("", client.LieCopy)
				} else if report := p.monitor("another device's"); !report.Closed(0) {
					t.Errorf("log 0 is %v", report.Logs[0].History)
				}
			})
		})
	}
}

// slowlyFromTheFirstLog has each of that log's replicas wait for a peer that is paused. One can still show its head at once.
func slowlyFromTheFirstLog(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
	if url[0] == '0' && (request.Op != api.OpHead || url != "0/b") {
		time.Sleep(10 * time.Second)
	}
	return deliver()
}
