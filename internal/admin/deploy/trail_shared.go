package deploy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/transport/retry"
)

// These are in the trail's folder. Release 0.5.0 passes over a name that starts with a dot.
const (
	notesFolder = ".notes"  // the records other than entries that were made from this folder
	sharedMark  = ".shared" // says that the keepers have the entries which earlier releases left here
)

var erasureID = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-\w{8}$`)

// keeperPatience is how long a record waits for a keeper that is restarting.
const keeperPatience = 5 * time.Second

// Trail is the directory's record of erasures: the union of an operator's folder, and of the sets that
// replicas and witnesses keep. Its index is empty until Gather has run.
type Trail struct {
	TrailIndex
	folder   *Folder
	operator move.Operator
	gathered *erasures.Set
}

// Trail returns the trail as an operator reaches it from this folder.
func (f *Folder) Trail(o move.Operator) *Trail {
	return &Trail{folder: f, operator: o, gathered: new(erasures.Set)}
}

func (t *Trail) peers() erasures.Peers {
	return erasures.Peers{Host: t.operator.Host, Net: t.operator.Net}
}

// Erase erases labels in every log, and succeeds once check has passed too and the keepers have confirmed the record.
// It returns no entry if the erasure could not be recorded in the folder, and so never began.
func (t *Trail) Erase(ctx context.Context, labels [][]byte, reference string, check func(context.Context) error) (*TrailEntry, move.Erasure, error) {
	entry, err := t.folder.startErasure(labels, reference, t.operator.Host.Now())
	if err != nil {
		return nil, move.Erasure{}, fmt.Errorf("the audit trail: %w (nothing was erased)", err)
	}
	// If this command is killed, a recovery from any folder asks about the erasure. A silent keeper does not stop it.
	_ = t.sendEntry(ctx, entry, 0)
	erasure, failure := t.operator.Erase(ctx, labels...)
	if failure == nil {
		failure = check(ctx)
	}
	if err := t.folder.finishErasure(entry, erasure, failure == nil, t.operator.Host.Now()); err != nil {
		return entry, erasure, errors.Join(failure, fmt.Errorf("the audit trail lacks the outcome: %w", err))
	}
	if failure != nil {
		return entry, erasure, cmp.Or(failure, t.sendEntry(ctx, entry, 0))
	}
	if _, err := os.Stat(t.path(sharedMark)); err != nil {
		_ = t.Share(ctx) // a damaged entry of another erasure must not fail this one, and the next tries again
	}
	return entry, erasure, t.sendEntry(ctx, entry, keeperPatience)
}

func (t *Trail) sendEntry(ctx context.Context, e *TrailEntry, patience time.Duration) error {
	key, err := t.folder.trailKey()
	set := new(erasures.Set)
	if err := cmp.Or(err, t.folder.sealInto(set, e.records(key)...)); err != nil {
		return err
	}
	return t.confirm(ctx, set, t.peers().Send, patience)
}

// confirm gives a set to the keepers, and fails unless enough of them have it.
func (t *Trail) confirm(ctx context.Context, set *erasures.Set, give func(context.Context, *erasures.Set, []string) erasures.Answers, patience time.Duration) error {
	cluster, answers := t.operator.Layout(), erasures.Answers{}
	policy := retry.Policy{Pause: patience / 10, Patience: patience, If: func(error) bool { return patience > 0 }}
	return retry.Run(ctx, t.operator.Host, policy, func(int) error {
		// Replicas go first, because a witness that is emptied just after its answer refills from them.
		for _, role := range []layout.Role{layout.Replica, layout.Witness} {
			left := slices.DeleteFunc(cluster.Nodes(), func(n *layout.Node) bool { _, done := answers[n.Name]; return done || n.Role != role })
			maps.Copy(answers, give(ctx, set, layout.Names(left)))
		}
		if missing := answers.Missing(cluster); len(missing) > 0 {
			return api.Errorf(api.Unfinished, "these nodes have not stored the record of erasures, which a recovery would need: %s. Each must be up, and run this release", strings.Join(missing, ", "))
		}
		return nil
	})
}

// Share gives the keepers all of the folder's records, and fails unless they confirm them.
func (t *Trail) Share(ctx context.Context) error {
	own, err := t.own()
	if err == nil {
		err = t.confirm(ctx, own, t.peers().Push, keeperPatience)
	}
	if err != nil {
		return err
	}
	return Save(t.path(sharedMark), nil)
}

func (t *Trail) path(names ...string) string {
	return filepath.Join(t.folder.Dir, trailFolder, filepath.Join(names...))
}

// own returns the folder's records. It fails at a file that may hide entries, such as a packed trail.
func (t *Trail) own() (*erasures.Set, error) {
	if _, others, _ := trailFiles(t.path()); len(others) > 0 { // the reading reports any error
		return nil, fmt.Errorf("%s is not the record of an erasure: unpack it if it holds some, and move it out of the trail", others[0])
	}
	var records []trailRecord
	if err := t.folder.readKeyedTrail(func(key trailKey, e *TrailEntry) { records = append(records, e.records(key)...) }); err != nil {
		return nil, err
	}
	return t.withNotes(records)
}

// withNotes returns the set of some records and of the folder's notes.
func (t *Trail) withNotes(records []trailRecord) (*erasures.Set, error) {
	notes, err := fs.Glob(os.DirFS(t.path(notesFolder)), "*.note")
	set := new(erasures.Set)
	if err := cmp.Or(err, t.folder.sealInto(set, records...)); err != nil {
		return nil, err
	}
	for _, name := range notes {
		sealed, err := os.ReadFile(t.path(notesFolder, name))
		if err := cmp.Or(err, set.Add(sealed)); err != nil {
			return nil, err
		}
	}
	return set, nil
}

func (f *Folder) sealInto(set *erasures.Set, records ...trailRecord) error {
	c, err := f.trailCipher()
	for i := 0; i < len(records) && err == nil; i++ {
		sealed, errSeal := c.seal(records[i])
		err = cmp.Or(errSeal, set.Add(sealed))
	}
	return err
}

// Gather implements recovery.Trail.
func (t *Trail) Gather(ctx context.Context, folders []host.Disk, stolen bool) (whole bool, err error) {
	if t.gathered, err = t.own(); err != nil {
		return false, err
	}
	return t.addOthers(ctx, folders, stolen)
}

// Browse is Gather for a listing, which matches no label. So it needs no entry's key, and passes over files that are no entry.
func (t *Trail) Browse(ctx context.Context) (whole bool, err error) {
	keys, err := t.folder.trailKeys()
	if err != nil {
		return false, err
	}
	var records []trailRecord
	err = t.folder.readTrail(func(e *TrailEntry) error {
		records = append(records, e.records(keys[string(e.KeyID)])...)
		return nil
	})
	if err != nil {
		return false, err
	}
	browsed := t.folder.Trail(t.operator) // which keeps a record that lacks its key from ever being shared
	if browsed.gathered, err = t.withNotes(records); err == nil {
		whole, err = browsed.addOthers(ctx, nil, false)
	}
	t.TrailIndex = browsed.TrailIndex
	return whole, err
}

// addOthers adds the keepers' records to the folder's, which are all that has been gathered so far, and indexes them.
func (t *Trail) addOthers(ctx context.Context, folders []host.Disk, stolen bool) (whole bool, _ error) {
	own := map[string]bool{}
	for _, sealed := range t.gathered.Records() {
		own[string(sealed)] = true
	}
	for _, disk := range folders {
		_ = t.gathered.AddFolder(disk) // a folder can only add to the set, and never counts towards its being whole
	}
	cluster := t.operator.Layout()
	whole = t.peers().Pull(ctx, t.gathered, layout.Names(erasures.Keepers(cluster))).Whole(cluster)
	c, err := t.folder.trailCipher()
	if err != nil {
		return false, err
	}
	var records []sourced
	for _, sealed := range t.gathered.Records() {
		record, err := c.open(sealed)
		if err != nil {
			return false, err
		} else if record != nil {
			records = append(records, sourced{record, own[string(sealed)], stolen && !own[string(sealed)]})
		}
	}
	t.TrailIndex = indexRecords(records)
	return whole, ctx.Err()
}

// note keeps a record in the folder, and among those that were gathered.
func (t *Trail) note(record trailRecord) error {
	record.Version = trailVersion
	one := new(erasures.Set)
	if err := t.folder.sealInto(one, record); err != nil {
		return err
	}
	sealed := one.Records()[0]
	return cmp.Or(Save(t.path(notesFolder, fmt.Sprintf("%.12x.note", sha256.Sum256(sealed))), sealed), t.gathered.Add(sealed))
}

// Note implements recovery.Trail.
func (t *Trail) Note(ctx context.Context, b recovery.Basis) error {
	if err := t.note(trailRecord{Basis: &b, Suspects: slices.Compact(slices.Sorted(slices.Values(t.suspects)))}); err != nil {
		return err
	}
	t.bases = append(t.bases, b)
	// The dead log's keepers are silent, and any other that misses this copies it from those that did not.
	t.peers().Push(ctx, t.gathered, layout.Names(erasures.Keepers(t.operator.Layout())))
	return ctx.Err()
}

// Withdraw gives up erasures, so that no recovery applies them or asks about them. It works while a log is dead.
// If no keeper hears of it, a recovery from another folder treats the erasures as before.
// The IDs need not be known here, since an erasure's only record may be in a backup.
func (t *Trail) Withdraw(ctx context.Context, ids ...string) error {
	if i := slices.IndexFunc(ids, func(id string) bool { return !erasureID.MatchString(id) }); i >= 0 {
		return api.Errorf(api.Invalid, "%q is not the ID of an erasure", ids[i])
	}
	for _, id := range ids {
		if err := t.note(trailRecord{Withdrawn: id}); err != nil {
			return err
		}
	}
	t.peers().Push(ctx, t.gathered, layout.Names(erasures.Keepers(t.operator.Layout())))
	return ctx.Err()
}
