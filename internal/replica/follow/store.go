package follow

import (
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// Store is what a Follower keeps in step with its log: a replica's files, or a lookup server's memory.
// Package store says what each method does.
type Store interface {
	Cursor() epoch.Cursor
	Chain() kt.Hash
	Head() *epoch.Head
	Log() kt.LogReader
	Err() error

	Apply(*epoch.Epoch) error
	Confirm(*epoch.Head) error
	Run(context.Context) error
	Close() error
}

// Storage is where a Follower's Store comes from.
type Storage interface {
	// Open fails with ErrEmpty if there is nothing to open, or to start from, until Copy has succeeded.
	Open() (Store, error)
	// Copy replaces all that there is with a copy from another cell.
	Copy(ctx context.Context, from *layout.Cell) error
	// Share returns the records that the store holds, or nil if it holds all of its partitions'.
	Share() *epoch.Share
}

// ErrEmpty reports that a Storage needs a copy, through no fault.
var ErrEmpty = errors.New("there is no store yet")

// Files is the Storage of a replica.
type Files struct {
	Env     *role.Env
	Locator *cell.Locator
	Budget  int64
	Workers int
}

func (f Files) config() store.Config {
	place := f.Locator.Place()
	return store.Config{
		Bits: place.Log.PartitionBits, Range: place.Self.Partitions,
		Budget: f.Budget, Workers: f.Workers, Lean: len(place.Log.Lookups) > 0,
	}
}

// Open implements Storage.
func (f Files) Open() (Store, error) { return store.Open(f.Env.Host, f.Env.Disk, f.config()) }

// Copy implements Storage.
func (f Files) Copy(ctx context.Context, from *layout.Cell) error {
	if err := store.Wipe(f.Env.Disk); err != nil {
		return fmt.Errorf("%w: %w", ErrCannotCopy, err)
	}
	config := f.config()
	return store.Clone(ctx, f.Env.Host, f.Env.Net, f.Env.Disk, config, from.Holders(config.Range))
}

// Share implements Storage.
func (Files) Share() *epoch.Share { return nil }

// ErrCannotCopy marks a failure of Copy that no other cell would mend. It stops the Follower.
var ErrCannotCopy = errors.New("no copy can be made")
