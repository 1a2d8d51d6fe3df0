package backup

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// forger can write to a backup's place, and has no key. It renews every hash that no head signs.
type forger struct {
	*rig
	place  Folder
	reader *Reader
}

func (f forger) editChunks(edit func(*dump.Chunk)) {
	for _, partition := range f.reader.manifest.logs[0].partitions {
		for _, layer := range partition.layers {
			for i, o := range layer {
				var chunk dump.Chunk
				f.must(o.parse(f.Context(), f.place, &chunk))
				edit(&chunk)
				content := wire.Append(nil, &chunk)
				layer[i].Length, layer[i].SHA256 = int64(len(content)), new(sha256.Sum256(content))[:]
				f.must(os.WriteFile(filepath.Join(string(f.place), o.Name), content, 0o600))
			}
		}
	}
}

func (f forger) editLabel(label string, edit func(*record.Part)) {
	f.editChunks(func(chunk *dump.Chunk) {
		for i := range chunk.Labels {
			if string(chunk.Labels[i].Label) == label {
				edit(&chunk.Labels[i])
			}
		}
	})
}

// folder returns a replica's data with the forged contents, and with digests that agree with them.
func (f forger) folder() host.Disk {
	l, disk := &f.reader.manifest.logs[0], host.Dir(f.TempDir())
	for p := range l.bits.All().End {
		l.head.States[p], _, _ = unpackPartition(f.Context(), f.place, l, p, disk) // which may report that the state has changed
	}
	f.must(f.reader.unpackEntries(f.Context(), l, disk))
	f.must(store.FinishBuild(disk, store.Config{Bits: l.bits, Range: l.bits.All()}, &l.head))
	return disk
}

func TestNoForgeryPassesForWhatTheHeadSigns(t *testing.T) {
	t.Parallel()
	shared, forged := startRig(t, local.Shape{Logs: 1}), chain.Value{Kind: chain.KindUser, Bytes: []byte("forged")}.Encode()
	for name, forge := range map[string]func(forger){
		"a value": func(f forger) { f.editLabel("user1", func(p *record.Part) { p.Versions[0].Value = forged }) },
		"a value and its leaf": func(f forger) {
			var was, now kt.Hash
			f.editLabel("user1", func(p *record.Part) {
				v := &p.Versions[0]
				was, now, v.Value = v.Commitment, kt.Commit(v.Opening, p.Label, 0, forged), forged
			})
			f.editChunks(func(chunk *dump.Chunk) {
				for i := range chunk.Leaves {
					if chunk.Leaves[i].Commitment == was {
						chunk.Leaves[i].Commitment = now
					}
				}
			})
		},
		"a tombstone": func(f forger) { f.editLabel("user1", func(p *record.Part) { p.Tombstoned = true }) },
		"a version hidden under another label": func(f forger) {
			f.editLabel("user1", func(p *record.Part) { p.Label, p.Erased, p.Versions[0].Value = []byte("nobody"), 1, nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, place := *shared, Folder(t.TempDir())
			r.T = t
			r.backUp(r.job(), place)
			f := forger{&r, place, r.open(place)}
			forge(f)
			copied := recovery.Copy{Name: "the forgery", Disk: f.folder()}
			if err := recovery.VerifyCopy(t.Context(), host.OS{}, r.cluster.Layout().Logs[0], copied); err == nil || !strings.Contains(err.Error(), "has been altered") {
				t.Errorf("as a replica's folder it gave %v", err)
			}
			if _, err := f.reader.Rehearse(t.Context(), r.cluster.Folder); !errors.Is(err, ErrDamaged) {
				t.Errorf("the check gave %v", err)
			}
		})
	}
}

// A real recovery does not first call VerifyCopy, as a check does.
func TestARecoveryMatchesItsCopiesToTheHeadItself(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	f := forger{r, place, r.open(place)}
	f.editLabel("user1", func(p *record.Part) {
		p.Versions[0].Value = chain.Value{Kind: chain.KindUser, Bytes: []byte("forged")}.Encode()
	})
	throwaway, err := local.UpRehearsal(t.Context(), t.TempDir(), r.cluster.Folder)
	r.must(err)
	defer throwaway.Discard()
	copies := map[string][]recovery.Copy{"old": {{Name: "the forgery", Disk: f.folder()}}}
	job, err := f.reader.planRecovery(r.Context(), throwaway.Folder, r.cluster.Folder, copies)
	f.must(err)
	if _, err := recoverInto(t.Context(), throwaway.Folder, job); err == nil || !strings.Contains(err.Error(), "has been altered") {
		t.Errorf("the recovery gave %v", err)
	}
}

func TestAValueThatVanishesFromABackupNeedsAnErasure(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	f := forger{r, place, r.open(place)}
	f.editLabel("user1", func(p *record.Part) { p.Erased, p.Versions[0].Value = 1, nil })
	if _, err := f.reader.Rehearse(t.Context(), r.cluster.Folder); err == nil || !strings.Contains(err.Error(), "no erasure accounts") {
		t.Fatalf("the check gave %v", err)
	}

	// The backup is just so if an erasure has come between its head and its copy of the label.
	r.must(r.erase("user1"))
	later := Folder(t.TempDir())
	r.backUp(r.job(), later)
	records := r.open(later).manifest.erasures
	content, err := records.read(t.Context(), later)
	records.Name = objectName(9, 1)
	r.must(errors.Join(err, place.Put(t.Context(), records.Name, content)))
	f.reader.manifest.erasures = records
	_, err = f.reader.Rehearse(t.Context(), r.cluster.Folder)
	r.must(err)
}

func TestAMovedValueThatVanishesFromABackupNeedsAnErasure(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{}), Folder(t.TempDir())
	r.must(r.operator.Start(t.Context(), "old", operator.Pace{}))
	r.must(second(r.operator.Await(t.Context(), "old", func(operator.Progress) {})))
	r.backUp(r.job(), place)
	f := forger{r, place, r.open(place)}
	f.editLabel("user1", func(p *record.Part) { p.Erased, p.Versions[0].Value = 1, nil })
	f.reader.manifest.logs = f.reader.manifest.logs[:1] // the new log is lost
	if outcome, err := f.reader.Rehearse(t.Context(), r.cluster.Folder); err == nil || !strings.Contains(err.Error(), "no erasure accounts") {
		t.Errorf("the check came to %+v (%v)", outcome, err)
	}
}
