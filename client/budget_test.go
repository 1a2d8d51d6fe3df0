package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt/chain"
)

const manyContacts = 350 // four pages

func contactLabel(i int) string { return fmt.Sprintf("contact %03d", i) }

// phoneWithContacts owns a label, and has just looked up many that are new.
func phoneWithContacts(d *directory) *phone {
	p := d.phone()
	p.update("alice", "mine")
	d.pass(time.Minute, 520) // so that the tree's root, which is distinguished, stays to their left
	for i := range manyContacts {
		d.set(contactLabel(i), "key")
	}
	p.syncContacts()
	return p
}

func (p *phone) syncContacts() {
	labels := make([][]byte, manyContacts)
	for i := range labels {
		labels[i] = []byte(contactLabel(i))
	}
	check(p.t, second(p.Sync(ctx, labels)))
}

// countAsked counts the requests of one kind to one log, by the contact that they name.
func (p *phone) countAsked(log int, op api.Op) map[string]int {
	asked := map[string]int{}
	p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		items := []api.Request{*request}
		if request.Op == api.OpBatch {
			items, _ = api.ParseBatch(request.Body)
		}
		for _, item := range items {
			if at := bytes.Index(item.Body, []byte("contact ")); at >= 0 && item.Op == op && slices.Contains(urls(log), url) {
				asked[string(item.Body[at:][:len(contactLabel(0))])]++
			}
		}
		return deliver()
	}
	return asked
}

func expectEachAsked(t *testing.T, asked map[string]int, times int) {
	t.Helper()
	for i := range manyContacts {
		if got := asked[contactLabel(i)]; got != times {
			t.Fatalf("%s was asked about %d times, want %d", contactLabel(i), got, times)
		}
	}
}

// monitorInParts restarts the app before each call, and returns how many it took.
func (p *phone) monitorInParts(budget client.Budget) (client.Report, int) {
	p.t.Helper()
	for calls := 1; calls < 100; calls++ {
		p.restart()
		report, err := p.MonitorWithin(ctx, budget)
		if !errors.Is(err, client.ErrPaused) {
			check(p.t, err)
			return report, calls
		}
	}
	p.t.Fatal("it never finishes")
	return client.Report{}, 0
}

func TestTheLeastBudgetChecksEachContactOnceAPass(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		asked := p.countAsked(0, api.OpContactMonitor)
		for pass := 1; pass <= 2; pass++ {
			if _, calls := p.monitorInParts(client.Budget{Bytes: 1}); calls < 4 {
				t.Errorf("four pages took %d calls", calls)
			}
			expectEachAsked(t, asked, pass)
		}
	})
}

func TestTheLeastBudgetClosesALogAndMissesNoChange(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		var news []string
		for i := range 80 {
			news = append(news, fmt.Sprint("key ", i))
			d.set("alice", news[i])
			d.sleep(2)
		}
		d.migrate()
		report, calls := p.monitorInParts(client.Budget{Bytes: 1})
		if expectClosed(t, d, report); !slices.Equal(valuesOf(report), news) || calls < 4 {
			t.Errorf("after %d calls, the changes are %q", calls, valuesOf(report))
		}
	})
}

func TestASealOutdatesTheTombstonesBeforeABookmark(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		d.declare()
		for i := range manyContacts {
			d.move(contactLabel(i))
		}
		p.syncContacts()
		p.monitor()
		d.sleep(8) // so that the tombstones are due again
		asked := p.countAsked(0, api.OpSearch)
		for len(asked) < 200 {
			if _, err := p.MonitorWithin(ctx, client.Budget{Bytes: 1}); !errors.Is(err, client.ErrPaused) {
				t.Fatal(err)
			}
		}
		d.finish()
		clear(asked)
		report, _ := p.monitorInParts(client.Budget{Bytes: 1})
		expectClosed(t, d, report)
		expectEachAsked(t, asked, 1)
	})
}

func TestAFailingLogLeavesNoOtherBookmarked(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		d.declare()
		for i := range manyContacts {
			d.move(contactLabel(i))
		}
		p.syncContacts()
		asked := p.countAsked(0, api.OpSearch)
		counting := p.network
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if slices.Contains(urls(1), url) {
				return nil, api.Errorf(api.Unavailable, "down")
			}
			return counting(url, request, deliver)
		}
		for pass := 1; pass <= 2; pass++ {
			expectRefusal(t, second(p.MonitorWithin(ctx, client.Budget{})))
			expectEachAsked(t, asked, pass)
			d.sleep(8) // so that the tombstones are due again
		}
	})
}

