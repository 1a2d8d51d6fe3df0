package node

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
)

func (n *node) newTokenSource() *token.Source {
	path := filepath.Join(n.Data, token.ProviderKeysFile)
	return token.NewSource(token.SourceOptions{
		Logger: n.Logger, Metrics: n.metrics, Memory: memoryPlan(n.folder.Resources(n.self.Name)).tokens(),
		Load: func() ([]byte, error) { return os.ReadFile(path) },
		Save: func(content []byte) error { return durable.Update(n.data, token.ProviderKeysFile, content) },
	})
}

// followTokens puts the folder's policy for tokens in force, if the node serves phones.
func (n *node) followTokens(ctx context.Context) error {
	if n.tokens == nil {
		return nil
	}
	return n.tokens.Follow(ctx, n.folder.TokenPolicy())
}

const peerKeysInterval = time.Second

// watchTokenKeys takes a server that lacks the token keys out of its balancer's pool, for as long as a peer serves with them.
// If none does it stays, since the operator's own tokens still work.
func (n *node) watchTokenKeys(ctx context.Context) {
	for turn := rand.IntN(1 << 20); host.Sleep(ctx, host.OS{}, peerKeysInterval) == nil; {
		found := false
		if n.tokens.LacksKeys() {
			if peers := n.otherEntrances(); len(peers) > 0 {
				u, err := deploy.Vitals.Call(ctx, n.folder.Net(), peers[turn%len(peers)].Name, &rpc.None{}, peerKeysInterval)
				found = err == nil && u.Ready && !u.LacksTokenKeys
			}
		}
		if n.peerHasKeys.Store(found); !found {
			turn++
		}
	}
}

// otherEntrances returns the servers that phones could call in place of this one.
func (n *node) otherEntrances() (peers []*layout.Node) {
	isSelf := func(server *layout.Node) bool { return server.Process() == n.self.Name }
	for _, log := range n.folder.Layout().Logs {
		if all := log.Entrances(); slices.ContainsFunc(all, isSelf) {
			peers = append(peers, slices.DeleteFunc(slices.Clone(all), isSelf)...)
		}
	}
	return peers
}
