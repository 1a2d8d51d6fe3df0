package keyferry

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/sdk/internal/facade"
)

func TestAStateInUseIsToldFromADamagedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first, err := openState(path)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	_, err = openState(path)
	if f := facade.Explain(err); f.Kind != facade.State || f.Code != "locked" {
		t.Errorf("got %+v", f)
	}
}

// slowTokens is an account service that takes a minute.
type slowTokens struct{}

func (slowTokens) LookupToken() (string, error) {
	time.Sleep(time.Minute)
	return "token", nil
}

func (s slowTokens) OwnerToken([]byte) (string, error) { return s.LookupToken() }

func TestACallThatEndsStopsWaitingForItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, call := NewOptions(nil, "", slowTokens{}), NewCall()
		time.AfterFunc(time.Second, call.Cancel)
		if _, err := o.token(call.context(), []byte("alice")); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled call got %v", err)
		}
		if token, err := o.token(t.Context(), nil); token != "token" || err != nil {
			t.Errorf("got %q, %v", token, err)
		}
	})
}
