package relay_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/knownbug"
)

// Each region has three lookup servers, and the edge's loses two.
func TestANearStandInIsAskedBeforeADistantHolder(t *testing.T) {
	knownbug.Expect(t, "lookups waited for the other region")
	const crossing = 300 * time.Millisecond
	w := startIn(t, "east")
	w.addServer("old")
	w.addServer("old")
	servers := w.Layout.Log("old").Lookups
	for i, server := range servers {
		if server.Region = "east"; i >= 3 {
			server.Region, w.delays[server.URL()] = "west", crossing
		}
	}
	w.Sleep(10 * time.Second)
	for lost, server := range servers[:2] {
		w.delays[server.URL()] = time.Hour
		w.load(1000) // in which the edge learns of the loss
		waits, slow := w.load(1000), 0
		for _, wait := range waits {
			if wait >= crossing {
				slow++
			}
		}
		if got := fmt.Sprintf("with %d lost, %d of %d", lost+1, slow, len(waits)); len(waits) != 1000 || slow > 20 && lost == 0 {
			t.Fatalf("%s answered lookups were slow", got)
		} else if slow > 20 {
			t.Errorf("%s lookups waited for the other region", got)
		}
	}
}
