package simtest

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
)

func TestTheLoserOfARaceToSignUpIsNotToldThatItMayHaveSaved(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}})
	err := host.Each(c.Operator.Host, 2, 2, func(int) error { return second(c.save(c.newPhone(), "alice")) })
	if conflict, ok := errors.AsType[*client.ConflictError](err); !ok || conflict.MaybeSaved {
		t.Errorf("the loser was told: %v", err)
	}
}
