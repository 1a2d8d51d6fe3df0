package retire

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// batcher saves a cohort's statements: in a log first, and then on the disk. Those that arrive
// together share both writes. So a log has every mark that the journal has, until a recovery loses some and the era changes.
//
// A write to a log returns only with the next head. So that a statement need not wait for the write
// before its own, writes overlap: each claims the numbers that it would get if all earlier ones
// succeed. They reach the journal, and are acknowledged, strictly in order.
type batcher struct {
	life    context.Context
	host    host.Host
	journal *journal
	marks   *series // as far as the journal has it; only the oldest unfinished write may use it
	rounds  *host.Rounds[mark, *write]

	era int64 // in which it was last levelled; guarded by Registrar.changing

	// Only the round that is under way uses ahead and last. It holds turn, which level takes to start the series again.
	turn  *host.Slots
	ahead series // where the next write starts
	last  *write
	// astray says that a write did not end where the next one started.
	astray atomic.Bool
}

// write is some marks on their way to the log and the journal.
type write struct {
	done chan struct{}
	err  error
}

// Each write costs a label and a sync. So a cohort makes at most writesEachPeriod, and fewer if all
// cohorts together would make more than allWritesEachPeriod, but always one.
const (
	writesEachPeriod    = 8
	allWritesEachPeriod = 256
)

// newBatcher returns one that is level with the logs.
func (r *Registrar) newBatcher(h *history, e *entry) (*batcher, error) {
	b := &batcher{life: r.life, host: r.env.Host, journal: e.open.journal, turn: host.NewSlots(r.env.Host, 1, 1)}
	b.rounds = host.NewRounds(r.env.Host, func(marks []mark) (*write, error) {
		return b.start(marks, func(err error) {
			if err != nil {
				r.env.Logger.Warn("could not save statements", "error", err)
			} else if b.journal.count() == b.journal.devices {
				r.changed.Fire()
			}
		})
	})
	b.rounds.Rest = func(time.Duration) time.Duration {
		share := allWritesEachPeriod / max(len(r.manifest.Load().Entries), 1)
		return b.period() / time.Duration(max(min(share, writesEachPeriod), 1))
	}
	if err := r.level(b, h, e); err != nil {
		return nil, err
	}
	return b, nil
}

// level gives a cohort's journal and the logs each other's marks, once in each era. It must run alone.
func (r *Registrar) level(b *batcher, h *history, e *entry) error {
	era := r.era()
	if b.era == era {
		return nil
	}
	if err := b.turn.Take(b.life, host.Forever); err != nil {
		return err
	}
	defer b.turn.Release()
	if err := b.await(b.last); err != nil {
		return err
	}
	first := b.marks == nil
	b.last, b.marks = nil, r.logs.seriesAfterSeal("statements-1", h.log, []byte(e.Cohort.Name))
	if first && h.receipt != nil && e.open.finished() && !r.outlivesALaterLog(h.log.Name) { // or the receipt may have been drafted from this disk alone
		b.era = era
		return nil
	}
	if next := r.env.Layout().Successor(h.log.Name); first && b.journal.damagedAt >= 0 && next != nil && len(next.Cells) > 0 { // where the series starts
		if err := b.cutAtDamage(); err != nil {
			return err
		}
	}
	if err := b.exchange(); err != nil {
		return err
	}
	b.era = era
	return nil
}

// outlivesALaterLog reports whether a log still has replicas while a later one has none. Only a recovery brings that about.
func (r *Registrar) outlivesALaterLog(name string) bool {
	cluster := r.env.Layout()
	for log := cluster.Successor(name); log != nil; log = cluster.Successor(log.Name) {
		if len(log.Cells) == 0 {
			return len(cluster.Log(name).Cells) > 0
		}
	}
	return false
}

func (b *batcher) period() time.Duration {
	if log := b.ahead.log(); log != nil {
		return log.Period
	}
	return 0
}

// cutAtDamage has a damaged statement come back in its place, since a receipt counts the first so many in the logs' order.
// It keeps a journal that has a statement which the logs lack.
func (b *batcher) cutAtDamage() error {
	recorded, series := newBitmap(b.journal.devices), *b.marks
	err := b.scan(&series, func(marks []mark) error {
		for _, m := range marks {
			recorded.set(m.index())
		}
		return nil
	})
	covered := true
	if err := cmp.Or(err, b.journal.each(func(m mark) error { covered = covered && recorded.has(m.index()); return nil })); err != nil || !covered {
		return err
	}
	return b.journal.cut()
}

