package deploy

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt/chain"
)

// RecoveryDir is the part of the operator's folder that has to do with recovery.
const RecoveryDir = "recovery"

const (
	recoveryFile = RecoveryDir + "/public.json"
	recoveryCopy = configDir + "/recovery.json" // from before the manifest had it, and only read
)

// Recovery is what an app ships in order to outlive a log. The manifest has it, so a change is a new
// revision, by which a folder from before is known. The recoveryFile and the PublicFile have it too.
type Recovery struct {
	chain.RecoveryKeys
	Notice   []byte `json:"notice,omitempty"`   // the latest that was published
	Revision uint64 `json:"revision,omitempty"` // the one that last changed it
	// Earlier are the notices before Notice, oldest first. A receipt may rest on one whose keys have since been replaced.
	Earlier [][]byte `json:"earlier_notices,omitempty"`
}

func (*Recovery) format() string { return "keyferry recovery keys 1" }

// ReadRecovery returns the latest that any file of the operator's folder or the viewer's has, since
// each may have been restored from another backup. It is zero if none has one.
func ReadRecovery(dir string) (*Recovery, error) {
	var (
		m          manifest
		public     Public
		file, last Recovery
	)
	for name, d := range map[string]document{manifestFile: &m, recoveryFile: &file, recoveryCopy: &last} {
		if err := loadIfThere(filepath.Join(dir, name), d); err != nil {
			return nil, err
		}
	}
	_ = load(filepath.Join(dir, PublicFile), &public) // init is how a damaged one is replaced
	copies := slices.DeleteFunc([]*Recovery{m.Recovery, &file, public.Recovery, &last}, (*Recovery).isZero)
	latest := slices.MaxFunc(append(copies, new(Recovery)), func(a, b *Recovery) int { return cmp.Compare(a.Revision, b.Revision) })
	for _, r := range copies { // a notice dates itself, which is all that release 0.3.0 does
		if r.noticeNumber() > latest.noticeNumber() {
			latest.Notice = r.Notice
		}
	}
	return latest, nil
}

func (r *Recovery) noticeNumber() uint64 {
	if notice, err := chain.ParseNotice(r.Notice); err == nil {
		return notice.Number
	}
	return 0
}

// Ends returns those of the latest notice, if there is one.
func (r *Recovery) Ends() []chain.End {
	if notice, err := chain.ParseNotice(r.Notice); err == nil {
		return notice.Ends
	}
	return nil
}

// LeadsTo reports whether the latest notice sends phones to a log.
func (r *Recovery) LeadsTo(log *layout.Log) bool {
	notice, err := chain.ParseNotice(r.Notice)
	return err == nil && bytes.Equal(notice.Successor.Configuration, log.Configuration)
}

// CheckRecoveryKeys fails if the folder cannot tell which keys are the latest. Release 0.3.0 changes only
// the recoveryFile, and dates nothing, so such a file may be later than the manifest as well as earlier.
func CheckRecoveryKeys(dir string) error {
	var (
		m    manifest
		file Recovery
	)
	undated := cmp.Or(load(filepath.Join(dir, recoveryFile), &file), load(filepath.Join(dir, manifestFile), &m)) == nil && file.Revision == 0
	if undated && m.Recovery != nil && !reflect.DeepEqual(file.RecoveryKeys, m.Recovery.RecoveryKeys) {
		return fmt.Errorf("%s and %s in %s have different recovery keys: say which are right with `keyferry notice trust`", recoveryFile, manifestFile, dir)
	}
	return nil
}

func (r *Recovery) isZero() bool { return r == nil || len(r.Keys) == 0 && len(r.Notice) == 0 }

// ChangeRecovery edits the Recovery of the operator's folder, as a new revision. It needs no secrets.
func (f *Folder) ChangeRecovery(edit func(*Recovery)) error {
	lock, err := lockFolder(f.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	var m manifest
	r, errRecovery := ReadRecovery(f.Dir)
	if err := cmp.Or(errRecovery, load(filepath.Join(f.Dir, manifestFile), &m)); err != nil {
		return err
	}
	public, err := m.latestPublic(f.Dir)
	if err != nil {
		return err
	}
	before := *r
	if edit(r); before.Notice != nil && r.noticeNumber() > before.noticeNumber() {
		r.Earlier = append(r.Earlier, before.Notice)
	}
	if !reflect.DeepEqual(r, m.Recovery) {
		m.advance(m.Revision + 1)
		m.Recovery, r.Revision = r, m.Revision
	}
	if err := spread(f.Dir, &m); err != nil {
		return err
	}
	if err := cmp.Or(publish(f.Dir, public, r), m.tidyArchive(f.Dir)); err != nil {
		return err
	}
	_, err = f.Reload()
	return err
}

// spread saves a manifest whose latest change is to its Recovery. The operator's goes first, so that no
// node folder is ever ahead of it. A node folder that is gone, or that lacks more than this change, is left to init.
func spread(dir string, m *manifest) error {
	folders, encoded := []string{}, encode(m)
	for name := range limitedFolders {
		folders = append(folders, filepath.Join(dir, name))
	}
	for _, n := range m.Layout.Nodes() {
		folders = append(folders, NodeFolder(dir, n.Name))
	}
	err := durable.Save(filepath.Join(dir, manifestFile), encoded)
	for _, folder := range folders {
		if err == nil && m.Recovery.Revision == m.Revision && revisionOf(folder) == m.Revision-1 {
			err = durable.Save(filepath.Join(folder, manifestFile), encoded)
		}
	}
	return err
}

// carryRecovery puts the folder's Recovery in the new manifest.
func (d *deployment) carryRecovery() error {
	r, err := ReadRecovery(d.dir)
	if !r.isZero() {
		d.manifest.Recovery = r
	}
	return cmp.Or(err, CheckRecoveryKeys(d.dir))
}

// publish writes the PublicFile, after the copy of the Recovery that it holds. It keeps the pins of the file that it replaces.
func publish(dir string, public *Public, r *Recovery) error {
	public.Pins = readPins(dir)
	if public.Recovery = r; r != nil {
		if err := durable.Save(filepath.Join(dir, recoveryFile), encode(r)); err != nil {
			return err
		}
	}
	return durable.Save(filepath.Join(dir, PublicFile), encode(public))
}

// ReadNotice reads a notice that is gathering signatures.
func ReadNotice(path string) (*chain.Notice, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	notice, err := chain.ParseNotice(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return notice, nil
}

// WriteNotice replaces such a file.
func WriteNotice(path string, notice *chain.Notice) error {
	encoded, err := notice.Encode()
	if err != nil {
		return err
	}
	return durable.Save(path, encoded)
}
