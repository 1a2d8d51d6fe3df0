package deploy

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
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

// WatchErasures returns the record of erasures, as a publisher follows it from this folder.
func (f *Folder) WatchErasures(o operator.Operator) *erasurelog.Watch { return f.erasures().Watch(o) }

// erasuresKeyFile is only in the publisher's folder. It is a file of its own, since release 0.7.0 refuses a field that it does not know.
const erasuresKeyFile = "config/erasures.json"

// erasuresKey opens the record of erasures. Keepers take a record only from an operator, whoever holds this.
type erasuresKey struct {
	summed
	Key Secret `json:"key"`
}

func (*erasuresKey) format() string { return "keyferry erasures key 1" }

func erasuresKeyOf(operator Secret) Secret { return Options{Seed: operator[:]}.draw("erasures") }

func (d *deployment) writeErasuresKey(folder string, n *layout.Node) error {
	if n.Role != layout.Publisher {
		return nil
	}
	return durable.Save(filepath.Join(folder, erasuresKeyFile), encode(&erasuresKey{Key: erasuresKeyOf(d.secrets.Operator)}))
}

func (f *Folder) erasuresKey() ([]byte, error) {
	operator, err := f.OperatorKey()
	if err == nil {
		key := erasuresKeyOf(Secret(operator.Seed()))
		return key[:], nil
	} else if f.Credentials().Identity.Role != layout.Publisher {
		return nil, err
	}
	var held erasuresKey
	if err := load(filepath.Join(f.Dir, erasuresKeyFile), &held); err != nil {
		return nil, fmt.Errorf("%w: have an operator run 'keyferry init', and copy %s/ again", err, PublisherDir)
	}
	return held.Key[:], nil
}

func (f *Folder) erasures() *erasurelog.Folder {
	knownSize := func(log *layout.Log) (kt.Size, error) {
		size, _, err := f.knownHead(log)
		return size, err
	}
	return &erasurelog.Folder{Dir: f.Dir, Key: f.erasuresKey, KnownSize: knownSize}
}
