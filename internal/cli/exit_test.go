package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"keyferry.example/keyferry/client"
)

func TestAnInterruptHidesNoUnknownOutcomeOrAlarm(t *testing.T) {
	for want, err := range map[int]error{
		exitError:      fmt.Errorf("interrupted, and %w", context.Canceled),
		exitRefused:    fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, context.Canceled),
		exitMisbehaved: errors.Join(&client.MisbehaviorError{Lie: client.LieCopy}, context.Canceled),
	} {
		var said strings.Builder
		if code := (&app{log: &said}).fail(nil, err); code != want || (said.String() == "keyferry: interrupted\n") != (want == exitError) {
			t.Errorf("%v gave %d and %q, want %d", err, code, &said, want)
		}
	}
}
