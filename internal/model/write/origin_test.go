package write_test

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
)

func TestOnlyItsKeyReadsAStamp(t *testing.T) {
	key, other := write.StampKey("one"), write.StampKey("other")
	for _, origin := range []epoch.Origin{epoch.Published, epoch.Imported} {
		opening := key.Open(origin, []byte("value"))[0].Opening
		if key.Origin(opening) != origin || other.Origin(opening) != epoch.Unstamped {
			t.Errorf("the stamp %d reads as %d, and with another key as %d", origin, key.Origin(opening), other.Origin(opening))
		}
		if again := key.Open(origin, []byte("value"))[0].Opening; again == opening {
			t.Error("two openings are equal")
		}
		for i := range opening {
			changed := opening
			if changed[i]++; key.Origin(changed) != epoch.Unstamped {
				t.Errorf("the stamp survives a change of byte %d", i)
			}
		}
	}
}
