package recovery

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A fill applies the erasures that the erasure log has when it begins, and no others. Another can still turn up: the operator
// waived the witnesses, an earlier release left it in a colleague's folder, or it was tried while the log was dead.
// The fill's copies are younger than such an erasure, so it does not cover them, and the operator must erase its labels again.

// Basis is what a fill went by. The erasure log keeps one from before the first copy, another with Ended and FilledBy,
// and one with Reopened for each cancellation.
type Basis struct {
	Log         string       `json:"log"`
	ID          kt.Hash      `json:"id"` // of that log, since one that is replaced may leave its name to the next
	Began       kt.Timestamp `json:"began,omitempty"`
	Abandoned   []string     `json:"abandoned,omitempty"` // none if the fill reads no log, and so can bring nothing back
	Erasures    []string     `json:"erasures,omitempty"`  // their IDs, in order
	Withdrawn   []string     `json:"withdrawn,omitempty"` // those of them that its folder had given up, so that it copied their values
	Unwitnessed bool         `json:"unwitnessed,omitempty"`
	// Read names the logs that the fill copied from. Dropped names the lost logs from which no value has reached its log.
	Read    []string `json:"read,omitempty"`
	Dropped []string `json:"dropped,omitempty"`
	Stolen  bool     `json:"stolen,omitempty"`
	// EndsChecked says that the fill refused any end before a witness's head, unless it was named. Releases up to 0.6.0 did not.
	EndsChecked bool `json:"ends_checked,omitempty"`
	// Afterwards has the erasures that release 0.5.0 had applied by the time of its notice. They count until the log is left.
	Afterwards []string `json:"afterwards,omitempty"`
	// Follows has the cancellations that came before the fill, and so do not concern it.
	Follows []string `json:"follows,omitempty"`

	// Lossless says that the fill's copies take rows with no conflict. It has a note of its own, from before the first copy.
	Lossless bool `json:"lossless,omitempty"`

	Ended    kt.Timestamp `json:"ended,omitempty"`
	FilledBy kt.Size      `json:"filled_by,omitempty"`
	// Recorded is a time by which the log had its notice. It has a note of its own.
	Recorded kt.Timestamp `json:"recorded,omitempty"`

	Reopened string `json:"reopened,omitempty"` // a log that a cancellation has let run again
}

func (r *Recovery) now() kt.Timestamp { return kt.Timestamp(r.Host.Now().UnixMilli()) }

// beginBasis notes the erasure log before a run writes. The copies of an earlier run reflect only what that run had.
func (r *Recovery) beginBasis(ctx context.Context, p *plan) error {
	b := Basis{Log: r.Target.Name, ID: r.Target.ID(), Began: r.now(), Erasures: r.ErasureLog.WholeIDs(), Withdrawn: r.ErasureLog.WithdrawnHere(), Unwitnessed: r.Unwitnessed, Stolen: r.Stolen, EndsChecked: true}
	for _, note := range r.ErasureLog.Bases() {
		if note.Reopened != "" {
			b.Follows = append(b.Follows, note.cancellation())
		}
	}
	for _, s := range p.sources {
		b.Read, b.Abandoned = append(b.Read, s.log.Name), p.abandoned
	}
	var err error
	if p.repeated {
		var earlier Basis
		earlier, _, err = r.basisOf(r.Target, false)
		b.Erasures = intersect(b.Erasures, earlier.Erasures)
	} else {
		b.Dropped, err = r.dropped(ctx, p.notice)
	}
	if err != nil {
		return err
	}
	return r.ErasureLog.Note(ctx, b)
}

// dropped returns the lost logs that come just before a target which nothing has moved to.
func (r *Recovery) dropped(ctx context.Context, notice *chain.Notice) (names []string, _ error) {
	for _, log := range slices.Backward(r.earlier()) {
		if end, _ := notice.End(log.ID()); end.Size > 0 {
			break
		}
		names = append(names, log.Name)
	}
	if moved, err := r.HasLabels(ctx, r.Target); moved || err != nil {
		return nil, err
	}
	return names, nil
}

