package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A repair takes the folder to a recent head. It keeps each partition that is sound and that some
// journal can bring that far, and copies the others. Whenever it stops, the folder holds all that it
// did before, or something later. The README has the rules.

// ErrUnusable marks a failure of Repair that is the folder's or its disk's, so no other replica would mend it.
var ErrUnusable = errors.New("the data folder cannot be used")

// Sources are the nodes that a repair may call.
type Sources struct {
	Net rpc.Network
	// Replicas are asked what they have, whatever the layout gives them. Of those that have come
	// equally far, the first is preferred.
	Replicas []*layout.Node
	// Sequencers give the last epochs, if no replica has them.
	Sequencers []*layout.Node
	// Cell is the replica's own, which has the new holders of the partitions that it gives up.
	Cell *layout.Cell
	// VerifyHead checks a signature.
	VerifyHead func(kt.SignedRoot) error
}

// copier takes partitions and their epochs from other nodes.
type copier struct {
	Sources
	donors  Donors
	sources []source    // any that is the folder itself comes last
	folder  donor       // answers for that source
	head    *epoch.Head // that partitions are brought to
}

// repair is one attempt.
type repair struct {
	*Salvage
	copier
	config Config // of the store that this step makes

	owed   kt.Size          // epochs that it must reach, for a replica that hands it partitions
	floor  kt.Size          // of the head, once the epoch after an earlier head has been found in no journal
	log    *logfile.Builder // the next file of the log tree
	sizes  []kt.Size        // of each partition's files, or zero if they are damaged
	tried  [][]string       // the sources that each partition has been copied from
	pinned []string
	gained []epoch.Partition // of which the folder had nothing when the attempt began
	cuts   []epoch.Partition // at which a stretch must start, besides the edges of the sources' ranges
}

// Repair makes one attempt at a store with the Salvage's configuration. In a re-cut it may make one of
// other partitions first, which Open refuses, and a new Salvage then takes further. After an error
// other than ErrUnusable, which says what it waits for, it may be called again, and goes on from
// where it was. After success the Salvage must be closed.
func (s *Salvage) Repair(ctx context.Context, from Sources) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.loans.recall(s.host.Uptime() - loanIdle)
	r := &repair{Salvage: s, copier: copier{Sources: from, donors: s.failing.next(s.host, from.Net), folder: s}, config: s.config}
	err := errors.Join(r.step(ctx), r.dropLog())
	s.failing.note(err)
	if isDiskError(err) {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return err
}

// run makes a store of a range that covers all that the folder has, or leaves it to Open to finish the last drop.
func (r *repair) run(ctx context.Context, target epoch.Range) error {
	if r.config.Range = target; r.wantedFor != target {
		r.wanted, r.wantedFor = 0, target
	}
	if r.canNarrow() {
		return nil
	}
	if r.guessedAt > 0 && r.host.Uptime()-r.guessedAt >= fullRest {
		r.wanted, r.guessedAt = 0, 0
	}
	err := r.gather(ctx)
	if err == nil {
		unfinished := r.finish(ctx)
		if !errors.Is(unfinished, errNoFeed) || !slices.ContainsFunc(r.sources, func(s source) bool { return s.heads() > r.head.Size() }) {
			return unfinished
		}
		// No journal has all of the epoch after the head. But a later head settles that epoch, so a store at that head needs no vote on it.
		r.floor = r.head.Size() + 1
		if err = r.gather(ctx); err == nil {
			return r.finish(ctx)
		}
	}
	if err = errors.Join(err, r.abandonGains(ctx), r.dropLog()); isDiskError(err) || !r.journalIsInTheWay() {
		return err
	}
	return r.emptyJournal(ctx, err)
}

// isDiskError tells this machine's failures from a donor's, which arrive as text.
func isDiskError(err error) bool {
	return errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError))
}

// gather brings the log tree and every partition of the range to one head.
func (r *repair) gather(ctx context.Context) error {
	if err := r.needRoom(r.wanted); err != nil {
		return err
	}
	r.sizes, r.tried = make([]kt.Size, r.config.Range.Len()), make([][]string, r.config.Range.Len())
	replicas := r.failing.others(r.Replicas)
	for first := r.floor == 0; ; first = false {
		missing, err := r.checkAll()
		if err != nil {
			return err
		}
		// These come before any partition is brought forward, so that the old store stays whole meanwhile.
		if first {
			r.gained = slices.DeleteFunc(r.gains(), func(p epoch.Partition) bool { return slices.Contains(missing, p) })
			missing = slices.Sorted(slices.Values(slices.Concat(missing, r.gained)))
		}
		r.sources = append(r.donors.survey(ctx, replicas), source{stock: r.stock()})
		replicas = r.peers()
		if err := r.needDonors(missing); err != nil {
			return err
		}
		if err := r.chooseHead(); err != nil {
			return err
		}
		if err := r.copyLog(ctx); err != nil {
			return err
		}
		if len(missing) == 0 {
			if missing, err = r.advanceAll(ctx); err != nil {
				return err
			}
		}
		if len(missing) == 0 {
			return nil
		}
		if r.needDonors(missing) != nil && r.cutAround(missing) {
			continue
		}
		if err := r.fetchAll(ctx, missing); err != nil {
			return err
		}
	}
}

// peers names the other replicas that answered.
func (r *repair) peers() (names []string) {
	for _, s := range r.sources[:len(r.sources)-1] {
		names = append(names, s.name)
	}
	return names
}

func (r *repair) index(p epoch.Partition) int { return int(p - r.config.Range.First) }

// checkAll returns the partitions whose files are damaged.
func (r *repair) checkAll() (damaged []epoch.Partition, err error) {
	names, err := ownFiles(r.disk)
	if err != nil {
		return nil, err
	}
	sound := make([]bool, len(r.sizes))
	err = host.Each(r.host, len(sound), r.config.hashers(r.Head(), r.config.Workers), func(i int) (err error) {
		r.sizes[i], sound[i], err = r.check(r.config.Range.First+epoch.Partition(i), names)
		return err
	})
	for i := range sound {
		if !sound[i] {
			damaged = append(damaged, r.config.Range.First+epoch.Partition(i))
		}
	}
	return damaged, err
}

// chooseHead takes the latest head up to which the sources hold every partition, or the first
// beyond that which covers all that the folder has.
func (r *repair) chooseHead() error {
	least := max(max(r.owed, 2)-1, r.floor, r.Cursor().Heads, slices.Max(r.sizes), reach(r.sources, r.config.Range))
	if r.head != nil { // the log tree has come that far
		if least = max(least, r.head.Size()); least > r.head.Size() {
			r.head = nil
		}
	}
	for _, s := range r.sources {
		if s.heads() >= least && (r.head == nil || s.heads() < r.head.Size()) && r.VerifyHead(s.head.Signed()) == nil {
			r.head = s.head
		}
	}
	if r.head == nil {
		return fmt.Errorf("no replica that answers has reached size %d", least)
	}
	return nil
}

// finish starts the journal afresh at the head. An epoch that was voted on goes into it too.
func (r *repair) finish(ctx context.Context) error {
	var pending []epoch.Epoch
	if max(r.Cursor().Epochs, r.owed) > r.head.Size() {
		e, err := r.pendingEpoch(ctx)
		if err != nil {
			return err
		}
		pending = append(pending, *e)
	}
	if err := r.commitLog(); err != nil {
		return err
	}
	if err := journal.Restart(r.disk, r.head, pending); err != nil {
		return err
	}
	return writeManifest(r.disk, r.config)
}
