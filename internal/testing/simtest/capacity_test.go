package simtest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAFullLogRefusesValuesAndCanStillBeMoved(t *testing.T) {
	const most = 5
	c := start(t, 1, usual)
	c.mostVersions = map[string]uint64{"old": most}
	for _, m := range c.machines(c.Layout.Log("old").Replicas()) {
		m.Restart()
	}
	c.awaitServing()
	c.accounts(17)
	phone, saved := c.newPhone(), 0
	var err error
	for ; err == nil && saved < 10; saved++ {
		_, err = phone.Update(ctx, []byte("writer"), []byte(fmt.Sprint(saved)))
	}
	// Four partitions take 20 versions.
	if saved != 3+1 || !errors.Is(err, client.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "is full") {
		t.Fatalf("update %d ended with %v", saved, err)
	}
	c.eventually(3*time.Minute, "the refusal is plain", func() bool {
		_, err := c.newPhone().Update(ctx, []byte("late"), []byte("key"))
		return api.Is(err, api.TooLarge) && !errors.Is(err, client.ErrOutcomeUnknown)
	})
	c.eventually(3*time.Minute, "an import is refused too", func() bool {
		_, err := c.operator.Import(ctx, []protocol.Item{{Label: []byte("late"), Value: []byte("\x00late")}})
		return api.Is(err, api.TooLarge)
	})
	c.migrate("old", move.Pace{})
	for i := range 3 {
		_, err = c.save(phone, fmt.Sprint("writer", i))
		c.must(err)
	}
}
