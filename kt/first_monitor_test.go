package kt_test

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

func TestAFirstMonitorRequestGetsTheAnswerThatTheOwnerWouldHaveAskedFor(t *testing.T) {
	for added := range 27 {
		for _, start := range []kt.Optional[kt.Position]{{}, kt.Some[kt.Position](7), kt.Some[kt.Position](15)} {
			log := newLog()
			log.Advance(added, time.Second)
			log.Put(alice, []byte("copy"))
			log.Advance(27-added, time.Second)
			u := newUser(log)
			if check(t, u.own(start)); !u.owner.Greatest().Set {
				if u.owner.Foreseen(kt.FirstMonitorRequest(nil, alice, start, true)) {
					t.Fatal("an owner with no version passes for one with the first")
				}
				must(u.update(nil))
			}
			guess := kt.FirstMonitorRequest(nil, alice, start, true)
			got, _, err := u.ask("owner-monitor", guess)
			check(t, err)
			if want, _, _ := u.ask("owner-monitor", u.owner.MonitorRequest(nil)); !bytes.Equal(got, want) || !u.owner.Foreseen(guess) {
				t.Errorf("the answers differ for a version in entry %d, from %v", added, start)
			}
		}
	}
}
