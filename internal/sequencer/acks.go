package sequencer

import (
	"context"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A replaced server's earlier machine may boot, and renew under its name while the replacement is cut off with a lease.
// So an acknowledgement counts only if the leader has found its process at the server's address, by a call that began
// after it last heard from any other process of that name.

// checksAtOnce bounds the handshakes of a new leader, which has every server to find.
const checksAtOnce = 32

// ack is the most that a process has acknowledged. A later process gets no lease that goes back on it.
type ack struct {
	horizon epoch.Rank
	voters  uint64
}

func (a ack) with(other ack) ack {
	return ack{max(a.horizon, other.horizon), max(a.voters, other.voters)}
}

// serverAcks is what a leader has heard under one name.
type serverAcks struct {
	ack                      // that counts
	found     uint64         // the process that needs no further check, or zero
	unchecked map[uint64]ack // by process
}

func (c *clearing) hear(leaseholders []protocol.Leaseholder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range leaseholders {
		if l.Name == "" {
			continue
		}
		server, heard := c.acks[l.Name], ack{l.Horizon, l.Voters}
		if l.Sender == server.found || l.Sender == 0 { // release 0.7.0 names no process
			server.ack = server.with(heard)
		} else {
			if server.found = 0; server.unchecked == nil {
				server.unchecked = map[uint64]ack{}
			}
			server.unchecked[l.Sender] = heard.with(server.unchecked[l.Sender])
		}
		c.acks[l.Name], c.voterAcks[l.Incarnation] = server, max(c.voterAcks[l.Incarnation], l.Voters)
	}
}

// keepCheckingAcks calls the servers whose acknowledgements a move needs, until ctx ends.
func (l *leader) keepCheckingAcks(ctx context.Context) {
	c, revision := &l.clearing, l.env.Revision()
	for host.Sleep(ctx, l.env.Host, l.env.Log().Period/clearingsPerEpoch) == nil {
		if now := l.machine.view(); now.Last().Final || now.Move().Marks.Successor == (kt.Hash{}) {
			continue
		}
		latest := l.env.Revision()
		names := c.toCheck(latest != revision)
		revision = latest
		_ = host.Each(l.env.Host, len(names), checksAtOnce, func(i int) error { // a server that was not found renews again
			l.checkAcks(ctx, names[i])
			return nil
		})
	}
}

// toCheck names the servers with acknowledgements that do not count yet. New files may have moved any server.
func (c *clearing) toCheck(newFiles bool) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.acks)) {
		server := c.acks[name]
		if newFiles {
			server.found = 0
			c.acks[name] = server
		}
		if server.unchecked != nil {
			names = append(names, name)
		}
	}
	return names
}

func (l *leader) checkAcks(ctx context.Context, name string) {
	c := &l.clearing
	c.mu.Lock()
	before := c.acks[name]
	c.acks[name] = serverAcks{ack: before.ack}
	c.mu.Unlock()
	found, err := l.node.Roster().Identify(ctx, name)
	heard, asked := before.unchecked[found]
	if !asked {
		l.env.Logger.Debug("a server's acknowledgement does not count, since its process is not at its address", "server", name, "error", err)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	server := c.acks[name]
	server.ack = server.with(heard)
	if _, again := server.unchecked[found]; len(server.unchecked) == 0 || again && len(server.unchecked) == 1 {
		server = serverAcks{ack: server.with(server.unchecked[found]), found: found}
	}
	c.acks[name] = server
}
