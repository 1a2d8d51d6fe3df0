package client_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// device is what a story of release 0.3.0 did. Replayed, only the directory's side of it happens.
type device struct {
	save    func(value string)
	lose    func(value string, delivered bool)
	clash   func()
	monitor func()
}

// Each testdata/state-2-NAME is what release 0.3.0 exported at the end of one of these stories.
// The repeat of "mine" must then save it once, and Monitor must report just the other devices' versions.
var legacyStories = map[string]func(d *directory, p device) (news []string){
	"lost-reply":   func(_ *directory, p device) []string { p.lose("mine", true); return nil },
	"lost-request": func(_ *directory, p device) []string { p.lose("mine", false); return nil },
	"landed":       func(_ *directory, p device) []string { p.lose("mine", true); p.monitor(); return nil },
	"landed-and-moved": func(d *directory, p device) []string {
		p.lose("mine", true)
		d.declare()
		d.move("alice")
		p.monitor()
		return nil
	},
	"leap-lost-reply": func(d *directory, p device) []string {
		missed := flood(d, 100)
		p.clash()
		p.lose("mine", true)
		return missed
	},
	"leap-lost-request": func(d *directory, p device) []string {
		missed := flood(d, 100)
		p.clash()
		p.save("revoked")
		p.lose("mine", false)
		return missed
	},
}

func TestAnUnknownOutcomeOutlastsAnUpgrade(t *testing.T) {
	for name, story := range legacyStories {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.logs[0].redraws = true
				set := func(value string) { d.set("alice", value) }
				set("first")
				news := story(d, device{save: set, clash: func() {}, monitor: func() {}, lose: func(value string, delivered bool) {
					if delivered {
						set(value)
					}
				}})
				state, err := os.ReadFile("testdata/state-2-" + name)
				check(t, err)
				restored, err := d.phone().Restore(state)
				check(t, err)
				restored, err = restored.Restore(restored.Export())
				check(t, err)
				p := &phone{Client: restored, t: t}
				p.own("alice")
				p.update("alice", "mine")
				if written := d.written("alice"); slices.Index(written, "mine") != len(written)-1 {
					t.Errorf("the logs hold %q", written)
				}
				p.monitor(news...)
			})
		})
	}
}

// Each testdata/state-10-NAME is what release 0.6.1 exported while an Update from "first" to "mine" had no outcome. Its app
// has no base for that value, so after the upgrade it takes one from Own.
func TestAnUpdateInFlightOutlastsTheRemovalOfUpdate(t *testing.T) {
	for _, story := range []struct {
		state           string
		landed, revoked bool
		want            []string
	}{
		{"unsent", false, false, []string{"first", "mine"}},
		{"unsent", false, true, []string{"first", "revoked"}},
		{"sent", false, false, []string{"first", "mine"}},
		{"sent", false, true, []string{"first", "revoked"}},
		{"sent", true, false, []string{"first", "mine"}},
		{"sent", true, true, []string{"first", "mine", "revoked"}},
	} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				if d.set("alice", "first"); story.landed {
					offer, err := os.ReadFile("testdata/state-10-sent.request")
					check(t, err)
					check(t, second(d.RoundTrip(ctx, urls(0)[0], &api.Request{Op: api.OpUpdate, Body: offer, Token: "owner of alice"})))
				}
				if story.revoked {
					d.set("alice", "revoked")
				}
				state, err := os.ReadFile("testdata/state-10-" + story.state)
				check(t, err)
				restored, err := d.phone().Restore(state)
				check(t, err)
				restored, err = restored.Restore(restored.Export())
				check(t, err)
				p := &phone{Client: restored, t: t}
				if p.own("alice"); story.revoked {
					expectConflict(t, p.try("mine"), "revoked")
				} else {
					p.update("alice", "mine")
				}
				d.expectWritten("alice", story.want...)
			})
		})
	}
}

