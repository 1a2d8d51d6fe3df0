package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// sleepThrough returns an owner that asks only lookup servers, and has missed some versions with a pause after each.
func (c *cluster) sleepThrough(label string, pause time.Duration, values ...string) *client.Client {
	owner, tablet := c.newPhone("old-lookup-1", "new-lookup-1"), c.newPhone()
	c.must(second(apptest.Save(ctx, owner, []byte(label), []byte("first"))))
	c.Sleep(20 * time.Second)
	c.must(second(owner.Monitor(ctx)))
	for _, value := range values {
		c.must(second(apptest.Save(ctx, tablet, []byte(label), []byte(value))))
		c.Sleep(pause)
	}
	return owner
}

func TestLookupServersCloseOwnersWithNoVoter(t *testing.T) {
	c := start(t, 8, withLookups)
	many := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	cases := []struct {
		name, label string
		owner       *client.Client
		told        []string
	}{
		{"one version in a window", "quiet", c.sleepThrough("quiet", 20*time.Second, "a", "b"), []string{"a", "b"}},
		{"erased after the seal", "erased", c.sleepThrough("erased", 20*time.Second, "secret"), []string{"", "", ""}}, // its copy, and the mark
		{"several in a window", "steady", c.sleepThrough("steady", 5*time.Second, many[:3]...), many[:3]},
		{"in neighbouring entries", "busy", c.sleepThrough("busy", 0, many...), many},
	}
	c.Sleep(100 * time.Second)
	c.migrate("old", operator.Pace{})
	c.mustErase("erased")
	c.Sleep(5 * time.Second)
	c.spareVoters(nil)
	for _, test := range cases {
		c.must(second(test.owner.Refresh(ctx, 0)))
		report, err := test.owner.Monitor(ctx)
		var told []string
		for _, change := range report.Changes {
			told = append(told, string(change.Value))
		}
		if err != nil || !report.Closed(0) || !slices.Equal(told, test.told) {
			t.Errorf("%s: told of %q, with %v", test.name, told, err)
		}
	}
}

func TestAnOwnerWhoMissedOverAThousandVersionsIsClosedByLookupServers(t *testing.T) {
	const missed = 140 * api.MaxUpdateValues
	c := start(t, 8, withLookups)
	owner := c.sleepThrough("busy", 0)
	for known := kt.Version(0); known < missed; known += api.MaxUpdateValues {
		update := kt.UpdateRequest{Label: []byte("busy"), Greatest: kt.Some(known), Values: slices.Repeat([][]byte{chain.Value{Bytes: []byte("a")}.Encode()}, api.MaxUpdateValues)}
		c.must(second(c.RoundTrip(ctx, "old-lookup-1", &api.Request{Op: api.OpUpdate, Body: update.Encode()})))
	}
	c.migrate("old", operator.Pace{})
	c.must(second(owner.Refresh(ctx, 0)))
	c.spareVoters(nil)
	if report, err := owner.Monitor(ctx); err != nil || !report.Closed(0) || len(report.Changes) != missed {
		t.Errorf("told of %d versions, with %v", len(report.Changes), err)
	}
}

func TestMonitoringOutlastsLookupServersDisks(t *testing.T) {
	c := start(t, 9, withLookups)
	owner, asked := c.sleepThrough("steady", 5*time.Second, "a"), false
	c.Net.Intercept = func(m sim.Message) bool {
		asked = asked || takesAReadToAVoter(m)
		return true
	}
	for i, server := range c.Layout.Logs[0].Lookups {
		c.fillLookups(server.Name)
		c.Sleep(20 * time.Second)
		if c.must(second(owner.Monitor(ctx))); i == 0 && asked || i == 2 && !asked {
			t.Errorf("with %d full disks, it is %v that replicas were asked", i+1, asked)
		}
	}
	for _, m := range c.machines(c.Layout.Logs[0].Lookups) {
		m.Disk.Mend()
	}
	c.awaitServing()
	c.Sleep(10 * time.Second)
	c.spareVoters(nil)
	c.must(second(owner.Monitor(ctx)))
}
