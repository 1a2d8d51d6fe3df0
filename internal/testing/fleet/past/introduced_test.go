package past

import (
	"testing"
	"time"
)

func TestARecordedPastThatPaddingCannotSealNamesItsSuccessor(t *testing.T) {
	for events, named := range map[int]bool{1000: false, 161_000: true} {
		moments := make([]time.Time, events)
		for i := range moments {
			moments[i] = time.Unix(1_700_000_000+int64(i), 0)
		}
		if plan := Recorded(nil, moments); (plan.Introduced != 0) != named {
			t.Errorf("a past of %d events names its successor at %d", events, plan.Introduced)
		}
	}
}
