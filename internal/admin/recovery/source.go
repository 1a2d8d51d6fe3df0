package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Copy is the data folder of a stopped replica, or a backup of one.
type Copy struct {
	Name   string // for messages
	Disk   host.Disk
	Found  bool  // in a node folder, and not named by the operator
	Backup bool  // the operator's backup, whose head is known to be an earlier one
	Busy   error // why it is not to be opened now, as when a node is running on it
	Damage error // of the parts that a backup could not give
	// Erased has, by commitment, the erased values that a backup still holds. Only a recovery from a theft reads them.
	Erased map[kt.Hash]epoch.OpenedValue
}

// UnpackedMark names an empty file which says that a copy was unpacked from a backup, so that it counts as one.
const UnpackedMark = "unpacked-1"

// Head is the operator's choice of where a log ends. A field left at zero is taken from the copies.
type Head struct {
	Size kt.Size
	Root kt.Hash
}

// survivor is a copy whose last head the log has signed, or has been vouched for.
type survivor struct {
	*store.Survivor
	name         string
	found        bool  // as in Copy
	backup       bool  // as in Copy
	keptErasures bool  // see erasures.KeptIn
	damage       error // as in Copy

	erased map[kt.Hash]epoch.OpenedValue // as in Copy
}

// tip names a copy's last head.
func (v survivor) tip() string { return fmt.Sprintf("%x", v.Head().Root) }

func (v survivor) timeOf(entry kt.Position) time.Time {
	return time.UnixMilli(int64(v.Log().Entry(entry).Timestamp))
}

// source is a log as of its last trusted head, read from what survives of it.
type source struct {
	log       *layout.Log
	end       chain.End
	chosen    bool // the operator, a seal or a notice has named the end
	beyond    beyond
	survivors []survivor // the latest first
	problems  []error    // of the copies that are of no use
	busy      []error
	later     []*source // that are read first
	lineage   []kt.Hash // itself, and the logs before it

	// check sets these.
	findings
	holders  []survivor // by partition
	finals   []chain.End
	notices  []*chain.Notice
	tookOver bool // it held every label of the logs before it

	coveredCopies map[string]bool // the labels whose first version is a mover's copy of a value that an erasure covers

	losesRows  bool         // the recovery may lose entries, of this log or another
	stolen     bool         // its key may have been, so nothing after its end is trusted
	superseded replacements // the labels that it is known to have written after its end, or to have sent on with another value

	void   bool    // a fill that the operator has overruled wrote to it
	before *source // if so, its predecessor
}

// openCopies opens a log's copies. Vouched has roots that a witness, a notice or the operator gives for the log.
func (r *Recovery) openCopies(log *layout.Log, vouched ...kt.Hash) *source {
	s := &source{log: log}
	for l := log; l != nil; l = r.Layout().Log(l.Predecessor) {
		s.lineage = append(s.lineage, l.ID())
	}
	for i, c := range r.Copies[log.Name] {
		if errors.Is(c.Busy, store.ErrWrongOverflow) {
			s.problems = append(s.problems, c.Busy)
		} else if c.Busy != nil {
			s.busy = append(s.busy, c.Busy)
		} else if err := s.open(r.Host, c, slices.Delete(slices.Clone(r.Copies[log.Name]), i, i+1)...); errors.Is(err, store.ErrNoStore) && c.Damage == nil {
			s.problems = append(s.problems, fmt.Errorf("%s: %w. If it is a node folder, name its data/", c.Name, err))
		} else if err != nil {
			s.problems = append(s.problems, fmt.Errorf("%s: %w", c.Name, errors.Join(err, c.Damage)))
		}
	}
	// A replica syncs an epoch before its head is signed, so it may have stopped with updates that only another can show to be saved.
	var copies []*store.Survivor
	for _, v := range s.survivors {
		copies = append(copies, v.Survivor)
		for _, other := range s.survivors {
			if err := v.Adopt(other.Head()); err != nil {
				s.problems = append(s.problems, fmt.Errorf("%s: %w", v.name, err))
			}
		}
	}
	// A head is synced only with the next epoch, so after a power cut no copy may have the last one.
	for _, root := range vouched {
		if err := store.Complete(copies, root); err != nil {
			s.problems = append(s.problems, err)
		}
	}
	slices.SortStableFunc(s.survivors, func(a, b survivor) int { return cmp.Compare(b.Head().Size(), a.Head().Size()) })
	return s
}

