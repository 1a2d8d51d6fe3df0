package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// sleepThrough returns an owner that asks only lookup servers, and has missed some versions with a pause after each.
func (c *cluster) sleepThrough(label string, pause time.Duration, values ...string) *client.Client {
	owner, tablet := c.newPhone("old-lookup-1", "new-lookup-1"), c.newPhone()
	c.must(second(owner.Update(ctx, []byte(label), []byte("first"))))
	c.Sleep(20 * time.Second)
	c.must(second(owner.Monitor(ctx)))
	for _, value := range values {
		c.must(second(tablet.Update(ctx, []byte(label), []byte(value))))
		c.Sleep(pause)
	}
	return owner
}

func TestLookupServersCloseTheOwnersThatTheirPastCovers(t *testing.T) {
	c := start(t, 8, withLookups)
	many := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	cases := []struct {
		name     string
		owner    *client.Client
		told     []string
		passedOn bool
	}{
		{"one version in a window", c.sleepThrough("quiet", 20*time.Second, "a", "b"), []string{"a", "b"}, false},
		{"erased after the seal", c.sleepThrough("erased", 20*time.Second, "secret"), []string{"", "", ""}, false}, // its copy, and the mark
		{"several in a window", c.sleepThrough("steady", 5*time.Second, many[:3]...), many[:3], false},
		{"closer together than the past's entries", c.sleepThrough("busy", 0, many...), many, true},
	}
	c.Sleep(100 * time.Second)
	c.migrate("old", move.Pace{})
	c.mustErase("erased")
	c.Sleep(5 * time.Second)
	for _, test := range cases {
		fetched, passedOn := false, false
		c.must(second(test.owner.Refresh(ctx, 0)))
		c.Net.Intercept = func(m sim.Message) bool {
			fetched = fetched || m.Method == protocol.ReadExcerpt.Name
			passedOn = passedOn || m.Method == protocol.Ask.Name && m.To.Role == layout.Replica && isClosingOfAUser(m.Body)
			return true
		}
		report, err := test.owner.Monitor(ctx)
		var told []string
		for _, change := range report.Changes {
			told = append(told, string(change.Value))
		}
		if err != nil || !report.Closed(0) || !slices.Equal(told, test.told) || !fetched || passedOn != test.passedOn {
			t.Errorf("%s: told of %q, with %v; fetched %v, passed on %v", test.name, told, err, fetched, passedOn)
		}
	}
}

func isClosingOfAUser(message []byte) bool {
	var question protocol.Question
	if wire.Parse(message, &question) != nil {
		return false
	}
	requests := []api.Request{question.Request}
	if question.Request.Op == api.OpBatch {
		requests, _ = api.ParseBatch(question.Request.Body)
	}
	return slices.ContainsFunc(requests, func(r api.Request) bool {
		closing, err := kt.ParseOwnerCloseRequest(r.Body)
		return r.Op == api.OpOwnerClose && err == nil && !chain.IsReserved(closing.Label)
	})
}