func (r *Recovery) endBasis(ctx context.Context, filledBy kt.Size) error {
	return r.ErasureLog.Note(ctx, Basis{Log: r.Target.Name, ID: r.Target.ID(), Ended: r.now(), FilledBy: filledBy})
}

func intersect(ids, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { _, found := slices.BinarySearch(sorted, id); return !found })
}

// basisOf puts together what every run that filled a log has noted. Left says that a later recovery has left that log.
func (r *Recovery) basisOf(log *layout.Log, left bool) (all Basis, found bool, _ error) {
	all = Basis{Log: log.Name, ID: log.ID()}
	for _, b := range r.ErasureLog.Bases() {
		if b.ID != all.ID {
			continue
		}
		all.Recorded = max(all.Recorded, b.Recorded)
		if all.Ended, all.FilledBy = max(all.Ended, b.Ended), max(all.FilledBy, b.FilledBy); b.Began == 0 {
			continue
		}
		if !left && b.Afterwards != nil {
			b.Erasures = b.Afterwards
		}
		if found {
			b.Erasures = intersect(all.Erasures, b.Erasures)
		}
		all.Began = min(cmp.Or(all.Began, b.Began), b.Began)
		all.Withdrawn = append(all.Withdrawn, b.Withdrawn...)
		all.Read, all.Dropped = append(all.Read, b.Read...), append(all.Dropped, b.Dropped...)
		all.Erasures, all.Abandoned, all.Unwitnessed, found = b.Erasures, append(all.Abandoned, b.Abandoned...), all.Unwitnessed || b.Unwitnessed, true
	}
	if found {
		return all, true, nil
	}
	return r.basisInFolder(log, left)
}

// outset is the file in which release 0.5.0 listed the erasure log before its first copy.
type outset struct{ erasures []string }

// Code implements wire.Message.
func (o *outset) Code(c *wire.Codec) {
	c.Bool(new(bool))
	wire.Uint(c, new(kt.Size))
	wire.Uint(c, new(kt.Timestamp))
	wire.Slice(c, &o.erasures, func(id *string, c *wire.Codec) { wire.String(c, id) })
	c.Bool(new(bool))
}

// basisInFolder reads what release 0.5.0 noted of a fill. That release could apply further erasures afterwards,
// which do not count once the log is left, since it may have been recovered from a backup that lacks them.
func (r *Recovery) basisInFolder(log *layout.Log, left bool) (b Basis, found bool, _ error) {
	var first outset
	p, err := r.loadProgress(log)
	if err == nil {
		err = progressFile(log, "outset", "keyferry recovery outset 1\n").Load(r.State, &first)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return b, false, err
	}
	b = Basis{Log: log.Name, ID: log.ID(), Abandoned: p.Abandoned, Erasures: first.erasures}
	if p.Notice != nil {
		if b.FilledBy = p.Notice.FilledBy; !left {
			b.Erasures = p.premises.erasures
		}
	}
	slices.Sort(b.Erasures)
	return b, err == nil, nil
}

// NoteEarlierFills puts in the erasure log what release 0.5.0 noted of its finished fills in this folder,
// and the end of each fill that release 0.6.0 cancelled half way. The erasure log must have been gathered.
func (r *Recovery) NoteEarlierFills(ctx context.Context) error {
	for _, log := range r.Layout().Logs {
		if slices.ContainsFunc(r.ErasureLog.Bases(), func(b Basis) bool { return b.ID == log.ID() && b.Began > 0 }) {
			continue
		}
		b, found, err := r.basisInFolder(log, true)
		current, _, _ := r.basisInFolder(log, false) // from the same files
		if err == nil && found && b.FilledBy > 0 {
			// Its times are unknown. Later ones only make more erasures count as missed, or as older than a copy.
			b.Began, b.Ended, b.Afterwards = r.now(), r.now(), current.Erasures
			err = r.ErasureLog.Note(ctx, b)
		}
		if err != nil {
			return err
		}
	}
	return r.endCancelledFills(ctx)
}

