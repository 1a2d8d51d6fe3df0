package retire

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

var manifestFile = durable.File{Name: "manifest", Magic: "keyferry registrar 1\n"}

func damaged(name string) error {
	return fmt.Errorf("the registrar's file %s is %w", name, durable.ErrDamaged)
}

// newName returns a name that no file has had, so a failed step's files are never taken for another's.
func newName(kind string) string { return kind + "-" + strings.ToLower(rand.Text()) }

// manifest is all that operators have told the registrar, as a copy of what the logs hold.
// One that is in use is never changed.
type manifest struct {
	Entries []entry // in order of name
	Frozen  []protocol.Freezing
}

type entry struct {
	Log    kt.Hash
	Cohort receipt.Cohort
	Files  fileSet
	// Exception has no reason unless the cohort is excepted.
	Exception receipt.Exception

	open       *cohort // nil, and no Files, if the roster is missing
	replicated bool    // the logs have the roster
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

func (m *manifest) named(log kt.Hash, name string) *entry {
	for i := range m.Entries {
		if e := &m.Entries[i]; e.Cohort.Name == name && e.Log == log {
			return e
		}
	}
	return nil
}

func (m *manifest) find(id protocol.CohortID) (*entry, error) {
	if e := m.named(id.Log, id.Name); e != nil {
		return e, nil
	}
	return nil, api.Errorf(api.NotFound, "no cohort is named %q", id.Name)
}

// held returns a copy with only the cohorts that have files.
func (m *manifest) held() *manifest {
	held := m.clone()
	held.Entries = slices.DeleteFunc(held.Entries, func(e entry) bool { return e.open == nil })
	return held
}

func (m *manifest) frozen(log kt.Hash) bool {
	_, isFrozen := m.operator(log)
	return isFrozen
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
	roll := &protocol.Roll{Cohorts: []protocol.Cohort{}, Frozen: m.frozen(log)}
	for _, e := range m.of(log) {
		roll.Cohorts = append(roll.Cohorts, *e.progress())
	}
	return roll
}

// load opens the cohort's files, and checks its roster against the manifest.
func (e *entry) load(disk host.Disk) error {
	c, err := openCohort(disk, e.Files)
	if err != nil {
		return err
	}
	if c.describe(e.Cohort.Name) != e.Cohort {
		c.close()
		return damaged(e.Files.roster())
	}
	e.open = c
	return nil
}

func (e *entry) progress() *protocol.Cohort {
	p := &protocol.Cohort{
		Name: e.Cohort.Name, Devices: e.Cohort.Devices, Roster: e.Cohort.Roster[:],
		Exception: e.Exception.Reason, Missing: e.open == nil,
	}
	if e.open != nil {
		p.Closed = e.open.journal.count()
	}
	return p
}

// Code implements wire.Message.
func (m *manifest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Entries, (*entry).code)
	wire.Slice(c, &m.Frozen, func(f *protocol.Freezing, c *wire.Codec) {
		c.Fixed(f.Log[:])
		c.Fixed(f.Operator[:])
	})
}

func (e *entry) code(c *wire.Codec) {
	c.Fixed(e.Log[:])
	codeCohort(&e.Cohort, c)
	wire.String(c, &e.Files)
	codeException(&e.Exception, c)
}

func codeCohort(cohort *receipt.Cohort, c *wire.Codec) {
	wire.String(c, &cohort.Name)
	wire.Uint(c, &cohort.Devices)
	c.Fixed(cohort.Roster[:])
}

func codeException(x *receipt.Exception, c *wire.Codec) {
	wire.String(c, &x.Reason)
	c.Fixed(x.Signature[:])
}

// loadManifest reads the manifest, or starts an empty one in a folder with no cohort, and removes the
// files that it does not list.
func loadManifest(disk host.Disk) (*manifest, error) {
	names, err := disk.List()
	if err != nil {
		return nil, err
	}
	m, err := readManifest(disk, names)
	if errors.Is(err, errUnused) {
		return m, manifestFile.Save(disk, m)
	} else if err != nil {
		return nil, err
	}
	// A killed process may have renamed the manifest and not synced the folder.
	if err := disk.Sync(); err != nil {
		return nil, err
	}
	return m, m.sweep(disk, names)
}

var errUnused = errors.New("the folder has no manifest and no cohort")

func readManifest(disk host.Disk, names []string) (*manifest, error) {
	m := new(manifest)
	err := manifestFile.Load(disk, m)
	if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(names, isCohortFile) {
		err = errUnused
	}
	return m, err
}

func isCohortFile(name string) bool { return strings.HasPrefix(name, "cohort-") }

func (m *manifest) sweep(disk host.Disk, names []string) error {
	listed := make(map[string]bool)
	for _, e := range m.Entries {
		listed[e.Files.roster()], listed[e.Files.journal()] = true, true
	}
	for _, name := range names {
		ours := isCohortFile(name) || strings.HasPrefix(name, "sorting-")
		if ours && !listed[name] {
			if err := disk.Remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}
