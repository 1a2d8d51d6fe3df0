package deploy

import (
	"context"
	"strings"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// ConfirmKeepers must follow the confirmation of a record. It fails unless enough keepers to confirm one say that
// they have no later revision than the folder.
//
// A keeper that a later revision adds copies the set once, from keepers that have that revision. If those had it before
// they stored the record, the new keeper would lack the record, and still claim to have them all.
func (f *Folder) ConfirmKeepers(ctx context.Context) error {
	policy := retry.Policy{Pause: erasurelog.KeeperPatience / 10, Patience: erasurelog.KeeperPatience, If: func(err error) bool { return api.Is(err, api.Unfinished) }}
	return retry.Run(ctx, host.OS{}, policy, func(int) error {
		return f.checkKeepers(func(keeper string) (*Usage, error) { return Vitals.Call(ctx, f.Net(), keeper, &rpc.None{}, askLimit) })
	})
}

func (f *Folder) checkKeepers(ask func(keeper string) (*Usage, error)) error {
	var mu sync.Mutex
	current := erasures.Answers{}
	err := eachNode(erasures.Keepers(f.Layout()), func(n *layout.Node) (refusal error) {
		if usage, err := ask(n.Name); err == nil {
			mu.Lock()
			defer mu.Unlock()
			current[n.Name], refusal = erasures.Standing{}, f.CheckNode(n.Name, usage)
		}
		return refusal
	})
	if silent := current.Missing(f.Layout()); err == nil && len(silent) > 0 {
		return api.Errorf(api.Unfinished, "cannot tell whether %s knows every node that must store the record of erasures, since these did not tell their revision: %s", f.Dir, strings.Join(silent, ", "))
	}
	return err
}

// ErasureLog returns the record of erasures, as an operator reaches it from this folder.
func (f *Folder) ErasureLog(o operator.Operator) *erasurelog.Log { return f.erasures().Open(o) }

func (f *Folder) erasures() *erasurelog.Folder {
	key := func() ([]byte, error) {
		operator, err := f.OperatorKey()
		if err != nil {
			return nil, err
		}
		key := Options{Seed: operator.Seed()}.draw("erasures")
		return key[:], nil
	}
	knownSize := func(log *layout.Log) (kt.Size, error) {
		size, _, err := f.knownHead(log)
		return size, err
	}
	return &erasurelog.Folder{Dir: f.Dir, Key: key, KnownSize: knownSize}
}
