package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/token"
)

func TestASearchsTermsReachTheBackend(t *testing.T) {
	r := newRig(t, 1<<30, func(_ context.Context, q *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: fmt.Append(out, q.Within > 0 && q.Within <= 20*time.Second, q.Attempt, q.Direct)}, nil
	}).piped(false)
	reply := must(r.send(api.Request{Op: api.OpSearch, Within: 20 * time.Second, Attempt: 2, Direct: true}))
	if got := string(reply.Body); got != "true 2 true" {
		t.Errorf("the backend got %s", got)
	}
}
