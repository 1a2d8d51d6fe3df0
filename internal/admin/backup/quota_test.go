package backup

import (
	"context"
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// overQuotaPlace replaces no object while it holds a killed run's, as a bucket may once that has used up its quota.
type overQuotaPlace struct {
	Place
	left string
}

func (p overQuotaPlace) Swap(ctx context.Context, name string, old, content []byte) error {
	if _, err := p.Get(ctx, p.left); err == nil {
		return errors.New("the bucket is over its quota")
	}
	return p.Place.Swap(ctx, name, old, content)
}

func TestARunFreesABucketWhoseQuotaAKilledRunHasFilled(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the bucket is over its quota")
	r, place := startRig(t, local.Shape{Logs: 1}), overQuotaPlace{Folder(t.TempDir()), objectName(1, 1)}
	r.backUp(r.job(), place)
	r.must(place.Put(t.Context(), place.left, []byte("garbage")))
	r.backUp(r.job(), place)
}
