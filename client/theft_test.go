package client_test

import (
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/kt"
)

// lookUpAfterATheft has the recovered log change its address, which release 0.4.0 lists with no endorsement.
func lookUpAfterATheft(t *testing.T, shipped ...string) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "keys")
		notice := d.abandon()
		notice.Stolen = true
		d.postNotice(*notice, offlineKey)
		d.relocate(addressKey, 9, 1, "1/later")
		p := d.phone(listing, withRecoveryKey, func(o *client.Options) {
			o.LaterURLs = map[kt.Hash][]string{d.logs[1].Config.Hash(): shipped}
		})
		p.network = new(requests).over(0, failingAt(urls(1), 0))
		var err error
		for range 3 { // the first may only find the notice
			_, err = p.Lookup(t.Context(), []byte("alice"))
		}
		if err != nil {
			t.Errorf("the phone is stranded: %v", err)
		}
	})
}

func TestAListOfTheLastReleaseIsFollowedAfterATheft(t *testing.T) {
	knownbug.Expect(t, "the phone is stranded")
	lookUpAfterATheft(t)
}

func TestAnAppThatShipsTheAddressNeedsNoListAfterATheft(t *testing.T) {
	lookUpAfterATheft(t, "1/later")
}
