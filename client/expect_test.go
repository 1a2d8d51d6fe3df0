package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// await has a phone expect a value of alice's within a day.
func (p *phone) await(value string) {
	p.t.Helper()
	check(p.t, p.Expect(ctx, []byte("alice"), []byte(value), p.d.now().Add(day)))
}

// hears restarts and monitors, and returns the values that are reported, with "!" for each LieUnpublished.
func (p *phone) hears() (heard []string) {
	p.t.Helper()
	p.restart()
	report, err := p.Monitor(ctx)
	for _, change := range report.Changes {
		if change.Lie == client.LieUnpublished {
			heard = append(heard, "!")
		} else if change.Erased {
			heard = append(heard, "erased")
		} else if change.Caveat == "" {
			heard = append(heard, string(change.Value)+string(change.Lie))
		}
	}
	if slices.Contains(heard, "!") {
		expectLie(p.t, err, client.LieUnpublished)
	} else {
		check(p.t, err)
	}
	check(p.t, p.Acknowledge(ctx, report))
	return heard
}

// In a story, ?X expects a value within a day, +X has the service write it, =X has the phone write it, and -X withdraws it.
// The phone restarts after every step. It has seen the label with the value A, unless the story has it sign up.
// Its clock is 20 days fast from "fast" until it has signed up. "restore" is a recovery that loses all since "backup".
func TestExpectations(t *testing.T) {
	for story, want := range map[string]string{
		"?B +B":                                       "",
		"?B monitor +B wait":                          "",
		"?B ?C +B +C wait":                            "",
		"?B ?C +C wait":                               "",
		"?A wait":                                     "",
		"?A hour monitor +T wait":                     "T",
		"?A hour monitor +T +A wait":                  "T A",
		"?A monitor +T wait":                          "T !",
		"?B ?A hour monitor +B wait":                  "!",
		"?B +B clash +T recover wait":                 "T",
		"?B ?A wait":                                  "",
		"+B ?B wait":                                  "",
		"=X ?B +B wait":                               "",
		"?B -B wait":                                  "",
		"?B -B +B":                                    "B",
		"+B monitor ?B wait":                          "B",
		"?B +B +B":                                    "B",
		"?B +T +B wait":                               "T B",
		"?B +B +T wait":                               "T",
		"?B +B +C +B":                                 "C B",
		"?B ?C +C +B":                                 "B",
		"?B =X +B":                                    "B",
		"?B +B ?A +A wait":                            "A",
		"?B +B monitor ?B +C +B":                      "C B",
		"?B +C monitor ?B +B":                         "C B",
		"?B wait":                                     "!",
		"?B wait +B":                                  "! B",
		"?B wait +B month":                            "! B",
		"?B +B month":                                 "",
		"?B wait monitor +B":                          "! B",
		"?B wait monitor ?B +B wait":                  "!",
		"?B ?C +B wait":                               "!",
		"?B +B ?A wait":                               "!",
		"+T ?A wait":                                  "T !",
		"?B +B erase wait":                            "erased erased !",
		"?B +B migrate month":                         "",
		"?B +B month migrate":                         "",
		"?B migrate +B wait":                          "",
		"?B migrate monitor +B wait":                  "",
		"?B migrate wait":                             "!",
		"?B wait migrate":                             "!",
		"?B wait +B month migrate":                    "! B",
		"?B migrate wait +B":                          "! B",
		"?B migrate retire +B":                        "",
		"?B migrate retire wait":                      "!",
		"?B +B month migrate retire":                  "B",
		"?B +B +A migrate retire +B":                  "B",
		"?B =X migrate retire +B":                     "B",
		"?B recover +B wait":                          "B",
		"recover monitor ?B +B wait":                  "",
		"?B backup +B +C restore +B":                  "B",
		"new ?A backup +A +C restore +A":              "A",
		"fast new ?A +A +T +A migrate retire":         "A",
		"fast new ?A backup +A +C restore +A":         "A",
		"migrate retire offline new ?A online +A":     "A",
		"offline new ?A online +A wait":               "",
		"?B ?C recover +B +C":                         "B C",
		"?B hour ?B +B monitor +T wait":               "T",
		"new ?B +B +T +B recover":                     "B",
		"new ?B wait +B recover":                      "B",
		"new ?B +B +T +B migrate retire":              "B",
		"monitor migrate retire new ?A +A":            "",
		"recover monitor migrate new ?A +A wait":      "",
		"?B recover wait":                             "!",
		"?B +B wait recover":                          "B",
		"?B =X recover +B":                            "B",
		"migrate +B monitor ?C recover monitor +C":    "B C",
		"new monitor ?A migrate retire wait +A":       "! A",
		"new monitor ?A migrate retire +A wait":       "A",
		"?B migrate retire wait +B":                   "! B",
		"new ?A +A wait":                              "",
		"+A month new ?A wait":                        "",
		"+T +A month new ?A":                          "T A",
		"new ?A wait":                                 "!",
		"new ?A wait +A":                              "! A",
		"new ?A +A monitor new +T":                    "T",
		"new =A":                                      "",
		"new ?A +T +A month migrate":                  "T A",
		"new ?A migrate +A wait":                      "",
		"migrate new ?A +A wait":                      "",
		"migrate retire new ?A +A wait":               "",
		"migrate retire +T +A month new ?A":           "T A",
		"migrate retire new ?A wait +A":               "! A",
		"monitor migrate monitor retire new ?A +A":    "",
		"monitor recover new ?A +A wait":              "",
		"monitor recover new ?A wait +A":              "! A",
		"recover new ?A +A wait":                      "",
		"new monitor ?A +T +A migrate retire":         "A",
		"new monitor ?A migrate retire monitor +A":    "A",
		"new monitor ?A +A month migrate retire wait": "A",
	} {
		t.Run(story, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				if got := strings.Join(tellExpectations(t, d, story), " "); got != want {
					t.Errorf("the owner heard %q, want %q", got, want)
				}
			})
		})
	}
}