func (b *batcher) exchange() error {
	recorded := newBitmap(b.journal.devices)
	if err := b.read(recorded.set); err != nil {
		return err
	}
	var lacking []mark
	err := b.journal.each(func(m mark) (err error) {
		if !recorded.has(m.index()) {
			lacking = append(lacking, m)
		}
		if len(lacking) == recordsAtOnce*(maxRecord/markSize) {
			err, lacking = b.append(lacking), nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.append(lacking)
}

// read copies the rest of the series to the journal, and reports each index in it.
func (b *batcher) read(seen func(index uint32)) error {
	return b.scan(b.marks, func(marks []mark) error {
		for _, m := range marks {
			seen(m.index())
		}
		return b.journal.write(marks)
	})
}

// scan visits the marks of each record in the rest of a series.
func (b *batcher) scan(s *series, visit func([]mark) error) error {
	return s.read(b.life, func(record []byte) error {
		var marks []mark
		for row := range slices.Chunk(record, markSize) {
			if len(row) != markSize || mark(row).index() >= b.journal.devices {
				return malformed("batch of statements")
			}
			marks = append(marks, mark(row))
		}
		return visit(marks)
	})
}

func (b *batcher) append(marks []mark) error { return b.marks.append(b.life, packMarks(marks)...) }

func packMarks(marks []mark) [][]byte {
	rows := make([]byte, 0, len(marks)*markSize)
	for i := range marks {
		rows = append(rows, marks[i][:]...)
	}
	return packRows(rows, markSize)
}

// start begins a write, which calls report when it ends.
func (b *batcher) start(marks []mark, report func(error)) (*write, error) {
	if err := b.turn.Take(b.life, host.Forever); err != nil {
		return nil, err
	}
	defer b.turn.Release()
	earlier := b.last
	if earlier == nil || b.astray.Load() {
		if err := b.await(earlier); err != nil {
			return nil, err
		}
		earlier, b.ahead = nil, *b.marks
		b.astray.Store(false)
	}
	w, records := &write{done: make(chan struct{})}, packMarks(b.journal.fresh(marks))
	from := b.ahead.reserve(len(records))
	b.last = w
	b.host.Go(func() {
		defer close(w.done)
		w.err = b.finish(earlier, from, marks, records)
		if w.err != nil {
			b.astray.Store(true)
		}
		report(w.err)
	})
	return w, nil
}

// await waits for a write, if there is one, to end in any way.
func (b *batcher) await(w *write) error {
	if w == nil {
		return nil
	}
	return b.host.Wait(b.life, w.done, host.Forever)
}

// finish puts the records in the log from a guessed place. They count only if that turns out to be
// the end of the series, since a reader stops at a gap.
func (b *batcher) finish(earlier *write, from series, marks []mark, records [][]byte) error {
	to := from
	err := to.append(b.life, records...)
	if err := b.await(earlier); err != nil {
		return err
	}
	switch {
	case earlier != nil && earlier.err != nil:
		return earlier.err
	case errors.Is(err, errBehind), err == nil && !b.marks.isAt(&from):
		b.astray.Store(true)
		return b.save(marks)
	case err != nil:
		return err
	}
	if err := b.journal.write(marks); err != nil {
		return err
	}
	*b.marks = to
	return nil
}

// save writes marks with no other write under way before them, and catches up if it is behind.
func (b *batcher) save(marks []mark) error {
	for {
		before, fresh := *b.marks, b.journal.fresh(marks)
		err := b.append(fresh)
		if err == nil {
			err = b.journal.write(fresh)
		}
		if err == nil {
			return nil
		}
		// Whatever reached the log is met again, so the journal takes marks in the log's order. If a
		// device signs twice, a journal that is rebuilt then keeps the same signature as this one.
		*b.marks = before
		if !errors.Is(err, errBehind) {
			return err
		}
		if err := b.read(func(uint32) {}); err != nil {
			return err
		}
	}
}