// dribbling keeps every reply from some addresses arriving for a quarter of an hour.
func dribbling(slow func(url string, request *api.Request) bool, others network) network {
	return func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		if !slow(url, request) {
			return others(url, request, deliver)
		}
		for range 5000 {
			time.Sleep(200 * time.Millisecond)
			request.Progress()
		}
		return deliver()
	}
}

func TestALogThatTricklesKeepsNoOtherFromBeingChecked(t *testing.T) {
	for slow, op := range []api.Op{api.OpContactMonitor, api.OpSearch} { // with which the other log's contacts are checked
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := phoneWithContacts(d)
				d.declare()
				d.pass(time.Minute, 520)
				for i := range manyContacts {
					d.move(contactLabel(i))
				}
				d.move("alice")
				p.monitor()
				p.syncContacts()
				d.set("alice", "forged")
				asked := p.countAsked(1-slow, op)
				p.network = dribbling(func(url string, _ *api.Request) bool { return slices.Contains(urls(slow), url) }, p.network)
				for call, passes := range []int{1, 2, 2, 3, 3, 4} { // every other call finds nothing left, and ends the pass
					if slow == 0 { // a contact that is new at each call must not keep the pass going
						d.logs[1].put(fmt.Sprint("new ", call), user("key"))
						d.logs[0].put(fmt.Sprint("new ", call), tombstone(d.logs[1], d.logs[1].Size()))
						synctest.Wait()
						slowed := p.network
						p.network = nil
						p.expect(fmt.Sprint("new ", call), "key", 1)
						synctest.Wait()
						p.network = slowed
					}
					if slow == 1 {
						d.sleep(8) // so that the tombstones are due again
					}
					p.restart()
					report, err := p.MonitorWithin(ctx, client.Budget{Time: 20 * time.Second})
					if !errors.Is(err, client.ErrPaused) || slow == 0 && !slices.Equal(valuesOf(report), []string{"forged"}) {
						t.Fatalf("it found %q, and ended with %v", valuesOf(report), err)
					}
					expectEachAsked(t, asked, passes)
				}
			})
		})
	}
}

func TestASlowLogStillSendsItsLabelsOn(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.declare()
		p.monitor()
		d.moveAs("alice", user("forged"))
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			for i := 0; i < 20 && request.Op == api.OpBatch && slices.Contains(urls(0), url); i++ {
				time.Sleep(200 * time.Millisecond)
				request.Progress()
			}
			return deliver()
		}
		expectLie(t, second(p.MonitorWithin(ctx, client.Budget{Time: 12 * time.Second})), client.LieCopy)
	})
}

func TestAComparisonThatTricklesHoldsUpNoOther(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.declare()
		p := d.phone()
		p.network = dribbling(func(url string, request *api.Request) bool {
			return request.Anonymous && slices.Contains(urls(0), url)
		}, new(requests).over(0, healthy))
		report, err := p.MonitorWithin(ctx, client.Budget{Time: 20 * time.Second})
		if check(t, err); report.Logs[0].Uncompared == nil || report.Logs[1].Compared == 0 {
			t.Errorf("the logs are %+v", report.Logs)
		}
	})
}

func TestWhatTricklesFromARetiredLogsAddressIsGivenUp(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.migrate()
		d.retire(0)
		p.monitor()
		d.set("alice", "forged")
		p.network = dribbling(func(url string, _ *api.Request) bool { return slices.Contains(urls(0), url) }, new(requests).over(0, healthy))
		report, err := p.MonitorWithin(ctx, client.Budget{Time: 20 * time.Second})
		if check(t, err); !slices.Equal(valuesOf(report), []string{"forged"}) {
			t.Errorf("it found %q", valuesOf(report))
		}
	})
}

