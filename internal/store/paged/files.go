package paged

// A store's files are a journal, the log tree, and the tree's partitions. They keep three invariants:
//
//   - The journal starts with a signed head, and has only epochs whose signed heads matched the leaves.
//   - The log tree's file is durable up to the journal's start.
//   - Each partition is as of a head in the journal, and the journal has all its writes since.
//
// So Open needs no other node to reach the journal's last head, and any partition can be built again by itself.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

var (
	errForeign = fmt.Errorf("%w: it has the files of another log, and nothing was changed. Give this server its own folders, or empty ones", store.ErrUnusable)
	// These mark the failures of one kind of file.
	errJournal, errLogTree = errors.New("in the journal"), errors.New("in the log tree")
)

func in(part, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", part, err)
}

func (c *Config) diskOf(p epoch.Partition) host.Disk {
	if c.Mirror == nil || c.Share.HasAll(p) {
		return c.Disk
	}
	return c.Mirror
}

func (c *Config) disks() []host.Disk {
	if c.Mirror == nil {
		return []host.Disk{c.Disk}
	}
	return []host.Disk{c.Disk, c.Mirror}
}

// note is what a partition's manifest says that the partition was built with.
type note struct {
	log       kt.Hash
	whole     bool              // whether it has all its labels' records
	labels    []epoch.LabelHash // whose records it has, unless it is whole
	recordsAt kt.Size           // the greatest size that any of its records was copied at
}

const noteVersion = 1

// Code implements wire.Message.
func (n *note) Code(c *wire.Codec) {
	version := noteVersion
	wire.Uint(c, &version)
	c.Require(version == noteVersion)
	c.Fixed(n.log[:])
	c.Bool(&n.whole)
	wire.Slice(c, &n.labels, func(hash *epoch.LabelHash, c *wire.Codec) { c.Fixed(hash[:]) })
	wire.Uint(c, &n.recordsAt)
}

// noteFor returns what a partition must have been built with.
func (c *Config) noteFor(p epoch.Partition) note {
	if c.Share.HasAll(p) {
		return note{log: c.LogID, whole: true}
	}
	elsewhere := func(hash epoch.LabelHash) bool { return c.Bits.OfLabel(hash) != p }
	return note{log: c.LogID, labels: slices.DeleteFunc(slices.Clone(c.Share.Labels), elsewhere)}
}

func (n *note) holdsAs(other note) bool {
	return n.whole == other.whole && slices.Equal(n.labels, other.labels)
}

// span is what a journal has.
type span struct {
	heads    []*epoch.Head // consecutive, and none if there is no journal
	erasures journal.Erasures
}

func (s *span) head() *epoch.Head {
	if len(s.heads) == 0 {
		return nil
	}
	return s.heads[len(s.heads)-1]
}

func (s *span) has(size kt.Size) bool {
	return len(s.heads) > 0 && s.heads[0].Size() <= size && size <= s.head().Size()
}

// noteErasures adds an epoch's erasures to some others.
func noteErasures(erasures journal.Erasures, e *epoch.Epoch) {
	for i := range e.Slices {
		for k := range e.Slices[i].Writes {
			if w := &e.Slices[i].Writes[k]; w.Kind == epoch.Erase {
				erasures[w.Hash] = max(erasures[w.Hash], w.First)
			}
		}
	}
}

// openJournal reads the journal, if there is one. If repair is set, it cuts off whatever follows the last head.
func (c *Config) openJournal(h host.Host, repair bool) (*journal.Journal, span, error) {
	held := span{erasures: journal.Erasures{}}
	names, err := c.Disk.List()
	if err != nil {
		return nil, span{}, err
	}
	j, err := journal.Open(h, c.Disk, names)
	if err != nil {
		return nil, span{}, err
	}
	err = j.Replay(repair, journal.Replayer{
		Epoch: func(e *epoch.Epoch) error { noteErasures(held.erasures, e); return nil },
		Head: func(head *epoch.Head) error {
			held.heads = append(held.heads, head)
			head.Signature = slices.Clone(head.Signature) // or it would keep its whole segment in the heap
			return nil
		},
	})
	if err != nil {
		return nil, span{}, errors.Join(in(errJournal, err), j.Close())
	}
	if _, end := j.Span(); repair && end.Epochs > end.Heads {
		if err := errors.Join(j.Retract(), j.Close()); err != nil {
			return nil, span{}, err
		}
		return c.openJournal(h, repair)
	}
	return j, held, nil
}

