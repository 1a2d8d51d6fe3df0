package retire

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

// The manifest's file is its magic, the SHA-256 of the rest, and JSON.
const (
	manifestName  = "manifest"
	manifestDraft = "manifest.new"
	manifestMagic = "KFRG\x01"
)

// ErrDamaged reports that the registrar's folder does not hold what it wrote there.
var ErrDamaged = errors.New("is damaged")

func damaged(name string) error { return fmt.Errorf("the registrar's file %s %w", name, ErrDamaged) }

// newName returns a name that no file has had, so a failed step's files are never taken for another's.
func newName(kind string) string { return kind + "-" + strings.ToLower(rand.Text()) }

// manifest is all that operators have told the registrar. One that is in use is never changed.
type manifest struct {
	Entries []entry             `json:"cohorts"` // in order of name
	Frozen  []protocol.Freezing `json:"frozen"`
}

type entry struct {
	Log    kt.Hash          `json:"log"`
	Cohort receipt.Cohort   `json:"cohort"`
	Files  fileSet          `json:"files"`
	Waiver *protocol.Waiver `json:"waiver,omitempty"`

	open *cohort
}

func (m *manifest) clone() *manifest {
	return &manifest{slices.Clone(m.Entries), slices.Clone(m.Frozen)}
}

// of returns the entries for one log.
func (m *manifest) of(log kt.Hash) (entries []*entry) {
	for i := range m.Entries {
		if m.Entries[i].Log == log {
			entries = append(entries, &m.Entries[i])
		}
	}
	return entries
}

func (m *manifest) find(id protocol.CohortID) (*entry, error) {
	for _, e := range m.of(id.Log) {
		if e.Cohort.Name == id.Name {
			return e, nil
		}
	}
	return nil, api.Errorf(api.NotFound, "no cohort is named %q", id.Name)
}

// operator returns the key with which a log's enrolment was frozen, if it was.
func (m *manifest) operator(log kt.Hash) (key receipt.OperatorKey, frozen bool) {
	i := slices.IndexFunc(m.Frozen, func(f protocol.Freezing) bool { return f.Log == log })
	if i < 0 {
		return key, false
	}
	return m.Frozen[i].Operator, true
}

// enrolment returns a log's cohorts as they are recorded once frozen.
func (m *manifest) enrolment(log kt.Hash) receipt.Enrolment {
	enrolment := receipt.Enrolment{Log: log}
	enrolment.Operator, _ = m.operator(log)
	for _, e := range m.of(log) {
		enrolment.Cohorts = append(enrolment.Cohorts, e.Cohort)
	}
	return enrolment
}

func (m *manifest) roll(log kt.Hash) *protocol.Roll {
	roll := &protocol.Roll{Cohorts: []protocol.Cohort{}}
	_, roll.Frozen = m.operator(log)
	for _, e := range m.of(log) {
		roll.Cohorts = append(roll.Cohorts, *e.progress())
	}
	return roll
}

func (e *entry) progress() *protocol.Cohort {
	c := &protocol.Cohort{Name: e.Cohort.Name, Devices: e.Cohort.Devices, Closed: e.open.journal.count(), Roster: e.Cohort.Roster[:]}
	if e.Waiver != nil {
		c.Exception = e.Waiver.Exception.Reason
	}
	return c
}

// save replaces the manifest on disk. A crash leaves the old one or the new.
func (m *manifest) save(disk host.Disk) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(body)
	if err := writeWhole(disk, manifestDraft, slices.Concat([]byte(manifestMagic), sum[:], body)); err != nil {
		return err
	}
	if err := disk.Rename(manifestDraft, manifestName); err != nil {
		return err
	}
	return disk.Sync()
}

// loadManifest reads the manifest, or starts an empty one in an empty folder, and removes the
// files that it does not list.
func loadManifest(disk host.Disk) (*manifest, error) {
	names, err := disk.List()
	if err != nil {
		return nil, err
	}
	if len(names) == 0 || slices.Equal(names, []string{manifestDraft}) {
		m := new(manifest)
		return m, m.save(disk)
	}
	m, err := readManifest(disk)
	if err != nil {
		return nil, err
	}
	// A killed process may have renamed the manifest and not synced the folder.
	if err := disk.Sync(); err != nil {
		return nil, err
	}
	return m, m.sweep(disk, names)
}

func readManifest(disk host.Disk) (*manifest, error) {
	file, size, err := openRecords(disk, manifestName, manifestMagic, 1)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, int64(len(manifestMagic)), size))
	if err != nil {
		return nil, err
	}
	m, split := new(manifest), min(len(content), sha256.Size)
	if sum := sha256.Sum256(content[split:]); !bytes.Equal(sum[:], content[:split]) || json.Unmarshal(content[split:], m) != nil {
		return nil, damaged(manifestName)
	}
	return m, nil
}

func (m *manifest) sweep(disk host.Disk, names []string) error {
	for _, name := range names {
		ours := strings.HasPrefix(name, "cohort-") || strings.HasPrefix(name, "sorting-")
		listed := slices.ContainsFunc(m.Entries, func(e entry) bool { return name == e.Files.roster() || name == e.Files.journal() })
		if ours && !listed {
			if err := disk.Remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeWhole(disk host.Disk, name string, content []byte) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(writeSynced(file, content, 0), file.Close())
}

func writeSynced(file host.File, content []byte, offset int64) error {
	if _, err := file.WriteAt(content, offset); err != nil {
		return err
	}
	return file.Sync()
}
