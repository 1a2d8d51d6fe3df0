package client_test

// A version that comes without its value starts no alarm and ends no check, until it is read or proved erased.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// withhold has a phone shown no bytes of some values of Alice's, until its network is set again.
func (p *phone) withhold(values ...string) {
	p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		return p.d.blanking(func(value string) bool { return slices.Contains(values, value) })(url, request, deliver)
	}
}

// blanking does to each answer what any proxy can: it takes out the bytes of some replaced values of Alice's.
func (d *directory) blanking(hides func(value string) bool) network {
	return func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		return tamper(func(question *api.Request, result *api.BatchResult) {
			d.blank(int(url[0]-'0'), question, result, hides)
		})(url, request, deliver)
	}
}

func (d *directory) blank(log int, question *api.Request, result *api.BatchResult, hides func(value string) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if log >= len(d.logs) {
		return
	}
	l, label := d.logs[log], []byte("alice")
	_, versions := l.Readers(label)
	for v := range kt.Version(max(l.Count(label)-1, 0)) {
		opening, stored, _ := versions.Value(v)
		if value, err := chain.ParseValue(stored); err != nil || value.Kind != chain.KindUser || !hides(string(value.Bytes)) {
			continue
		}
		if question.Op != api.OpSearch {
			result.Body = withoutValue(result.Body, opening, stored, kt.Commit(opening, label, v, stored))
		} else if search, _ := kt.ParseSearchRequest(question.Body); search.Version == kt.Some(v) && string(search.Label) == "alice" {
			*result = api.BatchResult{Err: api.Errorf(api.Erased, "it is gone")}
		}
	}
}

// recounts restarts, monitors and acknowledges. It returns the values that are reported, with "?" for one that is
// withheld, "!" for an alarm and "overdue" for a caveat.
func (p *phone) recounts() string {
	p.t.Helper()
	p.restart()
	report, err := p.Monitor(ctx)
	var words []string
	for _, change := range report.Changes {
		switch {
		case change.Lie != "":
			words, err = append(words, "!"), nil
		case change.Caveat == client.CaveatRecovered:
		case change.Caveat != "":
			words = append(words, "overdue")
		case change.Withheld:
			words = append(words, "?")
		default:
			words = append(words, describeValue(change.Value, change.Erased))
		}
	}
	check(p.t, errors.Join(err, p.Acknowledge(ctx, report)))
	return strings.Join(words, " ")
}

// In a story, ?X expects a value within a day, +X has another device write it, and >X moves the label with X as its copy.
// ~XY is a Monitor from which X and Y are withheld, and ~ alone is an ordinary one. *X is such a call of Own. The label starts with the value A.
func TestAWithheldVersionSettlesNothing(t *testing.T) {
	for story, want := range map[string]string{
		"?B +B +T wait ~B ~B ~ wait ~":    "? T overdue||B|",
		"?B +B +T ~B wait ~B ~ ~":         "? T|overdue|B|",
		"?B +B +T ~B ~ wait ~":            "? T|B|",
		"?B +B +T ~B wait ~ ~":            "? T|B|",
		"?B +B +T month ~B ~":             "? T overdue|B",
		"?B +B +T wait migrate ~B ~":      "? T overdue|B",
		"?B ?C +C +T wait ~C ~":           "? T overdue|C",
		"?B +S +B +T wait ~SB ~B ~":       "? ? T overdue|S|B",
		"?B +S +T wait ~S ~ ~":            "? T overdue|S !|",
		"?B +S +T ~S ~ wait ~":            "? T|S|!",
		"?B ?C +B +T wait ~B ~":           "? T overdue|B !",
		"?B +S wait +B ~S ~":              "? B overdue|S !",
		"?B +S wait +B +T ~SB ~S ~":       "? ? T overdue|B|S !",
		"?B wait +B +T ~B ~":              "! ? T|B",
		"+S +T ~S ?B wait ~S":             "? T|!",
		"?B +B +T wait ~B erase ~":        "? T overdue|(erased) !",
		"?B +B +T wait ~B migrate gone ~": "? T overdue|",
		"?B +B +T ~B recover wait ~ ~":    "? T|overdue|",
		"+B +T ~B ?C recover wait ~":      "? T|!",
		"+B +T ~B recover ~ ?C wait ~":    "? T||!",
		"+S >F ~S ~ ~":                    "? F|S !|",
		"+S >S ~S ~ ~":                    "? S|S|",
		"+S > ~S ~":                       "?|S !",
		">F +T ~F ~":                      "? T|F !",
		">A +T *A ~":                      "T",
		">A +T ~A ~":                      "? T|A",
		"+S >F +T ~SF ~F ~":               "? ? T|S|F !",
		"+S >F +T ~SF ~S ~":               "? ? T|F|S !",
		"+S >S +T ~S ~":                   "? ? T|S S",
		"+S >F ~S erase ~":                "? F|(erased)",
	} {
		t.Run(story, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				if got := tellWithheld(d, story); got != want {
					t.Errorf("the owner was told %q, want %q", got, want)
				}
			})
		})
	}
}