func tellExpectations(t *testing.T, d *directory, story string) (heard []string) {
	var fast time.Duration
	var backup *directory
	var archive fstest.MapFS
	unreachable := func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
		return nil, errors.New("no network")
	}
	p := d.phone(withRecoveryKey, func(o *client.Options) {
		o.Runtime = dated{client.SystemRuntime(), func() time.Time { return d.now().Add(fast) }}
	})
	if !strings.Contains(story, "new") {
		d.set("alice", "A")
		p.own("alice")
	}
	for word := range strings.FieldsSeq(story + " monitor") {
		value := word[1:]
		map[string]func(){
			"?" + value: func() { p.await(value) },
			"+" + value: func() { d.set("alice", value) },
			"=" + value: func() { p.update("alice", value) },
			"-" + value: func() { check(t, p.Unexpect(ctx, []byte("alice"), []byte(value))) },
			"new":       func() { check(t, p.OwnNew(ctx, []byte("alice"))); fast = 0 },
			"monitor":   func() { heard = append(heard, p.hears()...) },
			"clash":     func() { _ = p.try("mine") },
			"fast":      func() { fast = 20 * day },
			"hour":      func() { d.pass(time.Hour, 1) },
			"wait":      func() { d.sleep(2) },
			"month":     func() { d.sleep(30) },
			"erase":     func() { d.erase("alice") },
			"migrate":   d.migrate,
			"retire":    func() { d.retire(0) },
			"recover":   func() { d.postNotice(*d.abandon(), offlineKey) },
			"backup":    func() { backup = d.fork() },
			"restore":   func() { d = backup; p.recoverTo(backup) },
			"offline":   func() { archive, d.files, p.network = d.files, nil, unreachable },
			"online":    func() { d.files, p.network = archive, nil },
		}[word]()
		p.restart()
	}
	return heard
}

func TestASignUpAfterARetirementNeedsNoToken(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.migrate()
		d.retire(0)
		p := d.phone(func(o *client.Options) {
			o.Tokens = func(context.Context, []byte) (string, error) { return "", errors.New("no account yet") }
		})
		check(t, p.OwnNew(ctx, []byte("alice")))
		p.await("first")
		d.set("alice", "first")
		if p.tune = nil; len(p.hears()) > 0 {
			t.Error("the owner was told of its own first value")
		}
	})
}

