package erasurelog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/retry"
)

// These are in the erasure log's folder. Release 0.5.0 passes over a name that starts with a dot.
const (
	notesFolder = ".notes"  // the records other than entries that were made from this folder
	sharedMark  = ".shared" // says that the keepers have the entries which earlier releases left here
)

var erasureID = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-\w{8}$`)

// KeeperPatience is how long a record waits for a keeper that is restarting.
const KeeperPatience = 5 * time.Second

// Log is the directory's record of erasures: the union of an operator's folder, and of the sets that
// replicas and witnesses keep. Its index is empty until Gather has run.
type Log struct {
	Index

	folder   *Folder
	operator operator.Operator
	gathered *erasures.Set
	partial  bool // the nodes that answered may lack some erasures
}

// Open returns the record as an operator reaches it from this folder.
func (f *Folder) Open(o operator.Operator) *Log {
	return &Log{folder: f, operator: o, gathered: new(erasures.Set)}
}

func (t *Log) peers() erasures.Peers {
	return erasures.Peers{Host: t.operator.Host, Net: t.operator.Net}
}

func (t *Log) setOf(e *Entry) (*erasures.Set, error) {
	key, err := t.folder.erasureLogKey()
	set := new(erasures.Set)
	return set, cmp.Or(err, t.folder.sealInto(set, e.records(key)...))
}

// offer gives an entry to the keepers that answer.
func (t *Log) offer(ctx context.Context, e *Entry) {
	if set, err := t.setOf(e); err == nil {
		t.peers().Send(ctx, set, t.keepers())
	}
}

func (t *Log) keepers() []string { return layout.Names(erasures.Keepers(t.operator.Layout())) }

// confirm gives a set to the keepers, and fails unless enough of them have it.
func (t *Log) confirm(ctx context.Context, set *erasures.Set, give erasures.Give) error {
	policy := retry.Policy{Pause: KeeperPatience / 10, Patience: KeeperPatience, If: func(error) bool { return true }}
	return retry.Run(ctx, t.operator.Host, policy, func(int) error {
		if missing := erasures.Confirm(ctx, t.operator.Layout(), set, give); len(missing) > 0 {
			return api.Errorf(api.Unfinished, "these nodes have not stored the record of erasures, which a recovery would need: %s. Each must be up, and run this release", strings.Join(missing, ", "))
		}
		return nil
	})
}

// Share gives the keepers all of the folder's records, and fails unless they confirm them.
func (t *Log) Share(ctx context.Context) error {
	own, err := t.own()
	if err == nil {
		err = t.confirm(ctx, own, t.peers().Push)
	}
	if err != nil {
		return err
	}
	return durable.Save(t.path(sharedMark), nil)
}

func (t *Log) path(names ...string) string {
	return filepath.Join(t.folder.Dir, erasureLogFolder, filepath.Join(names...))
}

// own returns the folder's records. It fails at a file that may hide entries, such as a packed erasure log.
func (t *Log) own() (*erasures.Set, error) {
	if files := new(erasureLogFiles); files.add(t.path()) == nil && len(files.others) > 0 { // the reading reports any error
		return nil, fmt.Errorf("%s is not the record of an erasure: unpack it if it holds some, and move it out of the erasure log", files.others[0])
	}
	var records []erasureLogRecord
	if err := t.folder.readKeyedErasureLog(func(key erasureLogKey, e *Entry) { records = append(records, e.records(key)...) }); err != nil {
		return nil, err
	}
	return t.withNotes(records)
}

// withNotes returns the set of some records and of the folder's notes.
func (t *Log) withNotes(records []erasureLogRecord) (*erasures.Set, error) {
	files, set := new(erasureLogFiles), new(erasures.Set)
	if err := cmp.Or(files.add(t.path()), t.folder.sealInto(set, records...)); err != nil {
		return nil, err
	}
	for _, path := range files.notes {
		sealed, err := os.ReadFile(path)
		if err := cmp.Or(err, set.Add(sealed)); err != nil {
			return nil, err
		}
	}
	return set, nil
}

func (f *Folder) sealInto(set *erasures.Set, records ...erasureLogRecord) error {
	c, err := f.erasureLogCipher()
	for i := 0; i < len(records) && err == nil; i++ {
		sealed, errSeal := c.seal(records[i])
		err = cmp.Or(errSeal, set.Add(sealed))
	}
	return err
}

// Gather implements recovery.ErasureLog.
func (t *Log) Gather(ctx context.Context, folders []host.Disk, stolen bool) (whole bool, err error) {
	if t.gathered, err = t.own(); err != nil {
		return false, err
	}
	return t.addOthers(ctx, folders, stolen)
}

// Browse is Gather for a listing, which matches no label. So it needs no entry's key, and passes over files that are no entry.
func (t *Log) Browse(ctx context.Context) (whole bool, err error) {
	keys, err := t.folder.erasureLogKeys()
	if err != nil {
		return false, err
	}
	var records []erasureLogRecord
	err = t.folder.EachEntry(func(e *Entry) error {
		records = append(records, e.records(keys[string(e.KeyID)])...)
		return nil
	})
	if err != nil {
		return false, err
	}
	browsed := t.folder.Open(t.operator) // which keeps a record that lacks its key from ever being shared
	if browsed.gathered, err = t.withNotes(records); err == nil {
		whole, err = browsed.addOthers(ctx, nil, false)
	}
	t.Index, t.partial = browsed.Index, browsed.partial
	return whole, err
}

// ReadBases returns what fills and cancellations have noted, in the folder and at the keepers that answer. It reads no entry
// of the folder's, so a damaged one does not stop it.
func (t *Log) ReadBases(ctx context.Context) (_ []recovery.Basis, err error) {
	noted := t.folder.Open(t.operator)
	if noted.gathered, err = t.withNotes(nil); err == nil {
		_, err = noted.addOthers(ctx, nil, false)
	}
	return noted.bases, err
}

// addOthers adds the keepers' records to the folder's, which are all that has been gathered so far, and indexes them.
func (t *Log) addOthers(ctx context.Context, folders []host.Disk, stolen bool) (whole bool, _ error) {
	own := map[string]bool{}
	for _, sealed := range t.gathered.Records() {
		own[string(sealed)] = true
	}
	for _, disk := range folders {
		_ = t.gathered.AddFolder(disk) // a folder can only add to the set, and never counts towards its being whole
	}
	c, err := t.folder.erasureLogCipher()
	if err != nil {
		return false, err
	}
	cluster := t.operator.Layout()
	answers := t.peers().Pull(ctx, t.gathered, cluster, erasures.Keepers(cluster), c.isGenuine)
	whole = answers.Whole(cluster)
	index, err := indexSet(c, t.gathered, func(record *erasureLogRecord, sealed []byte) sourced {
		return sourced{erasureLogRecord: record, own: own[string(sealed)], suspect: stolen && !own[string(sealed)]}
	})
	if err != nil {
		return false, err
	}
	t.setIndex(index, whole)
	return whole, ctx.Err()
}

func (t *Log) setIndex(index Index, whole bool) {
	for _, log := range t.operator.Layout().Logs {
		index.logs = append(index.logs, log.Name)
	}
	t.Index, t.partial = index, !whole
}

// indexSet indexes the records of a set that a cipher opens. source says where each came from.
func indexSet(c *erasureLogCipher, set *erasures.Set, source func(record *erasureLogRecord, sealed []byte) sourced) (Index, error) {
	var records []sourced
	for _, sealed := range set.Records() {
		record, err := c.open(sealed)
		if err != nil {
			return Index{}, err
		} else if record != nil {
			records = append(records, source(record, sealed))
		}
	}
	return indexRecords(records), nil
}

// note keeps a record in the folder, and among those that were gathered.
func (t *Log) note(record erasureLogRecord) error {
	record.Version = erasureLogVersion
	one := new(erasures.Set)
	if err := t.folder.sealInto(one, record); err != nil {
		return err
	}
	sealed := one.Records()[0]
	return cmp.Or(durable.Save(t.path(notesFolder, fmt.Sprintf("%.12x.note", sha256.Sum256(sealed))), sealed), t.gathered.Add(sealed))
}

// Note implements recovery.ErasureLog.
func (t *Log) Note(ctx context.Context, b recovery.Basis) error {
	if err := t.note(erasureLogRecord{Basis: &b, Suspects: slices.Compact(slices.Sorted(slices.Values(t.suspects)))}); err != nil {
		return err
	}
	t.bases = append(t.bases, b)
	// The dead log's keepers are silent, and any other that misses this copies it from those that did not.
	t.peers().Push(ctx, t.gathered, t.keepers())
	return ctx.Err()
}

// Withdraw gives up erasures, so that no recovery applies them or asks about them. It works while a log is dead.
// If no keeper hears of it, a recovery from another folder treats the erasures as before.
// The IDs need not be known here, since an erasure's only record may be in a backup.
func (t *Log) Withdraw(ctx context.Context, ids ...string) error {
	if i := slices.IndexFunc(ids, func(id string) bool { return !erasureID.MatchString(id) }); i >= 0 {
		return api.Errorf(api.Invalid, "%q is not the ID of an erasure", ids[i])
	}
	for _, id := range ids {
		if err := t.note(erasureLogRecord{Withdrawn: id}); err != nil {
			return err
		}
	}
	t.peers().Push(ctx, t.gathered, t.keepers())
	return ctx.Err()
}
