package edge

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// delayed is a transport that ends every call in one way, after a wait.
type delayed struct {
	wait time.Duration
	err  error
}

func (d delayed) RoundTrip(ctx context.Context, _ string, _ *api.Request) (*api.Reply, error) {
	return new(api.Reply), cmp.Or(host.Sleep(ctx, host.OS{}, d.wait), d.err)
}

func TestALongUpdateIsGivenUpOnlyAtASilentServer(t *testing.T) {
	for _, c := range []struct{ probed, want error }{
		{nil, nil},
		{api.Errorf(api.Overloaded, "no time for heads"), nil},
		{syscall.ECONNREFUSED, nil}, // a server that is draining
		{host.ErrTimeout, host.ErrTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, err := whileAnswering(t.Context(), "", new(api.Request), delayed{wait: 10 * time.Second}, delayed{time.Second, c.probed})
			if !errors.Is(err, c.want) {
				t.Errorf("where a head got %v, the update got %v", c.probed, err)
			}
		})
	}
}
