package simtest

import (
	"testing"
	"time"
)

// Lookup servers share a log's history, and give each other seconds to read it from disk. Each read has an outage to
// itself, since other requests would soon show the servers which of them is silent.
func TestAnEarlierVersionIsReadThoughALookupServerHasJustLostPower(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 6, cells: []int{1}, bits: 3})
	labels := c.accounts(24)
	for _, label := range labels {
		c.must(second(c.save(c.newPhone(), label)))
	}
	for _, label := range labels {
		c.Sleep(30 * time.Second)
		phone := c.newPhone()
		c.must(second(c.lookUp(phone, label)))
		c.Machine("old-lookup-1").PowerCut()
		if first, err := phone.LookupVersion(ctx, 0, []byte(label), 0); err != nil || string(first.Value) != label {
			c.fail("the first version of %s is %q, %v", label, first.Value, err)
		}
		c.reviveAll()
	}
}
