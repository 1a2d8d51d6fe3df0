package client_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

func isDescent(request *api.Request) bool {
	q, err := kt.ParseOwnerCloseRequest(request.Body)
	return request.Op == api.OpOwnerClose && err == nil && q.Descent
}

// scatter has another device write some versions at random over a number of entries, an hour apart.
func (d *directory) scatter(versions, entries int) (written []string) {
	random := rand.New(rand.NewPCG(uint64(versions), 0))
	for range versions {
		written = append(written, fmt.Sprint("at ", d.home("alice").Size()))
		d.set("alice", written[len(written)-1])
		gap := 1 + random.IntN(2*entries/versions)
		d.pass(time.Duration(gap)*time.Hour, gap)
	}
	return written
}

func TestADescentTellsOfHundredsOfVersionsInAFewQuestions(t *testing.T) {
	for name, call := range map[string]func(*phone) error{
		"Own":     func(p *phone) error { return second(p.Own(ctx, []byte("alice"))) },
		"Monitor": func(p *phone) error { return second(p.Monitor(ctx)) },
	} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				written := d.scatter(300, 600)
				if d.cost(func() { check(t, call(owner)) }); d.questions > 20 {
					t.Errorf("it took %d questions", d.questions)
				}
				owner.monitor(written...)
			})
		})
	}
}

// Each request may reach a server of either release, so each kind of question follows each other kind.
func TestAnOwnerCatchesUpWhileOnlySomeServersKnowDescents(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				random := rand.New(rand.NewPCG(seed, 0))
				owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
					if isDescent(request) && random.IntN(2) == 0 {
						result.Err = api.Errorf(api.Invalid, "malformed owner-close request")
					}
				})
				for range 6 {
					owner.monitor(d.scatter(1+random.IntN(9), 20+random.IntN(100))...)
				}
				written := d.scatter(5, 20)
				d.migrate()
				expectClosed(t, d, owner.monitor(written...))
			})
		})
	}
}

// The first descent keeps too few commitments for owner-close to search for those versions again.
func TestADescentClosesALogThatIsSealedInTheSameWindow(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.declare()
		d.logs[0].padTo(512)
		burst := func() (written []string) {
			for range 100 {
				written = append(written, fmt.Sprint("at ", d.logs[0].Size()))
				d.set("alice", written[len(written)-1])
			}
			return written
		}
		owner.monitor(burst()...)
		written := burst()
		d.finish()
		if d.cost(func() { expectClosed(t, d, owner.monitor(written...)) }); d.questions > 40 {
			t.Errorf("it took %d questions", d.questions)
		}
	})
}

func TestALogThatEndsEveryPageAtOnceIsCaught(t *testing.T) {
	for name, hidden := range map[string]func(*directory){
		"a version":             func(d *directory) { d.set("alice", "forged") },
		"a distinguished entry": func(d *directory) { d.sleep(20) },
	} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(_ *testing.T, d *directory, owner *phone) {
				hidden(d)
				owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
					if isDescent(request) {
						result.Body = emptyPage(d.logs[0], request)
					}
				})
				owner.alarmed(client.LieHiddenVersion)
			})
		})
	}
}

// emptyPage puts no end, no values and no steps between a head and its view update.
func emptyPage(l *testLog, request *api.Request) []byte {
	q, _ := kt.ParseOwnerCloseRequest(request.Body)
	view, _, _ := l.Answer("head", kt.HeadRequest{Last: q.Last}.Encode(), false)
	head := 1
	if q.Last < l.Size() {
		head += 8 + 2 + len(l.Head().Signature)
	}
	return append(append(view[:head:head], 0, 0, 0, 0, 0), view[head:]...)
}

func TestMonitorFailsWhileTheLogPutsOffTheClimbBesideADescent(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.logs[0].padTo(64)
		d.set("alice", "tablet")
		owner.monitor("tablet")
		d.logs[0].padTo(80)
		owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
			if request.Op == api.OpContactMonitor {
				result.Err = api.Errorf(api.Unavailable, "not now")
			}
		})
		expectRefusal(t, second(owner.Monitor(ctx)))
	})
}