// inventory is what the folders have that the configuration can use.
type inventory struct {
	span
	logTree     bool
	lacking     []epoch.Partition
	recordsFrom kt.Size
	copiedAt    map[kt.Size][]epoch.Partition // those whose records were copied after the journal's start
	damage      error                         // that has made the journal or a partition count as absent
}

// takeInventory reads the journal and the manifests, and changes nothing. It fails if any is of another log.
func (c *Config) takeInventory(h host.Host) (inv inventory, err error) {
	inv.copiedAt = map[kt.Size][]epoch.Partition{}
	j, held, err := c.openJournal(h, false)
	switch {
	case errors.Is(err, checked.ErrDamaged):
		inv.damage = err
	case err != nil:
		return inv, err
	default:
		if inv.span, err = held, j.Close(); err != nil {
			return inv, err
		}
	}
	if head := inv.head(); head != nil && c.VerifyHead(head.Signed()) != nil {
		return inventory{}, errForeign
	}
	inv.logTree, err = c.hasLogTree()
	for p := epoch.Partition(0); p < c.Bits.All().End && err == nil; p++ {
		err = c.inspect(p, &inv)
	}
	return inv, err
}

// hasLogTree opens the file, since that may be a link to another volume, which a folder's list leaves out.
func (c *Config) hasLogTree() (bool, error) {
	file, err := c.Disk.Open(logfile.Name)
	if err != nil {
		return false, unlessAbsent(err)
	}
	return true, file.Close()
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (c *Config) inspect(p epoch.Partition, inv *inventory) error {
	var built note
	switch size, encoded, err := tree.Inspect(c.diskOf(p), c.Bits, p); {
	case errors.Is(err, checked.ErrDamaged):
		inv.damage = cmp.Or[error](inv.damage, &tree.PartitionError{Partition: p, Err: err})
	case errors.Is(err, tree.ErrAbsent):
	case err != nil:
		return err
	case wire.Parse(encoded, &built) != nil: // another release built it, with contents that this one does not know
	case built.log != c.LogID:
		return errForeign
	case inv.has(size) && built.holdsAs(c.noteFor(p)):
		inv.recordsFrom = max(inv.recordsFrom, built.recordsAt)
		if copied := min(built.recordsAt, size); built.whole && copied > inv.heads[0].Size() {
			inv.copiedAt[copied] = append(inv.copiedAt[copied], p)
		}
		return nil
	}
	inv.lacking = append(inv.lacking, p)
	return nil
}

// LastHead returns the latest signed head in a store's files, or nil if they have none that can be read.
func LastHead(h host.Host, config Config) *epoch.Head {
	inv, _ := config.takeInventory(h) // Open and Load report any failure
	return inv.head()
}

// Discard removes the files that a closed store's failure has put in doubt, so that Load writes them again.
// A failure that names no file condemns every partition. The journal then stays, since its head is evidence.
func Discard(config Config, failure error) error {
	switch damaged := tree.Damaged(failure); {
	case errors.Is(failure, ErrIncomplete), errors.Is(failure, ErrFull):
		return nil
	case len(damaged) > 0:
		return config.removePartitions(func(p epoch.Partition) bool { return slices.Contains(damaged, p) })
	case errors.Is(failure, errLogTree):
		return errors.Join(unlessAbsent(config.Disk.Remove(logfile.Name)), config.Disk.Sync())
	case errors.Is(failure, errJournal):
		return removeFiles(config.Disk, journal.IsSegment)
	}
	return config.removePartitions(func(epoch.Partition) bool { return true })
}

// removePartitions durably removes some partitions, and any that is in the wrong folder. One of those would miss
// writes, and might be taken up again after another change of share.
func (c *Config) removePartitions(condemned func(epoch.Partition) bool) error {
	for _, disk := range c.disks() {
		// A manifest's name comes before those of its files. If a crash leaves it without them, Open finds it damaged.
		err := removeFiles(disk, func(name string) bool {
			p, ok := tree.PartitionOf(name)
			return ok && (condemned(p) || c.diskOf(p) != disk)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// IsFile reports whether a name is one that a store writes.
func IsFile(name string) bool {
	_, ofTree := tree.PartitionOf(name)
	name = strings.TrimSuffix(name, checked.Unfinished)
	return ofTree || name == logfile.Name || journal.IsSegment(name)
}

func removeFiles(disk host.Disk, condemned func(name string) bool) error {
	names, err := disk.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !condemned(name) {
			continue
		}
		if err := unlessAbsent(disk.Remove(name)); err != nil {
			return err
		}
	}
	return disk.Sync()
}
