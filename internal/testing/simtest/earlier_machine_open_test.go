package simtest

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const passedTheReplacement = "the move waits for [], not for old-d-1"

// namingNoSender sends renewals as a server or a relay of release 0.7.0 does.
type namingNoSender struct{ rpc.Network }

func (n namingNoSender) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if renewal := new(protocol.Renewal); method == protocol.Renew.Name && wire.Parse(request, renewal) == nil {
		for i := range renewal.Leaseholders {
			renewal.Leaseholders[i].Sender = 0
		}
		request = wire.Append(nil, renewal)
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

func TestAnEarlierMachineOfRelease070AcknowledgesForNoReplacement(t *testing.T) {
	knownbug.Expect(t, passedTheReplacement)
	c, dead, _ := replaceDeadFollower(t)
	c.Net.Intercept = func(m sim.Message) bool { return m.From == dead || m.From.Name != dead.Name }
	dead.Start(func(ctx context.Context, env *role.Env) error {
		env.Net = namingNoSender{env.Net}
		return c.program(ctx, env)
	})
	c.Sleep(2 * time.Second)
	c.expectAMoveToWaitFor(dead.Name)
}

func TestAnEarlierMachineDoesNotReleaseAReplacementThatWasRemoved(t *testing.T) {
	knownbug.Expect(t, passedTheReplacement)
	removeBesideAnEarlierMachine(t, true)
}

func TestAMoveWaitsForARemovedReplacementWhoseEarlierMachineIsKilled(t *testing.T) {
	removeBesideAnEarlierMachine(t, false)
}

func removeBesideAnEarlierMachine(t *testing.T, resigns bool) {
	c, dead, _ := replaceDeadFollower(t)
	c.Net.Intercept = func(m sim.Message) bool { return m.From == dead || m.From.Name != dead.Name }
	stop := c.startStoppable(dead)
	c.Sleep(2 * time.Second)
	c.changeOld(func(l *layout.Log) { l.Cells = l.Cells[:3] })
	if c.Sleep(2 * time.Second); resigns {
		stop()
	} else {
		dead.Kill()
	}
	c.expectAMoveToWaitFor(dead.Name)
}
