package past

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// oneServes is a network on which every replica but the named one is repairing.
type oneServes string

func (name oneServes) Call(_ context.Context, to, _ string, _ []byte, _ time.Duration) ([]byte, error) {
	if to != string(name) {
		return nil, api.Errorf(api.Unavailable, "%s is copying", to)
	}
	return wire.Append(nil, &protocol.PastHead{Root: kt.Hash{7}}), nil
}

func TestAnyOneReplicaGivesEveryPastHead(t *testing.T) {
	archive := must(NewArchive(prepare(t, smallShape), 0))(t)
	for _, serving := range archive.log.Replicas() {
		archive.net = oneServes(serving.Name)
		for size := kt.Size(1); size < 10; size++ {
			if moment := must(archive.Head(t.Context(), size))(t); moment.Signed.Root != (kt.Hash{7}) {
				t.Fatalf("head %d is not the one that %s has", size, serving.Name)
			}
		}
	}
}
