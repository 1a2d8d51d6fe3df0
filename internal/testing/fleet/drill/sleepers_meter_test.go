package drill

import (
	"context"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

// packer meters only one byte of its answer.
type packer struct{ length int }

func (p packer) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if p.length > 1 {
		_, _ = phone.Metered{Transport: packer{1}}.RoundTrip(ctx, url, request)
	}
	return &api.Reply{Body: make([]byte, p.length)}, nil
}

func TestASleepersSearchCountsInFull(t *testing.T) {
	for op, want := range map[api.Op]uint64{api.OpSearch: 100, api.OpBatch: 1} {
		ctx, bytes := phone.Meter(t.Context())
		if _, err := (lastMile{packer{100}}).RoundTrip(ctx, "", &api.Request{Op: op}); err != nil || bytes.Load() != want {
			t.Errorf("a %s counted %d bytes, with the error %v", op, bytes.Load(), err)
		}
	}
}