// testdata/state-7-claim is from a client that had no expectations. It died while it held "theirs" as a claim.
func TestAStateFromBeforeExpectationsCanHaveThem(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "first")
		d.set("alice", "theirs")
		d.sleep(30)
		exported, err := os.ReadFile("testdata/state-7-claim")
		check(t, err)
		p := d.phone()
		p.Client, err = p.Restore(exported)
		check(t, err)
		p.monitor("theirs")
		p.await("mine")
		p.await("first")
		d.set("alice", "mine")
		d.set("alice", "first")
		p.monitor("first")
	})
}

func TestAMissingValueIsAnAlarmUntilItIsAcknowledged(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "stolen")
		p.await("fresh")
		d.sleep(2)
		expectLie(t, second(p.Own(ctx, []byte("alice"))), client.LieUnpublished)
		d.logs[0].down = true
		p.restart()
		report := p.alarmed(client.LieUnpublished)
		d.logs[0].down = false
		check(t, p.Unexpect(ctx, []byte("alice"), []byte("fresh")))
		expectLie(t, p.try("mine"), client.LieUnpublished)
		check(t, p.Acknowledge(ctx, report))
		p.restart()
		p.monitor()
	})
}

func TestOnlyASignedTimeEndsAnExpectation(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		var fast time.Duration
		p := d.phone(func(o *client.Options) {
			o.Runtime = dated{client.SystemRuntime(), func() time.Time { return d.now().Add(fast) }}
		})
		p.update("alice", "old")
		check(t, p.Expect(ctx, []byte("alice"), []byte("fresh"), d.now().Add(time.Minute)))
		fast = 30 * time.Minute
		p.monitor()
		fast = day
		expectRefusal(t, second(p.Monitor(ctx)))
		fast = 0
		d.pass(2*time.Minute, 1)
		p.alarmed(client.LieUnpublished)
	})
}

// Wherever the device dies, a late value is one alarm and a timely one is nothing. The padding puts the value in
// entries of every kind, so that it is sometimes stored as a claim.
func TestAnExpectationOutlastsACrashAtEachSave(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for i := range 2 * 12 * 3 {
			late, padding, save := i%2 == 1, i/2%12, i/24
			d := start.fork()
			p := d.phone()
			p.update("alice", "old")
			p.await("fresh")
			var want []string
			if d.logs[0].Advance(padding, time.Second); late {
				d.pass(8*day, 8)
				want = []string{"!", "fresh"}
			}
			d.set("alice", "fresh")
			d.pass(8*day, 8)
			p.disk.failAt = p.disk.saves + save + 1
			_, _ = p.Monitor(ctx)
			p.disk.failAt = 0
			if got := p.hears(); !slices.Equal(got, want) {
				t.Errorf("with %d more entries and a crash at save %d, the owner heard %q, want %q", padding, save, got, want)
			}
		}
	})
}

func TestExpectRefusesWhatItCannotKeep(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, label, due := d.phone(), []byte("alice"), d.now().Add(day)
		refused := func(code api.Code, err error) {
			t.Helper()
			if !api.Is(err, code) {
				t.Errorf("got %v, want %s", err, code)
			}
		}
		refused(api.Invalid, p.Expect(ctx, label, nil, due))
		d.set("alice", "old")
		p.own("alice")
		refused(api.Invalid, p.OwnNew(ctx, label))
		refused(api.Invalid, p.Expect(ctx, label, nil, d.now()))
		refused(api.Invalid, p.Expect(ctx, label, nil, time.Time{}))
		refused(api.TooLarge, p.Expect(ctx, label, make([]byte, api.MaxValue+1), due))
		p.disk.failAt = p.disk.saves + 1
		if err := p.Expect(ctx, label, []byte("0"), due); !errors.Is(err, client.ErrNotSaved) {
			t.Errorf("with a full disk, got %v", err)
		}
		p.disk.failAt = 0
		for i := range 2 * 16 { // the second half are repeats
			check(t, p.Expect(ctx, label, fmt.Append(nil, i%16), due))
		}
		refused(api.TooLarge, p.Expect(ctx, label, nil, due))
		d.set("alice", "15")
		d.set("alice", "revoked")
		d.sleep(2)
		p.monitor("revoked")
		check(t, p.Expect(ctx, label, []byte("15"), due))
		p.monitor()
	})
}

