package simtest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The operator's attempt counts as a repeat of the thief's, and is killed before it has an outcome.
func TestARecoveryAsksAboutAKilledErasureThatFollowedAThiefs(t *testing.T) {
	knownbug.Expect(t, "got <nil>, want a refusal")
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "personal")
	trusted := r.backUp("old")
	forged, err := r.eraseOver(r.operator.Net, r.colleague(), "alice")
	r.need(err)
	o := r.operator
	r.operator.Net = watched{o.Net, func(string, *protocol.Puts) error { return o.Host.Wait(context.Background(), nil, host.Forever) }}
	o.Host.Go(func() { _ = r.eraseSparing(func() {}) })
	r.Sleep(5 * time.Second)
	r.operator.Net = o.Net
	erasureLog := r.folder.ErasureLog(r.operator)
	r.need(second(erasureLog.Browse(ctx)))
	own := slices.DeleteFunc(erasureLog.IDs(), func(id string) bool { return id == forged })[0]
	r.stop("old")
	r.withdraw(forged)
	r.refuses(stolen(r.job("new", trusted), trusted), "--erasure "+own)
}

// The owner saves, and her value moves, between the command's writes to the two logs.
func TestAnErasureKeepsAValueThatIsSavedAfterItsMarkAndMoves(t *testing.T) {
	knownbug.Expect(t, `alice is "erased", want "later"`)
	r, saved := startRescue(t, 1), false
	r.set("alice", "personal")
	o := r.operator
	o.Net = watched{o.Net, func(node string, _ *protocol.Puts) error {
		if strings.HasPrefix(node, "new-") && !saved {
			saved = true
			r.expect("alice", "erased")
			r.set("alice", "later")
			r.moveAll("old")
		}
		return nil
	}}
	_, _ = request{label: "alice", reference: "ticket"}.attempt(o, r.folder, func() {})
	r.expect("alice", "later")
}
