package protocol

import (
	"context"
	"reflect"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// fixedAnswer is a network on which every call gets the same bytes.
type fixedAnswer string

func (a fixedAnswer) Call(context.Context, string, string, []byte, time.Duration) ([]byte, error) {
	return []byte(a), nil
}

func TestTheTokenKeysOfASequencerOf050AreUnderstood(t *testing.T) {
	got, err := TokenKeys.Call(t.Context(), fixedAnswer(`{"revision":3,"keys":["ab"]}`), "sequencer", &rpc.None{}, time.Second)
	if want := (&TokenKeysAnswer{Revision: 3, Keys: []tokenkey.ID{"ab"}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