func tellWithheld(d *directory, story string) string {
	d.set("alice", "A")
	p := d.phone(withRecoveryKey)
	p.own("alice")
	p.monitor()
	steps := map[string]func(){
		"wait": func() { d.sleep(2) }, "month": func() { d.sleep(30) }, "migrate": d.migrate,
		"recover": func() { p.recoverTo(d); d.logs[0].sealed, d.logs[0].down = true, true },
		"erase":   func() { d.erase("alice") }, "gone": func() { d.retire(0) },
	}
	var told []string
	for step := range strings.FieldsSeq(story) {
		switch value := step[1:]; step[0] {
		case '?':
			p.await(value)
		case '+':
			d.set("alice", value)
		case '>':
			d.declare()
			d.moveAs("alice", map[bool][]byte{true: user(value)}[value != ""])
		case '*':
			p.withhold(value)
			p.own("alice")
		case '~':
			p.withhold(strings.Split(value, "")...)
			told = append(told, p.recounts())
		default:
			steps[step]()
		}
	}
	return strings.Join(told, "|")
}

// The device joins by an update, once the label has moved. Its ownership then reads the versions from before that.
func TestACopyIsComparedThoughAVersionFromBeforeTheDeviceJoinedIsWithheld(t *testing.T) {
	for _, story := range []struct{ copied, withheld, want string }{
		{"F", "", "!||"}, {"F", "S", "|!|"}, {"F", "F", "|!|"}, {"F", "SF", "|!|"},
		{"S", "", "||"}, {"S", "S", "||"},
	} {
		t.Run(story.copied+" ~"+story.withheld, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "A")
				d.sleep(2)
				d.set("alice", "S")
				d.declare()
				d.moveAs("alice", user(story.copied))
				d.set("alice", "T")
				p := d.phone()
				base, err := p.Client.Lookup(ctx, []byte("alice"))
				check(t, errors.Join(err, second(p.Replace(ctx, base, []byte("U")))))
				p.withhold(strings.Split(story.withheld, "")...)
				told := p.recounts()
				p.withhold()
				if told += "|" + p.recounts() + "|" + p.recounts(); told != story.want {
					t.Errorf("the owner was told %q, want %q", told, story.want)
				}
			})
		})
	}
}

func TestAnExpectedValueThatIsWithheldAmongTooManyIsNoAlarm(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		told := tellWithheld(d, "?B +B"+strings.Repeat(" +S", 64)+" +T ~BS ~ wait ~")
		if strings.Contains(told, "!") || !strings.HasSuffix(told, "|overdue") {
			t.Errorf("the owner was told %q", told)
		}
	})
}

func TestAnExpectThatFailsLeavesNothingArmed(t *testing.T) {
	alice := []byte("alice")
	for name, fail := range map[string]func(*phone, func(context.Context) error) error{
		"the disk is full": func(p *phone, expect func(context.Context) error) error {
			p.disk.failAt = p.disk.saves + 1
			defer func() { p.disk.failAt = 0 }()
			return expect(ctx)
		},
		"a save fails and is kept": func(p *phone, expect func(context.Context) error) error {
			p.disk.saving = func() { p.disk.saving = func() { p.disk.failAt = 0 } }
			p.disk.failAt, p.disk.applies = p.disk.saves+1, true
			defer p.restart()
			return expect(ctx)
		},
		"it is cancelled behind a slow save": func(p *phone, expect func(context.Context) error) error {
			p.disk.saving = func() { time.Sleep(time.Minute) }
			saved := make(chan error)
			go func() { saved <- p.Disown(ctx, []byte("bob")) }()
			time.Sleep(time.Second)
			limited, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			err := expect(limited)
			check(p.t, <-saved)
			p.disk.saving = nil
			return err
		},
	} {
		for _, repeat := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", in a repeat"}[repeat], func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p, deadline := d.phone(), d.now().Add(day)
					p.update("alice", "A")
					expect := func(ctx context.Context) error { return p.Expect(ctx, alice, []byte("B"), deadline) }
					if repeat {
						check(t, expect(ctx))
					}
					if err := fail(p, expect); err == nil && !repeat {
						t.Fatal("Expect succeeded")
					}
					p.disk.failAt = 0
					p.monitor()
					d.sleep(2)
					if got, want := p.recounts(), map[bool]string{true: "!"}[repeat]; got != want {
						t.Errorf("the owner was told %q, want %q", got, want)
					}
				})
			})
		}
	}
}

// A balancer sends the update twice, and its second copy has a header too many.
func TestAnUpdateThatIsRefusedAsTooLargeMayHaveBeenSaved(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		save := p.queue("second")
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			reply, err := deliver()
			if isWrite(*request) {
				return nil, api.Errorf(api.TooLarge, "the headers are too long")
			}
			return reply, err
		}
		if err := save(); !errors.Is(err, client.ErrOutcomeUnknown) || !api.Is(err, api.TooLarge) {
			t.Errorf("got %v, want an unknown outcome", err)
		}
		p.network = nil
		p.restart()
		check(t, save())
		p.monitor()
	})
}
