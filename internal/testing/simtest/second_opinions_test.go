package simtest

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/client"
)

// A phone asks three servers before it believes that a version is missing. Its budget of repeats must not run out on that.
func TestAPhoneIsToldOfManyMissingVersions(t *testing.T) {
	c := start(t, 1, usual)
	label, phone := c.accounts(1)[0], c.newPhone()
	for i := range 600 {
		if _, err := phone.LookupVersion(ctx, 0, []byte(label), 1); !errors.Is(err, client.ErrNoVersion) {
			t.Fatalf("lookup %d gave %v", i, err)
		}
	}
}
