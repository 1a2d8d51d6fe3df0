package retire

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// batcher saves a cohort's statements: in a log first, and then on the disk. Those that arrive
// together share both writes. So once the batcher exists, a log has every mark that the journal has.
type batcher struct {
	life    context.Context
	journal *journal
	marks   *series
	rounds  *host.Rounds[mark, struct{}]
}

// newBatcher gives a cohort's journal and the logs each other's marks.
func (r *Registrar) newBatcher(h *history, e *entry) (*batcher, error) {
	b := &batcher{life: r.life, journal: e.open.journal, marks: r.logs.seriesAfterSeal("statements-1", h.log, []byte(e.Cohort.Name))}
	b.rounds = host.NewRounds(r.env.Host, func(marks []mark) (struct{}, error) {
		err := b.save(marks)
		if err != nil {
			r.env.Logger.Warn("could not save statements", "error", err)
		} else if b.journal.count() == b.journal.devices {
			r.changed.Fire()
		}
		return struct{}{}, err
	})
	// A round ends as an epoch does. The next would wait out that whole epoch, and hold up all who
	// come meanwhile for another, so it starts half-way through.
	b.rounds.Rest = func(time.Duration) time.Duration { return b.period() / 2 }
	if h.receipt != nil && e.open.finished() {
		return b, nil
	}
	if err := b.exchange(); err != nil {
		return nil, err
	}
	return b, nil
}

func (b *batcher) period() time.Duration {
	if log := b.marks.log(); log != nil {
		return log.Period
	}
	return 0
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
	return b.marks.read(b.life, func(record []byte) error {
		var marks []mark
		for row := range slices.Chunk(record, markSize) {
			if len(row) != markSize || mark(row).index() >= b.journal.devices {
				return malformed("batch of statements")
			}
			marks = append(marks, mark(row))
			seen(mark(row).index())
		}
		return b.journal.write(marks)
	})
}

func (b *batcher) append(marks []mark) error {
	rows := make([]byte, 0, len(marks)*markSize)
	for i := range marks {
		rows = append(rows, marks[i][:]...)
	}
	return b.marks.append(b.life, packRows(rows, markSize)...)
}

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
