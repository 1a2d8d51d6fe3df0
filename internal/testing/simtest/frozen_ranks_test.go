package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The voters crash while an epoch that advances the fence awaits its head. A dead server may stop the move, but no update.
func TestNoAccountStaysFrozenAfterMostVotersRestartInAMove(t *testing.T) {
	knownbug.Expect(t, "accounts stay frozen")
	c, labels := movingAtFive(t, 1, 1, 1)
	c.Machine("old-lookup-1").PowerCut()
	voters := c.machinesCalled([]string{"old-b-1", "old-c-1"})
	for _, m := range voters {
		m.Kill()
	}
	c.Sleep(3 * time.Second)
	restartAll(voters)
	c.Sleep(2 * c.Layout.Log("old").IdleLease)
	marks := status(c, protocol.SequencerStatus, c.leader("old").Name).Move.Marks
	frozen := slices.DeleteFunc(labels, func(label string) bool { return c.rankOf(label) < marks.Swept || c.rankOf(label) >= marks.Fenced })
	frozen = slices.DeleteFunc(frozen, func(label string) bool { return second(c.save(c.newPhone(), label)) == nil })
	if len(frozen) > 0 {
		t.Errorf("%d accounts stay frozen", len(frozen))
	}
}
