package client

import (
	"context"

	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/update"
)

// SystemRuntime returns the default Runtime, for tests that replace only its wall clock.
func SystemRuntime() Runtime { return clock.System() }

// FinishOwn is the last step of Own, which no network or storage can hold two calls just before.
func (c *Client) FinishOwn(ctx context.Context, current Answer) error {
	return c.d.tell(ctx, current.Label, func(s *update.State) { s.Own(current.version().Place) })
}