func TestABudgetOfTimeEndsACallAndKeepsItsWork(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			time.Sleep(100 * time.Millisecond)
			return deliver()
		}
		budget, began := client.Budget{Time: 350 * time.Millisecond}, time.Now()
		if _, err := p.MonitorWithin(ctx, budget); !errors.Is(err, client.ErrPaused) || time.Since(began) != budget.Time {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		p.monitorInParts(budget)
	})
}

func TestProgressCountsDownToNothingLeft(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		var seen []client.Progress
		var trips, bytes atomic.Int64
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Received != nil {
				trips.Add(1)
				bytes.Add(int64(len(request.Body)) + 1000)
				request.Received(1000)
			}
			return deliver()
		}
		check(t, second(p.MonitorWithin(ctx, client.Budget{Progress: func(progress client.Progress) {
			p.Logs() // the client is not locked meanwhile
			seen = append(seen, progress)
		}})))
		first, last := seen[0], seen[len(seen)-1]
		falls := slices.IsSortedFunc(seen, func(a, b client.Progress) int { return b.Left - a.Left })
		if first.Left <= manyContacts || last.Left != 0 || !falls || last.RoundTrips < 5 || int64(last.RoundTrips) != trips.Load() || last.Bytes != bytes.Load() {
			t.Errorf("for %d round trips and %d bytes: %+v", trips.Load(), bytes.Load(), seen)
		}
	})
}

func TestANewInstallHasNoHistoryInARetiredLog(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		sleeper := d.phone()
		sleeper.update("alice", "mine")
		for log := range 2 {
			d.sleep(30)
			d.migrate()
			d.retire(log)
		}
		fresh := d.phone()
		fresh.own("alice")
		for p, want := range map[*phone]string{fresh: "none, none, open", sleeper: "history unverified, history unverified, open"} {
			report, err := p.Monitor(ctx)
			check(t, err)
			p.restart()
			for _, logs := range [][]client.LogReport{report.Logs, p.Logs()} {
				var got []string
				for _, l := range logs {
					got = append(got, l.History.String())
				}
				if strings.Join(got, ", ") != want {
					t.Errorf("got %q, want %s", got, want)
				}
			}
		}
	})
}

// With one of these budgets, some call checks the last contact and has no time left for the rest.
func TestACallThatEndsAfterTheLastContactKeepsThePass(t *testing.T) {
	const trip = 10 * time.Millisecond
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		d.declare()
		p.monitor()
		p.network = new(requests).over(trip, healthy)
		for trips := 4; trips < 9; trips++ {
			p.monitorInParts(client.Budget{Time: time.Duration(trips)*trip + trip/2})
		}
	})
}

// One round of contacts is a small part of these calls, but without it the rest fits.
func TestAFewContactsCannotKeepAPassFromFinishing(t *testing.T) {
	const trip = 10 * time.Millisecond
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.pass(time.Minute, 520)
		d.set(contactLabel(0), "key")
		check(t, second(p.Sync(ctx, [][]byte{[]byte(contactLabel(0))})))
		d.declare()
		p.monitor()
		p.network = new(requests).over(trip, healthy)
		for trips := 2; trips < 6; trips++ {
			p.monitorInParts(client.Budget{Time: time.Duration(trips)*trip + trip/2})
		}
	})
}

// The test's wall clock stands still, so the seal stays recent, as it does for a while to a phone whose clock is behind.
func TestWaitingForTheFinalRecordDoesNotUseUpABudget(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		d.declare()
		d.announce()
		d.seal()
		_, err := p.MonitorWithin(ctx, client.Budget{Time: 20 * time.Second})
		if errors.Is(err, client.ErrPaused) || !api.Is(err, api.Unfinished) {
			t.Fatalf("it ended with %v", err)
		}
	})
}

// Each call must check the device's own label in both logs, and a page of contacts.
func TestABudgetOfOneRoundTripFinishesInAMove(t *testing.T) {
	const trip = 100 * time.Millisecond
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		d.declare()
		for i := range manyContacts {
			d.move(contactLabel(i))
		}
		d.move("alice")
		p.monitor()
		p.syncContacts()
		asked := p.countAsked(0, api.OpSearch)
		counting := p.network
		var mu sync.Mutex
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			time.Sleep(trip)
			mu.Lock()
			defer mu.Unlock()
			return counting(url, request, deliver)
		}
		p.monitorInParts(client.Budget{Time: trip + trip/2})
		mu.Lock()
		defer mu.Unlock()
		if len(asked) != manyContacts {
			t.Errorf("it finished after %d contacts", len(asked))
		}
	})
}