// checkOpened fails if a copy would not open, since it may hold what no other does. One that is busy counts only if the log may have gone on.
func (s *source) checkOpened(unsealed bool) error {
	problems := s.problems
	if unsealed {
		problems = slices.Concat(problems, s.busy)
	}
	if len(problems) > 0 {
		return fmt.Errorf("a copy of log %q cannot be read, and may be later than the rest:\n%w\nMend that, or give it up by naming only the others with --copy",
			s.log.Name, errors.Join(problems...))
	}
	for _, v := range s.survivors {
		if v.HiddenEnd() != nil && unsealed && !s.chosen {
			return fmt.Errorf("%s may have had later heads of log %q, since damage hides where its journal ended: %w\nTo give up any such heads, say --head %[2]s=%[4]d:%x",
				v.name, s.log.Name, v.HiddenEnd(), s.end.Size, s.end.Root)
		}
	}
	return nil
}

func (s *source) open(h host.Host, c Copy, others ...Copy) error {
	var spares []host.Disk
	for _, other := range others {
		if other.Busy == nil {
			spares = append(spares, other.Disk)
		}
	}
	v, err := store.SalvageSurvivor(h, c.Disk, s.log.PartitionBits, runtime.GOMAXPROCS(0), spares...)
	if err != nil {
		return err
	}
	if s.log.Config().VerifyHead(v.Head().Signed()) != nil {
		return errors.Join(fmt.Errorf("log %q did not sign its last head", s.log.Name), v.Close())
	}
	names, err := c.Disk.List()
	if err != nil {
		return errors.Join(err, v.Close())
	}
	s.survivors = append(s.survivors, survivor{v, c.Name, c.Found, c.Backup || slices.Contains(names, UnpackedMark), erasures.KeptIn(c.Disk), c.Damage, c.Erased})
	return nil
}

func (s *source) close() {
	for _, v := range s.survivors {
		_ = v.Close() // nothing was written
	}
}

// holding returns the copies that have a partition as of the end, the latest first.
func (s *source) holding(p epoch.Partition) []survivor {
	return slices.DeleteFunc(slices.Clone(s.survivors), func(v survivor) bool { return !v.Range().Contains(p) || !s.reaches(v) })
}

// reaches reports whether a copy's history passes through as much of the end as has been chosen.
func (s *source) reaches(v survivor) bool {
	return v.Head().Size() >= s.end.Size && (s.end.Root == kt.Hash{} || kt.LogRoot(v.Log(), s.end.Size) == s.end.Root)
}

// chooseEnd takes the operator's head, or else the last that survives for every partition. It never
// chooses between the branches of a fork.
func (s *source) chooseEnd(chosen Head) error {
	s.end = chain.End{Log: s.log.ID(), Size: chosen.Size, Root: chosen.Root}
	var whole kt.Size
	for p := range s.log.PartitionBits.All().End {
		holders := s.holding(p)
		if len(holders) == 0 {
			return s.errMissing(p)
		}
		whole = min(cmp.Or(whole, holders[0].Head().Size()), holders[0].Head().Size())
	}
	s.end.Size = cmp.Or(chosen.Size, whole)
	if chosen.Root != (kt.Hash{}) {
		return nil
	}
	s.end.Root = kt.LogRoot(s.survivors[0].Log(), s.end.Size)
	for _, v := range s.survivors {
		size := min(v.Head().Size(), s.end.Size)
		if kt.LogRoot(v.Log(), size) != kt.LogRoot(s.survivors[0].Log(), size) {
			return fmt.Errorf("log %q has forked: %s ends at head %d:%x, and %s at head %d:%x. Choose a branch, by a size and a root",
				s.log.Name, s.survivors[0].name, s.survivors[0].Head().Size(), s.survivors[0].Head().Root, v.name, v.Head().Size(), v.Head().Root)
		}
	}
	return nil
}

func (s *source) errMissing(p epoch.Partition, damage ...error) error {
	what := fmt.Sprintf("no sound copy of log %q has partition %d", s.log.Name, p)
	if s.end.Size > 0 {
		what += fmt.Sprint(" at the head of size ", s.end.Size)
	}
	causes := slices.Concat([]error{fmt.Errorf("%w: %s", ErrNoCopy, what)}, damage, s.problems, s.busy)
	for _, v := range s.survivors {
		causes = append(causes, fmt.Errorf("%s ends at head %d:%x", v.name, v.Head().Size(), v.Head().Root))
	}
	return errors.Join(causes...)
}

func (s *source) soundCopy(p epoch.Partition) (survivor, error) {
	var damage []error
	for _, v := range s.holding(p) {
		err := v.Verify(p)
		if err == nil {
			return v, nil
		}
		damage = append(damage, fmt.Errorf("%s: %w", v.name, cmp.Or(v.damage, err)))
	}
	return survivor{}, s.errMissing(p, damage...)
}

// final returns the log's own final head, if that is the end.
func (s *source) final() *epoch.Head {
	for _, v := range s.survivors {
		if v.Head().Final && v.Head().Root == s.end.Root && len(v.Head().Signature) > 0 {
			return v.Head()
		}
	}
	return nil
}

func (s *source) sealed() bool { return s.final() != nil }
