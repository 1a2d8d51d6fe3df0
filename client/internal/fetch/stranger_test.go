package fetch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// A full server can refuse a handshake only by closing its connection, and each try of an anonymous request is one more.
// So that refusal should bring about as few tries as a refusal for load does.
func TestAnAnonymousRequestRestsAfterAClosedConnection(t *testing.T) {
	knownbug.Expect(t, "closed connections brought")
	triesUntilRoom := func(refusal api.Code) int64 {
		var tries atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			full := func(_ string, request *api.Request) (*api.Reply, error) {
				request.Connecting()
				if time.Sleep(10 * time.Millisecond); time.Since(began) > 200*time.Millisecond {
					return new(api.Reply), nil
				}
				tries.Add(1)
				return nil, api.Errorf(refusal, "full")
			}
			n := New(Options{Transport: transportFunc(full), Runtime: clock.System(), ReadPatience: 750 * time.Millisecond})
			log := Log{URLs: []string{"a", "b", "c"}, Refused: func(_ time.Duration, last error) error { return last }}
			for range 100 { // which evens out the jitter
				began = time.Now()
				if _, err := n.Stranger(t.Context(), log).Send(t.Context(), &api.Request{Op: api.OpDistinguished, Anonymous: true}); err != nil {
					t.Fatal(err)
				}
			}
		})
		return tries.Load()
	}
	if closed, told := triesUntilRoom(api.Unavailable), triesUntilRoom(api.Overloaded); closed > 2*told {
		t.Errorf("closed connections brought %d tries, and refusals for load %d", closed, told)
	}
}
