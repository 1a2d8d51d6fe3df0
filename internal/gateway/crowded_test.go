package gateway

import "testing"

func TestAGatewayIsCrowdedBeforeItRefuses(t *testing.T) {
	g := &Gateway{admission: admission{maxSearches: 100}}
	for searches := 1; g.admission.enterSearch(); searches++ {
		if g.Crowded() != (searches > 75) {
			t.Fatalf("with %d searches, crowded is %v", searches, g.Crowded())
		}
	}
}