// Each process has to read the list of doubts again.
func TestABudgetOfOneRoundTripFinishesAfterARecovery(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "key")
		d.recover()
		p.cautioned(client.CaveatRecovered)
		p.monitor()
		p.network = new(requests).over(500*time.Millisecond, healthy)
		var err error
		for range 2 {
			p.restart()
			_, err = p.MonitorWithin(ctx, client.Budget{Time: 900 * time.Millisecond})
			time.Sleep(time.Second) // for the request that it gave up
		}
		check(t, err)
	})
}

func TestABudgetOfOneRoundTripReportsTheContactsThatARecoveryTookBack(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "key")
		d.set("bob", "revoked")
		d.set("carol", "revoked")
		d.set("dora", "kept")
		kept := d.fork()
		d.set("bob", "good")
		d.set("carol", "good")
		check(t, second(p.Sync(ctx, [][]byte{[]byte("bob"), []byte("carol"), []byte("dora")})))
		p.recoverTo(kept)
		kept.set("carol", "revoked, and edited")
		kept.set("dora", "kept, and edited")
		p.network = new(requests).over(500*time.Millisecond, healthy)
		var (
			report client.Report
			err    error
		)
		for range 8 {
			p.restart()
			report, err = p.MonitorWithin(ctx, client.Budget{Time: 900 * time.Millisecond})
			if awaitStragglers(); err == nil {
				break
			}
		}
		var reverted []string
		for _, change := range report.Changes {
			if change.Caveat == client.CaveatReverted {
				reverted = append(reverted, string(change.Label))
			}
		}
		if slices.Sort(reverted); err != nil || !slices.Equal(reverted, []string{"bob", "carol"}) {
			t.Fatalf("it reports %q, with %v", reverted, err)
		}
	})
}

func TestABudgetOfOneRoundTripClosesEveryLogOfAChain(t *testing.T) {
	for name, outcome := range map[string]error{"confirmed": nil, "unconfirmed": client.ErrUnconfirmed} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "key")
				p.network = new(requests).over(500*time.Millisecond, healthy)
				for log := range 3 {
					if outcome == nil || log > 0 {
						d.migrate()
					} else {
						d.sealUnannounced()
					}
					report, err := client.Report{}, client.ErrPaused
					for calls := 0; calls < 20 && errors.Is(err, client.ErrPaused); calls++ {
						p.restart()
						report, err = p.MonitorWithin(ctx, client.Budget{Time: 900 * time.Millisecond})
						awaitStragglers()
					}
					if !errors.Is(err, outcome) || !report.Closed(log) {
						t.Fatalf("log %d is %v, with %v", log, report.Logs[log].History, err)
					}
				}
				for _, earlier := range d.logs[:2] { // as a real move copies them
					d.logs[3].record(chain.TopicFinal, earlier, chain.EncodeFinal(earlier.Head()))
				}
				monitor := func() {
					if _, err := p.Monitor(ctx); !errors.Is(err, outcome) {
						t.Fatalf("got %v, want %v", err, outcome)
					}
				}
				for range 2 { // after the second it has no record left to follow
					d.sleep(15)
					monitor()
					awaitStragglers()
				}
				p.network = nil // which would have it hedge
				p.restart()
				if trips, _ := d.cost(monitor); trips != 1 {
					t.Errorf("a new process takes %d round trips", trips)
				}
			})
		})
	}
}

// awaitStragglers lets the requests that a call has hedged or given up come to their end.
func awaitStragglers() {
	time.Sleep(time.Second)
	synctest.Wait()
}

func TestInAMoveContactsDoNotPutOffTheOwnersLabel(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		d.declare()
		d.move("alice")
		for i := range manyContacts {
			d.move(contactLabel(i))
		}
		p.monitor()
		p.syncContacts()
		d.set("alice", "forged")
		report, err := p.MonitorWithin(ctx, client.Budget{Bytes: 50_000})
		if got := valuesOf(report); !errors.Is(err, client.ErrPaused) || !slices.Equal(got, []string{"forged"}) {
			t.Errorf("the first call reports %q, with %v", got, err)
		}
	})
}
