package deploy

import (
	"errors"
	"slices"
	"testing"
)

func TestARecordCountsOnlyIfEnoughKeepersHaveNoLaterRevision(t *testing.T) {
	f := open(t, deployed(t, `period = "1s"`, `witnesses = [{ name = "w-1", address = "w:1" }, { name = "w-2", address = "w:2" }, { name = "w-3", address = "w:3" }]`))
	check := func(ahead string, silent ...string) error {
		return f.checkKeepers(func(keeper string) (*Usage, error) {
			switch {
			case slices.Contains(silent, keeper):
				return nil, errors.New("no answer")
			case keeper == ahead:
				return &Usage{Revision: f.Revision() + 1}, nil
			}
			return &Usage{Revision: f.Revision()}, nil
		})
	}
	must(0, errors.Join(check(""), check("", "w-1")))
	wantError(t, check("w-2"), "w-2 has revision 2")
	wantError(t, check("", "w-1", "w-2"), "did not tell their revision: w-1, w-2")
	wantError(t, check("", "a-2"), "did not tell their revision: a-2")
}
