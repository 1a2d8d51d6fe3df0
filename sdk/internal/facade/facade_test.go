package facade

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func TestEachErrorHasItsKind(t *testing.T) {
	lie := &client.MisbehaviorError{Lie: client.LieFork, Evidence: []byte("two heads")}
	refused := &client.RefusedError{RetryAfter: 2 * time.Second, Err: api.Errorf(api.Unfinished, "not yet")}
	unknown := fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, lie)
	for err, want := range map[error]string{
		lie: Misbehavior, refused: Refused, unknown: OutcomeUnknown, &client.ConflictError{}: Conflict,
		client.ErrUnsupported: Unsupported, client.ErrState: State, client.ErrLocked: State, client.ErrErased: Rejected,
		client.ErrNotSaved: State, api.Errorf(api.Misbehaved, "unsigned"): Rejected, api.Errorf(api.Conflict, "unsigned"): Rejected,
		client.ErrPaused: Paused, context.Canceled: Cancelled, errors.New("no route"): Refused, api.Errorf(api.Forbidden, "no"): Rejected,
	} {
		if got := Explain(fmt.Errorf("wrapped: %w", err)).Kind; got != want {
			t.Errorf("%v is %q, want %q", err, got, want)
		}
	}
	if f := Explain(unknown); f.Lie != string(client.LieFork) || string(f.Evidence) != "two heads" {
		t.Errorf("the cause is lost: %+v", f)
	}
	if f := Explain(refused); f.RetryAfterMs != 2000 {
		t.Errorf("the hint is lost: %+v", f)
	}
}

func TestAnErrorKeepsWhatIsKnownOfIt(t *testing.T) {
	if f := Explain(&client.MisbehaviorError{Unproven: true, Label: []byte("bea")}); !f.Unproven || string(f.Label) != "bea" {
		t.Errorf("an alarm is %+v", f)
	}
	if f := Explain(&client.ConflictError{MaybeSaved: true}); !f.MaybeSaved {
		t.Errorf("a conflict is %+v", f)
	}
	if f := Explain(&client.LabelError{Label: []byte("alice"), Err: api.Errorf(api.Forbidden, "no")}); f.Kind != Rejected || string(f.Label) != "alice" {
		t.Errorf("a label's error is %+v", f)
	}
}

func TestMalformedArgumentsAreInvalid(t *testing.T) {
	hash := strings.Repeat("ab", 32)
	for i, err := range []error{
		second(Pin("ab", 1, hash)), second(Pin(hash, 0, hash)), second(Pin(hash, 1, hash+"x")),
		second(Version(-1)), second(Version(1 << 32)), second(DeviceKey(make([]byte, 64))),
	} {
		if !api.Is(err, api.Invalid) {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestAFailureNamesALabelOnlyIfItIsAboutThatOne(t *testing.T) {
	unchecked := func(label string) error { return &client.LabelError{Label: []byte(label), Err: client.ErrNoToken} }
	for want, err := range map[string]error{
		"":      errors.Join(unchecked("alice"), unchecked("bea")),
		"alice": errors.Join(unchecked("alice"), unchecked("alice")),
		"carol": errors.Join(unchecked("alice"), &client.MisbehaviorError{Label: []byte("carol")}),
	} {
		if got := Explain(err).Label; string(got) != want {
			t.Errorf("got the label %q, want %q", got, want)
		}
	}
}

func TestAFailedTokenSourceIsNotAskedAgainAtOnce(t *testing.T) {
	if f := Explain(fmt.Errorf("%w: 503", client.ErrNoToken)); f.Kind != Refused || f.Code != "no-token" || f.RetryAfterMs < 1000 {
		t.Errorf("got %+v", f)
	}
}
