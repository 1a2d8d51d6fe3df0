package simtest

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAViewerCanExamineASealAndNoOtherRecord(t *testing.T) {
	c := start(t, 1, usual)
	c.accounts(3)
	c.migrate("old", operator.Pace{})
	done := false
	c.Add(layout.Identity{Name: "viewer", Role: layout.Viewer}).Start(func(ctx context.Context, env *role.Env) error {
		if _, confirmed, err := (operator.Operator{Host: env.Host, Net: env.Net, Layout: env.Layout}).ExamineSeal(ctx, c.Layout.Log("old")); !confirmed {
			t.Errorf("the viewer finds no confirmed seal: %v", err)
		}
		if _, err := protocol.ProveEnding.Call(ctx, env.Net, "old-a-1", new(protocol.TopicFilling), time.Second); !api.Is(err, api.Forbidden) {
			t.Errorf("another record gave %v", err)
		}
		done = true
		return env.Host.Wait(ctx, nil, time.Hour)
	})
	c.eventually(time.Minute, "the viewer has its answers", func() bool { return done })
}
