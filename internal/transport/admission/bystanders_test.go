package admission_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/admission"
)

// These are the ways in which a surge gets an edge server's lookups refused, though that edge asks for no more than before.

const (
	missedBystanders = "bystanders were refused"
	// slowness multiplies every cost alike, so that few requests fill the core.
	slowness = 40
)

// surge offers requests that would fill a core by themselves, beside one token's lookups that already need 70% of it.
func surge(t *testing.T, class admission.Class, account *admission.Account, cost time.Duration) {
	t.Helper()
	const calm, d, lookup = 2 * time.Second, 6 * time.Second, slowness * lookupCost
	c, edge := newCore(t), edgeToken()
	var bystanders, crowd outcome
	c.run(t,
		c.offer(int(time.Second/lookup)*7/10, calm+d, &bystanders, func() error { return c.serve(admission.Lookup, edge, 1, lookup) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(int(time.Second/(slowness*cost)), d, &crowd, func() error { return c.serve(class, account, 1, slowness*cost) })(ctx)
		})
	if crowd.answered == 0 {
		t.Fatalf("the surge was shut out: %+v", crowd)
	}
	if bystanders.refused > 0 {
		t.Errorf("%s: they came to %+v, and the surge to %+v", missedBystanders, bystanders, crowd)
	}
}

// Lookups are meant to have three quarters of a round. But a handshake has a place in each, and costs as much as eight of them.
func TestLookupsGoBeforeAFloodOfHandshakes(t *testing.T) {
	knownbug.Expect(t, missedBystanders)
	surge(t, admission.Handshake, nil, 8*lookupCost)
}

// The gate counts an update as one lookup, though its new token's signature is verified before it waits for a turn.
func TestLookupsGoBeforeAFloodOfUpdatesWithNewTokens(t *testing.T) {
	knownbug.Expect(t, missedBystanders)
	surge(t, admission.Update, nil, 3*lookupCost)
}

// Tokens of equal rate get equal shares, whichever of them has caused the overload.
func TestASteadyEdgeServerKeepsItsLookupsBesideAnothersFlood(t *testing.T) {
	knownbug.Expect(t, missedBystanders)
	surge(t, admission.Lookup, edgeToken(), lookupCost)
}
