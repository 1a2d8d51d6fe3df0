package sequencer

import (
	"context"
	"errors"
	"math"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// At most two epochs cannot be trimmed, the open one and the one that awaits its head.
// So a bound on an epoch is also a bound on the Raft log, however long the cells stall.
const (
	// An epoch has room for between these many bytes, as the sequencer's memory allows.
	smallestEpoch, largestEpoch = 4 << 20, 64 << 20
	// minBulkBytes is the least room that bulk writes are left, if the epoch has that much for them.
	minBulkBytes = 4 << 20
	// bulkWrites is the size from which a batch waits for a slot and counts as bulk, unless it is of users' updates.
	bulkWrites = 64
	// largeBatch is the bytes from which any other batch may not take the last of an epoch.
	largeBatch = 64 << 10
	// bulkInFlight is how many such batches may be on their way through Raft. An update, the end of an epoch and
	// a lease all wait for those, so the rest wait outside, and the move goes at the pace that the sequencers bear.
	bulkInFlight = 8
	// roundsPerEpoch is about how many rounds of Raft carry small batches. Waiting for one costs a
	// write nothing, since the end of the epoch takes it along.
	roundsPerEpoch = 25
)

// epochBytes returns the room in an epoch. The two that cannot be trimmed are a sequencer's work in progress.
func epochBytes(env *role.Env) int {
	return int(min(max(env.Scheduler.Memory()/2, smallestEpoch), largestEpoch))
}

// intake decides whether the open epoch has room. It lowers the share of bulk writes while the
// cells need more than a period for an epoch, so that heads stay on time when movers push too hard.
type intake struct {
	room int // bytes in an epoch
	bulk *host.Slots

	mu       sync.Mutex
	proposed int // bytes on their way through Raft
	withheld int // of maxBulkBytes
	pending  int // bytes in the epoch that awaits its head
	borne    int // the most bytes that have lately had their head on time
}

func newIntake(env *role.Env) *intake {
	return &intake{room: epochBytes(env), bulk: host.NewSlots(env.Host, bulkInFlight, math.MaxInt)}
}

// maxBulkBytes keeps a quarter of each epoch for users' updates.
func (in *intake) maxBulkBytes() int { return in.room / 4 * 3 }

// reserve reports whether a batch fits. If so, the caller must release it once it is applied.
func (in *intake) reserve(open, bytes int, bulk bool) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	limit := in.room
	if bulk {
		limit = in.maxBulkBytes() - in.withheld
	} else if bytes > largeBatch { // a few large values, which must leave something for ordinary updates
		limit -= in.room / 16
	}
	if open+in.proposed+bytes > limit {
		return false
	}
	in.proposed += bytes
	return true
}

func (in *intake) release(bytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.proposed -= bytes
}

func (in *intake) ended(bytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.pending = bytes
}

// headed sets the share of bulk writes. A head is often late because some machine has stalled, which no smaller epoch
// would mend. So the share stays above what the cells have lately borne, and only further late heads take it below that.
func (in *intake) headed(late bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	share := in.maxBulkBytes() - in.withheld
	if !late {
		share, in.borne = share+share/8, max(in.pending, in.borne-in.borne/16)
	} else if in.pending > minBulkBytes { // a small epoch was late for some other reason
		share, in.borne = min(share, max(in.pending*3/4, in.borne)), in.borne*3/4
	}
	in.withheld = in.maxBulkBytes() - min(max(share, minBulkBytes), in.maxBulkBytes())
}

func (l *leader) submit(ctx context.Context, batch *protocol.Submission) (*protocol.Verdicts, error) {
	if err := l.serving(); err != nil {
		return nil, err
	}
	writes := &batch.Writes
	updates := batch.Class == protocol.UserUpdates || len(batch.TokenKeys) > 0 // release 0.6.1 marks updates only by their keys
	queued := !updates && len(*writes) >= bulkWrites
	if queued {
		if l.intake.bulk.Take(ctx, l.env.Log().Period) != nil {
			return nil, l.shed(writes, "the sequencers are at capacity")
		}
		defer l.intake.bulk.Release()
	}
	command := state.AppendCommand(nil, &state.Submit{Writes: *writes})
	if len(command) > protocol.MaxSubmit+submitOverhead {
		return nil, api.Errorf(api.TooLarge, "a batch of writes exceeds %d bytes", protocol.MaxSubmit)
	}
	now := l.machine.view()
	if now.Last().Final {
		return now.AfterSeal(len(*writes)), nil // a sealed log is never trimmed, so it must not grow
	}
	if !l.intake.reserve(now.openBytes, len(command), queued || batch.Class == protocol.BulkWrites) {
		return nil, l.shed(writes, "the open epoch is full")
	}
	defer l.intake.release(len(command))
	linger := l.env.Log().Period / roundsPerEpoch
	if queued {
		linger /= bulkInFlight // or small batches in all the slots would make only a few rounds a second
	}
	// The bytes stay reserved until Raft is done with them, even if the caller has gone.
	outcome, err := l.proposeEncoded(context.WithoutCancel(ctx), command, linger)
	for errors.Is(err, state.ErrPadding) {
		if err = l.machine.feed.grown.Until(ctx, l.env.Host, protocol.WriteLimit, func() bool { return !l.machine.view().Padding() }); err != nil {
			return nil, l.shed(writes, state.ErrPadding.Error())
		}
		outcome, err = l.proposeEncoded(context.WithoutCancel(ctx), command, linger)
	}
	if err == nil {
		l.metrics.count(outcome.Verdicts)
	}
	return outcome.Verdicts, err
}

func (l *leader) shed(writes *protocol.Writes, why string) error {
	l.metrics.shed.Add(float64(len(*writes)))
	return &api.Error{Code: api.Overloaded, Message: why, RetryAfter: l.env.Log().Period / 4}
}

// submitOverhead is the room for the command's kind and the count of its writes.
const submitOverhead = 8
