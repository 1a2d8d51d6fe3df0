package erasure

import (
	"context"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
)

// Unrecorded counts those of some labels for which no later log records an erasure from the log of
// the replica that env names. It needs no disk, and the replica need not run.
func Unrecorded(ctx context.Context, env *role.Env, hashes []epoch.LabelHash) (int, error) {
	left := &unrecorded{}
	for _, hash := range hashes {
		(*left)[hash] = true
	}
	err := NewReader(env, cell.Locate(env)).sync(ctx, left)
	return len(*left), err
}

type unrecorded map[epoch.LabelHash]bool

// Withhold implements Target.
func (u *unrecorded) Withhold(_ context.Context, hashes []epoch.LabelHash) error {
	for _, hash := range hashes {
		delete(*u, hash)
	}
	return nil
}
