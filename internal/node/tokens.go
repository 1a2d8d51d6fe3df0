package node

import (
	"context"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/platform/durable"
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