// A call that died may have left a claim or a part of closing. The requests for an expected value must follow on from either.
func TestAnExpectationFollowsAnInterruptedMonitor(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for i := range 2 * 8 * 4 {
			sealed, padding, save := i%2 == 1, i/2%8, i/16
			d := start.fork()
			p := d.phone()
			p.update("alice", "old")
			d.logs[0].Advance(padding, time.Second)
			d.set("alice", "theirs")
			if d.pass(20*day, 10); sealed {
				d.migrate()
			}
			p.disk.failAt, p.disk.applies = p.disk.saves+save+1, true
			_, _ = p.Monitor(ctx)
			p.disk.failAt = 0
			p.restart()
			p.await("fresh")
			d.pass(8*day, 8)
			d.set("alice", "fresh")
			if d.pass(20*day, 10); !sealed {
				d.migrate()
			}
			if got := p.hears(); !slices.Equal(got, []string{"theirs", "!", "fresh"}) {
				t.Errorf("in case %d the owner heard %q", i, got)
			}
		}
	})
}

// In a quiet log, the one entry that shows a value late may be distinguished, or may hold the version before.
func TestALateValueIsAnAlarmWhereverItsEntryFalls(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for i := range 8 * 8 {
			d := start.fork()
			d.set("alice", "A")
			d.logs[0].Advance(i/8, time.Second)
			p, l := d.phone(), d.logs[0]
			p.own("alice")
			p.await("B")
			if i&1 != 0 {
				l.Put([]byte("alice"), user("T"))
			}
			gaps := []time.Duration{2 * day, 2 * window}
			l.Commit(gaps[i>>1&1])
			l.Put([]byte("alice"), user("B"))
			l.Commit(gaps[i>>2&1])
			if heard := p.hears(); !slices.Contains(heard, "!") {
				t.Errorf("in story %d the owner heard only %q", i, heard)
			}
		}
	})
}

func TestAnErasureHidesNoLateValue(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for padding := range 8 {
			d := start.fork()
			d.logs[0].Advance(padding, time.Second)
			if heard := tellExpectations(t, d, "?B +T wait erase +B"); !slices.Contains(heard, "!") {
				t.Errorf("after %d more entries the owner heard only %q", padding, heard)
			}
		}
	})
}

func TestAnExpectationOutlastsAValueThatMayYetLand(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "A")
		arrive := p.delay("B")
		p.await("A")
		d.pass(time.Hour, 1)
		p.monitor()
		arrive()
		d.sleep(2)
		p.alarmed(client.LieUnpublished)
	})
}

// No client can check a deadline in a log that retired unread, since a late value and a punctual one leave the same copy,
// and an archive of hashes. So the device excuses neither: it reports the value, and accuses nobody.
func TestAValueThatWasExpectedInALogThatRetiredUnreadIsAlwaysReported(t *testing.T) {
	for story, want := range map[string][]string{
		"?B wait +B month migrate retire":         {"B"},
		"?B +B wait month migrate retire":         {"B"},
		"?B wait month migrate retire":            {"!"},
		"?B wait +B month migrate monitor retire": {"!", "B"},
	} {
		t.Run(story, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				if heard := tellExpectations(t, d, story); !slices.Equal(slices.Sorted(slices.Values(heard)), want) {
					t.Errorf("the owner heard %q, want %q", heard, want)
				}
			})
		})
	}
}

// No client can pass this and still notice a dropped revocation, which leaves the same log.
func TestAValueThatTheServiceSkipsForAnotherIsNoAlarm(t *testing.T) {
	knownbug.Expect(t, `the owner heard ["T" "!"]`)
	run(t, func(t *testing.T, d *directory) {
		if heard := tellExpectations(t, d, "?B +T wait"); slices.Contains(heard, "!") {
			t.Errorf("the owner heard %q", heard)
		}
	})
}
