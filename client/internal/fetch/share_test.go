package fetch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client/internal/clock"
)

func TestAPanicBesideASlowStepReachesTheCaller(t *testing.T) {
	defer func() {
		if got := fmt.Sprint(recover()); !strings.Contains(got, "the app's storage") {
			t.Errorf("recovered %s", got)
		}
	}()
	r := clock.System()
	Overtake(WithShare(t.Context(), r, time.Hour), r, true, func() {}, func() { panic("the app's storage") })
}
