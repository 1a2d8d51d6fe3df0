package dump

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/kt"
)

// runBytes is about how much of one label's history is in memory at once.
const runBytes = 2 << 20

const spoolName = "spool"

// Labels puts each label together from its parts in some layers. The caller must Close it.
type Labels struct {
	Layers
	// Scratch takes the earlier versions of a label with a long history. They include values, so it must keep nothing.
	Scratch host.Disk

	whole record.Whole
	first kt.Version // of whole.Versions
	bytes int        // that those take
	spool host.File
	runs  []int // the lengths in the spool of the runs before first
}

// Next returns the label with the next hash, or nil. The label holds until the next call.
func (l *Labels) Next() (*record.Whole, error) {
	var least *record.Part
	for _, layer := range l.Layers {
		if err := layer.fill(); err != nil {
			return nil, err
		}
		if parts := layer.rest.Labels; len(parts) > 0 && (least == nil || parts[0].Hash.Compare(least.Hash) < 0) {
			least = &parts[0]
		}
	}
	if least == nil {
		return nil, nil //nolint:nilnil // the labels have ended
	}
	l.whole, l.first, l.bytes, l.runs = record.Whole{Hash: least.Hash}, 0, 0, l.runs[:0]
	for _, layer := range l.Layers {
		for len(layer.rest.Labels) > 0 && layer.rest.Labels[0].Hash == l.whole.Hash {
			err := l.extend(&layer.rest.Labels[0])
			layer.rest.Labels = layer.rest.Labels[1:]
			if err := cmp.Or(err, layer.fill()); err != nil {
				return nil, err
			}
		}
	}
	return &l.whole, l.finish()
}

// Close releases the spool.
func (l *Labels) Close() {
	if l.spool != nil {
		l.spool.Close()
	}
}

var errGap = checked.Damaged("a label lacks some of its versions")

// extend adds a label's next part. That may be from a replica which was behind the last one, so it cannot undo an erasure or a publication.
func (l *Labels) extend(part *record.Part) error {
	whole := &l.whole
	if part.First != l.first+kt.Version(len(whole.Versions)) {
		return errGap
	}
	whole.Label, whole.Count, whole.Tombstoned, whole.Erased = part.Label, part.Count, part.Tombstoned, max(whole.Erased, part.Erased)
	if part.PublishedAt >= whole.PublishedAt {
		whole.Published, whole.PublishedAt = part.Published, part.PublishedAt
	}
	if l.bytes >= runBytes {
		if err := l.spoolRun(); err != nil {
			return err
		}
	}
	whole.Versions, whole.Steps = append(whole.Versions, part.Versions...), append(whole.Steps, part.Steps...)
	l.bytes += part.Bytes()
	return nil
}

// spoolRun moves the versions that are in memory to the spool, with their steps. The few other steps stay.
func (l *Labels) spoolRun() (err error) {
	if l.spool == nil {
		if l.spool, err = l.Scratch.Create(spoolName); err != nil {
			return err
		}
	}
	run, end := record.Part{Whole: l.whole, First: l.first}, l.first+kt.Version(len(l.whole.Versions))
	run.Steps, l.whole.Steps = partSteps(l.whole.Steps, l.first, end)
	encoded, offset := wire.Append(nil, &Chunk{Labels: []record.Part{run}}), 0
	for _, length := range l.runs {
		offset += length
	}
	l.whole.Versions, l.first, l.bytes, l.runs = nil, end, 0, append(l.runs, len(encoded))
	_, err = l.spool.WriteAt(encoded, int64(offset))
	return err
}

// partSteps returns the steps of the versions from first to before end, and all the others.
func partSteps(steps []kt.Step, first, end kt.Version) (within, others []kt.Step) {
	for _, step := range steps {
		if first <= step.Version && step.Version < end {
			within = append(within, step)
		} else {
			others = append(others, step)
		}
	}
	return within, others
}

func (l *Labels) finish() error {
	whole := &l.whole
	if whole.Count != l.first+kt.Version(len(whole.Versions)) || whole.Erased > whole.Count {
		return errGap
	}
	if len(l.runs) > 0 {
		var late []kt.Step
		late, whole.Steps = partSteps(whole.Steps, 0, l.first)
		whole.Earlier = func(visit func([]record.Version, []kt.Step) error) error { return l.eachRun(late, visit) }
	}
	whole.Steps = l.tidy(l.first, whole.Versions, whole.Steps)
	return nil
}

// eachRun implements record.Whole.Earlier. Late has the steps that came after their versions were spooled.
func (l *Labels) eachRun(late []kt.Step, visit func([]record.Version, []kt.Step) error) error {
	var offset int64
	for _, length := range l.runs {
		var chunk Chunk
		encoded := make([]byte, length)
		if err := checked.Read(l.spool, spoolName, encoded, offset); err != nil {
			return err
		} else if err := wire.Parse(encoded, &chunk); err != nil {
			return err
		}
		run := &chunk.Labels[0]
		steps, _ := partSteps(late, run.First, run.First+kt.Version(len(run.Versions)))
		if err := visit(run.Versions, l.tidy(run.First, run.Versions, append(run.Steps, steps...))); err != nil {
			return err
		}
		offset += int64(length)
	}
	return nil
}

// tidy drops those of a run's values that a later part says were erased, and returns its steps in order.
func (l *Labels) tidy(first kt.Version, versions []record.Version, steps []kt.Step) []kt.Step {
	for i := 0; i < len(versions) && first+kt.Version(i) < l.whole.Erased; i++ {
		versions[i].Opening, versions[i].Value = kt.Opening{}, nil
	}
	slices.SortFunc(steps, func(a, b kt.Step) int { return cmp.Compare(a.Version, b.Version) })
	return slices.CompactFunc(steps, func(a, b kt.Step) bool { return a.Version == b.Version })
}
