package gateway

import "testing"

func TestAGatewayIsCrowdedWellBeforeItRefuses(t *testing.T) {
	g := &Gateway{admission: admission{maxSearches: 100}}
	for searches := 1; g.admission.enterSearch(); searches++ {
		if g.Crowded() != (searches > 25) {
			t.Fatalf("with %d searches, crowded is %v", searches, g.Crowded())
		}
	}
}
