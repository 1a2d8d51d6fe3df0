package client_test

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt"
)

// readdressAfterATheft has the recovered log change its address, which release 0.4.0 lists with no endorsement.
func (d *directory) readdressAfterATheft(shipped ...string) *phone {
	d.set("alice", "keys")
	notice := d.abandon()
	notice.Stolen = true
	d.postNotice(*notice, offlineKey)
	d.relocate(addressKey, 9, 1, "1/later")
	p := d.phone(listing, withRecoveryKey, func(o *client.Options) {
		o.LaterURLs = map[kt.Hash][]string{d.logs[1].Config.Hash(): shipped}
	})
	p.network = new(requests).over(0, failingAt(urls(1), 0))
	_, _ = p.Lookup(ctx, []byte("alice")) // which may only find the notice
	return p
}

// The thief could have signed the same list, and would be sent the phone's tokens.
func TestAListWithNoEndorsementIsRefusedAfterATheftWithTheWayOn(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.readdressAfterATheft()
		wayOn := func() bool {
			return strings.Contains(expectRefusal(t, second(p.Lookup(ctx, []byte("alice")))).Error(), "keyferry init")
		}
		for range 2 {
			if !wayOn() {
				t.Error("the refusal does not name the way on")
			}
			p.restart()
		}
		id := d.logs[1].Config.Hash()
		list := addresses.List{Revision: 9, Logs: []addresses.Log{{ID: id[:], URLs: []string{"1/later"}, Withdrawn: urls(1)}}}
		endorsed, err := list.Sign(addressKey, map[kt.Hash]*kt.SigningKey{id: d.logs[1].SigningKey()})
		check(t, err)
		d.setFile(addresses.File, endorsed)
		time.Sleep(time.Minute)
		p.expect("alice", "keys", 0)
		if d.logs[1].down = true; wayOn() {
			t.Error("a later outage is still blamed on the list")
		}
	})
}

func TestAnAppThatShipsTheAddressNeedsNoListAfterATheft(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) { d.readdressAfterATheft("1/later").expect("alice", "keys", 0) })
}
