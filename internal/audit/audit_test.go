package audit

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func extensionOf(log *kttest.Log, size kt.Size) protocol.Extension {
	source, _ := log.Readers(nil)
	return protocol.Extension{Head: log.Head(), From: kt.ReadLogFrontier(source.Log, size).Heads, Proof: kt.ProveLog(nil, source.Log, size, log.Size(), nil)}
}

func TestOnlyAProvenExtensionIsTaken(t *testing.T) {
	honest := kttest.New(kt.Ed25519, 1, time.Hour)
	honest.Advance(5, time.Second)
	other := honest.Fork()
	held := honest.Commit(time.Second)
	honest.Advance(5, time.Second)
	other.Advance(6, 2*time.Second)

	var shown protocol.Extension
	w := sim.New(t, 1)
	w.Add(layout.Identity{Name: "replica", Role: layout.Replica}).Start(func(ctx context.Context, env *role.Env) error {
		protocol.Extend.Handle(env.Mux, func(context.Context, *kt.Size) (*protocol.Extension, error) { return &shown, nil })
		return env.Host.Wait(ctx, nil, host.Forever)
	})
	w.Sleep(time.Second)
	a, err := New(w.Operator, honest.Config)
	if err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(){
		"":               func() {},
		"another branch": func() { shown = extensionOf(other, held.Size) },
		"another head":   func() { shown.Head = other.Head() },
		"no signature":   func() { shown.Head.Signature = nil },
		"no frontier":    func() { shown.From = nil },
		"no proof":       func() { shown.Proof = nil },
	} {
		shown = extensionOf(honest, held.Size)
		spoil()
		if next, err := a.extend(t.Context(), "replica", held); (err == nil) != (name == "") || (next.Head.Root == honest.Head().Root) != (name == "") {
			t.Errorf("%q gave size %d: %v", name, next.Head.Size, err)
		}
	}
}
