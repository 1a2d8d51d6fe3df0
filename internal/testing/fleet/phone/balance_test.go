package phone

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

type silent struct{}

func (silent) RoundTrip(ctx context.Context, _ string, _ *api.Request) (*api.Reply, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAServerThatOwesAnswersIsAskedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []string{"a", "b", "c"}
		o := Balanced(client.Options{
			Transport: silent{},
			Route:     func(client.Log, []byte) []string { return all[:2] },
			Locate:    func(client.Log) []string { return all },
		})
		ctx, answer := context.WithCancel(t.Context())
		go func() { _, _ = o.Transport.RoundTrip(ctx, "a", nil) }()
		synctest.Wait()
		if route, located := o.Route(client.Log{}, nil), o.Locate(client.Log{}); !slices.Equal(route, []string{"b", "a"}) || slices.Contains(located, "a") {
			t.Errorf("route %v, located %v", route, located)
		}
		answer()
		synctest.Wait()
		if route := o.Route(client.Log{}, nil); !slices.Equal(route, all[:2]) {
			t.Errorf("route %v once it has answered", route)
		}
	})
}