// fills returns the basis of each fill whose copies may still be served, oldest first. If a basis is lost, or an earlier release
// left it in another folder, a later recovery takes that fill to have had no erasure.
func (r *Recovery) fills() (fills []Basis, _ error) {
	logs := r.Layout().Logs
	for i, log := range slices.Backward(logs) {
		if isDropped(log.Name, fills) {
			continue
		}
		b, found, err := r.basisOf(log, len(fills) > 0)
		if err != nil {
			return nil, err
		}
		for _, encoded := range append(slices.Clip(r.Earlier), r.Shipped) {
			if n, err := chain.ParseNotice(encoded); err == nil && !found && len(fills) > 0 && successorOf(n) == log.ID() {
				b.FilledBy, found = n.FilledBy, true
				for _, earlier := range logs[:i] {
					b.Abandoned = append(b.Abandoned, earlier.Name)
				}
			}
		}
		if found {
			fills = slices.Insert(fills, 0, b)
		}
	}
	return fills, nil
}

// isDropped reports whether one of some later fills has dropped a log, and none has since read any of the logs that went with it.
func isDropped(log string, later []Basis) bool {
	read := func(name string) bool {
		return slices.ContainsFunc(later, func(b Basis) bool { return slices.Contains(b.Read, name) })
	}
	return slices.ContainsFunc(later, func(b Basis) bool { return slices.Contains(b.Dropped, log) && !slices.ContainsFunc(b.Dropped, read) })
}

// checkWanted refuses an erasure that the operator wants, if a fill has passed over it. No run can apply it any more,
// since that fill's copies are never replaced, and are younger than the erasure.
func (r *Recovery) checkWanted() error {
	if len(r.Erasures) == 0 {
		return nil
	}
	fills, err := r.fills()
	givenUp := r.ErasureLog.WithdrawnHere()
	for _, fill := range fills {
		for _, id := range fill.Withdrawn {
			if r.Wants(id) && !slices.Contains(givenUp, id) && !r.isLost(fill.Log) {
				return api.Errorf(api.Invalid, "erasure %s was withdrawn when log %q was filled, so a recovery can no longer apply it. "+
					"Run 'keyferry erasures --withdraw %[1]s' and go on. To destroy its values, run 'keyferry erase' for its labels once the fill has ended", id, fill.Log)
			}
		}
	}
	return err
}

// Repeats says which later erasures of its labels make up for one that a fill lacked.
type Repeats bool

const (
	// AnyRepeat counts one that the filled log took. None can complete while a dead log is in the cluster file.
	AnyRepeat Repeats = false
	// CompleteRepeat counts only one that every server confirmed, those of the sealed logs included.
	CompleteRepeat Repeats = true
)

// Unapplied returns the IDs of the erasures that a recovery lacked, and that have not been repeated. The erasure log must have been gathered.
func (r *Recovery) Unapplied(repeats Repeats) ([]string, error) {
	fills, err := r.fills()
	return r.ErasureLog.Missed(fills, repeats), err
}

// CheckApplied fails if there are any.
func (r *Recovery) CheckApplied(repeats Repeats) error {
	ids, err := r.Unapplied(repeats)
	return cmp.Or(err, ErrUnapplied(ids))
}

// ErrUnapplied returns the refusal for some of them, or nil if there are none.
func ErrUnapplied(ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	return api.Errorf(api.Unfinished, "these erasures have not reached the copies that a recovery made, so their values may be served: %s.\n"+
		"Run 'keyferry erase' for their labels again. While a dead log is in the cluster file that exits with 3, which is enough for the notice, and it must be repeated once that log is out. "+
		"To give an erasure up, run 'keyferry erasures --withdraw ID'", strings.Join(ids, ", "))
}