// In testdata/state-10-unowned, that Update was the device's first of the label, and had sent nothing. Any version may be later than it.
func TestAnUnsentFirstUpdateUndoesNoRevocationAfterTheUpgrade(t *testing.T) {
	upgraded := func(t *testing.T, d *directory) *phone {
		state, err := os.ReadFile("testdata/state-10-unowned")
		check(t, err)
		restored, err := d.phone().Restore(state)
		check(t, err)
		restored, err = restored.Restore(restored.Export())
		check(t, err)
		return &phone{Client: restored, t: t}
	}
	t.Run("conflicts once with a version", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			d.set("alice", "first")
			d.set("alice", "revoked")
			p := upgraded(t, d)
			p.own("alice")
			expectConflict(t, p.try("mine"), "revoked")
			d.expectWritten("alice", "first", "revoked")
			p.update("alice", "mine")
			d.expectWritten("alice", "first", "revoked", "mine")
		})
	})
	t.Run("is saved over an absence, and is then forgotten", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			d.set("bob", "first") // the exported device has seen a log with alice in it, so another device is given its note
			state, err := os.ReadFile("testdata/state-10-unowned")
			check(t, err)
			p := d.phone()
			p.expect("bob", "first", 0)
			_, note, _ := strings.Cut(string(state), "6alice\xed\x01")
			p.disk.records["6alice"] = []byte(note[:0xed])
			p.restart()
			p.own("alice")
			for _, value := range []string{"mine", "next", "mine"} {
				check(t, p.Acknowledge(ctx, p.update("alice", value)))
			}
			if d.expectWritten("alice", "mine", "next", "mine"); p.disk.records["6alice"] != nil {
				t.Error("the storage still has the note")
			}
		})
	})
}

func TestTheRecordsThatOnlyUpdateNeededAreDeleted(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.expect("bob", "", 0)
		p.disk.records["7\x01"] = make([]byte, 64)
		p.restart()
		p.own("alice")
		if p.disk.records["7\x01"] != nil {
			t.Error("the storage still has them")
		}
	})
}

// In each testdata/state-3-NAME, an earlier client's update has found the value missing, and has saved it again.
// That client has then looked the label up, but has not monitored.
func TestAnAbsenceThatAnEarlierClientLeftUnjudged(t *testing.T) {
	upgraded := func(t *testing.T, d *directory, name string) *phone {
		d.set("alice", "mine")
		state, err := os.ReadFile("testdata/state-3-" + name)
		check(t, err)
		restored, err := d.phone(withRecoveryKey).Restore(state)
		check(t, err)
		return &phone{Client: restored, t: t}
	}
	t.Run("is no alarm if a recovery lost the value", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			kept := d.fork()
			kept.postNotice(*kept.abandon(), offlineKey)
			kept.migrate()
			kept.logs[2].record(chain.TopicRecovery, kept.logs[1], kept.files[archive.NoticeName].Data)
			kept.retire(1)
			p := upgraded(t, kept, "lost-sign-up")
			p.update("alice", "next")
			p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
		})
	})
	t.Run("is an alarm otherwise", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			d.set("alice", "mine")
			d.sealWithoutMoving()
			d.retire(0)
			upgraded(t, d, "missing-copy").alarmed(client.LieCopy)
		})
	})
}

// The state is release 0.3.0's, from a device that was far behind and wrote in the new log without having read the tombstone.
func TestADeviceThatIsUpgradedInAMoveCanUpdate(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.logs[0].redraws = true
		d.set("alice", "first")
		missed := flood(d, 100)
		d.declare()
		d.move("alice")
		d.set("alice", "revoked")
		state, err := os.ReadFile("testdata/state-2-leap-in-a-move")
		check(t, err)
		restored, err := d.phone().Restore(state)
		check(t, err)
		p := &phone{Client: restored, t: t}
		p.update("alice", "before monitoring")
		p.monitor(missed...)
		p.update("alice", "after it")
	})
}

// The first format ends a log's record before it says how the log was sealed.
func TestASealIsExaminedIfItsLogWasClosedInTheFirstFormat(t *testing.T) {
	for _, retired := range []string{"never", "before the upgrade", "after it"} {
		t.Run("retired "+retired, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "key")
				p := d.phone()
				p.monitor()
				if d.migrate(); retired == "before the upgrade" {
					d.retire(0)
				}
				p.monitor()
				const key = "1\x00\x00\x00\x00\x00\x00\x00\x00"
				heir := d.logs[1].Config.Hash()
				p.disk.records[key] = p.disk.records[key][:bytes.Index(p.disk.records[key], heir[:])+len(heir)+3]
				if p.restart(); !p.Logs()[0].Unconfirmed {
					t.Fatal("the state still says that the seal is confirmed, so this tests nothing")
				}
				if retired == "after it" {
					d.retire(0)
				}
				p.expect("alice", "key", 1)
				p.monitor()
				if p.restart(); p.Logs()[0].Unconfirmed {
					t.Error("the seal is still unconfirmed")
				}
			})
		})
	}
}
