package rpc

import (
	"context"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
)

// longerBlob is blob as a later release might have it.
type longerBlob struct {
	blob
	hint uint64
}

func (b *longerBlob) Code(c *wire.Codec) {
	if b.blob.Code(c); !c.Reading() || c.Unread() > 0 {
		wire.Uint(c, &b.hint)
	}
}

func TestAFieldFromALaterReleaseIsPassedOver(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	got, err := Method[longerBlob, longerBlob](echo).Call(t.Context(), c, "server", &longerBlob{blob("hello"), 7}, patience)
	if err != nil || string(got.blob) != "hello" || got.hint != 0 {
		t.Errorf("a later caller got %v and %v", got, err)
	}

	later := Method[longerBlob, longerBlob]{Name: "later", Callers: []layout.Role{layout.Replica}}
	later.Handle(r.server.Mux, func(_ context.Context, b *longerBlob) (*longerBlob, error) { return &longerBlob{b.blob, 7}, nil })
	answer, err := Method[blob, blob](later).Call(t.Context(), c, "server", new(blob("hello")), patience)
	if err != nil || string(*answer) != "hello" {
		t.Errorf("a later server gave %v and %v", answer, err)
	}
	if _, err := c.Call(t.Context(), "server", echo.Name, []byte{5, 'h'}, patience); !api.Is(err, api.Invalid) {
		t.Errorf("a request that was cut short gave %v", err)
	}
}

func TestAnUnknownCallIsToldFromOneThatFailed(t *testing.T) {
	r := newRig(t)
	c, added := r.client(r.enrol(peerID)), Method[None, None]{Name: "echo-2", Callers: []layout.Role{layout.Replica}}
	_, err := added.Call(t.Context(), c, "server", &None{}, patience)
	if refusal := api.AsError(err); !added.Unknown(err) || refusal.Code != api.Unavailable || refusal.Message != "this node does not answer echo-2" {
		t.Errorf("an unknown call gave %v, and later releases rely on those very words", err)
	}
	added.Handle(r.server.Mux, func(context.Context, *None) (*None, error) { return nil, errUnknown("another") })
	if _, err := added.Call(t.Context(), c, "server", &None{}, patience); err == nil || added.Unknown(err) {
		t.Errorf("a call that ran and failed gave %v", err)
	}
}
