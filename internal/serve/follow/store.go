package follow

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// Store is what a Follower keeps in step with its log: a replica's files, or a lookup server's.
// Package store says what each method does.
type Store interface {
	Range() epoch.Range
	FeedRange() epoch.Range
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

// Storage is where a Follower's Store comes from. It is Files or a Loader.
type Storage interface {
	// Open fails with ErrEmpty if there is nothing to open, or to start from, until Copy has succeeded.
	Open() (Store, error)
	// Share returns the records whose writes the next pull must bring, or nil for all of its partitions'.
	Share() *epoch.Share
}

// Loader is a Storage that keeps nothing that the log depends on.
type Loader interface {
	Storage
	// Copy replaces whatever is missing, wrong or left behind with a copy from some replicas, which may be of several cells.
	Copy(ctx context.Context, from *layout.Cell) error
	// Head returns the latest signed head in files that could not be opened, or nil.
	Head() *epoch.Head
}

// ErrEmpty reports that a Storage needs a copy, through no fault.
var ErrEmpty = errors.New("there is no store yet")

// Files is the Storage of a replica.
type Files struct {
	Env     *role.Env
	Locator *cell.Locator
	Budget  int64
	Cache   int64 // see store.Config
	Striped bool  // its cell serves one stripe of the keys to the others: see cell.Place.Stripe
	Cores   int
	Window  time.Duration // the log's, for monitoring
}

func (f Files) config() store.Config { return f.configAt(f.Locator.Place()) }

func (f Files) configAt(place *cell.Place) store.Config {
	step := f.Env.Scheduler.Steps(func() bool { return false })
	config := store.Config{
		Bits: place.Log.PartitionBits, Range: place.Self.Partitions, Budget: f.Budget, Cache: f.Cache, Workers: (f.Cores + 1) / 2, Window: f.Window,
		Pace: func(int) error { step(); return nil },
	}
	// An epoch's work comes all at once. Where phones' lookups must go on beside it, it gets only half of the cores.
	if !place.Log.AnswersPhones(place.Own()) {
		config.SpareWorkers = f.Cores - config.Workers
	}
	if f.Striped {
		config.Stripe = place.Stripe()
	}
	return config
}

// Open implements Storage.
func (f Files) Open() (Store, error) { return store.OpenToReshard(f.Env.Host, f.Env.Disk, f.config()) }

// Share implements Storage.
func (Files) Share() *epoch.Share { return nil }

// ErrCannotCopy marks a failure of Copy that no other cell would mend. It stops the Follower.
var ErrCannotCopy = errors.New("no copy can be made")
