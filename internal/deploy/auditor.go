package deploy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

// auditorKeyFile is beside an auditor's config/ and data/. It is its own: init neither writes nor reads it.
const auditorKeyFile = "auditor.key"

type auditorKey struct {
	Suite kt.Suite `json:"suite"`
	Seed  Secret   `json:"seed"`
}

func (*auditorKey) format() string { return "keyferry auditor key 1" }

// ReadAuditorKey returns the key in an auditor's folder.
func ReadAuditorKey(dir string) (*kt.SigningKey, error) {
	path, key := filepath.Join(dir, auditorKeyFile), new(auditorKey)
	switch err := load(path, key); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("put the key that `keyferry auditor keygen` made in this folder: %w", err)
	case err != nil:
		return nil, err
	case !key.Suite.Valid():
		return nil, fmt.Errorf("%s names no suite", path)
	}
	return kt.NewSigningKey(key.Suite, key.Seed), nil
}

// MakeAuditorKey returns the public key of the auditor in a folder, as a cluster file gives it.
// It makes a key only if there is none, since a log can never change its auditor's.
func MakeAuditorKey(dir string, suite kt.Suite, o Options) (string, error) {
	path, key := filepath.Join(dir, auditorKeyFile), new(auditorKey)
	err := load(path, key)
	if errors.Is(err, fs.ErrNotExist) {
		key = &auditorKey{suite, o.draw(filepath.Base(dir) + " auditor")}
		err = save(path, encode(key))
	}
	if err != nil {
		return "", err
	}
	if key.Suite != suite {
		return "", fmt.Errorf("%s already holds a key of the suite %v: use another folder", dir, key.Suite)
	}
	return hex.EncodeToString(kt.NewSigningKey(suite, key.Seed).Public()), nil
}

// AppointAuditors makes a key in the bundle of each auditor in a spec, and names it there.
// It is for test clusters, whose operator is their auditor too.
func AppointAuditors(dir string, spec *Spec, o Options) (err error) {
	for _, l := range spec.Logs {
		if l.Auditor != nil && err == nil {
			l.AuditorKey, err = MakeAuditorKey(Bundle(dir, l.Auditor.Name), l.withDefaults().Suite, o)
		}
	}
	return err
}

// auditing returns a log's part of the configuration for its auditor, or nil. A log has its mode
// from its first entry, so that is where the auditor starts.
func (l *LogSpec) auditing() *kt.Auditing {
	if l.AuditorKey == "" {
		return nil
	}
	key, err := hex.DecodeString(l.AuditorKey)
	if err != nil {
		key = nil // which no suite accepts
	}
	return &kt.Auditing{MaxLag: time.Duration(l.MaxAuditorLag), Key: key}
}

func (r *review) auditor(at place, l *LogSpec) {
	if l.AuditorKey == "" {
		r.require(l.Auditor == nil && l.MaxAuditorLag == 0, at.in("auditor_key"), "an audited log needs auditor_key, which its auditor prints with `keyferry auditor keygen`")
		return
	}
	r.require(!l.Suite.Valid() || LogKeys{}.configuration(l).Validate() == nil, at.in("auditor_key"),
		"auditor_key is not a public key of the suite %v: the auditor prints one with `keyferry auditor keygen --suite %[1]v`", l.Suite)
	r.require(l.Auditor != nil || l.Sealed, at.in("auditor"), `log %q names an auditor's key, so it needs auditor = {name = "...", address = "HOST:PORT"}`, l.Name)
	r.require(l.MaxAuditorLag/2 >= l.Period, at.in("max_auditor_lag"), "max_auditor_lag must be at least two periods, since an entry is audited only after it is made")
}

// auditorKeys returns the keys that the logs' configurations name.
func auditorKeys(c *layout.Cluster) (keys [][]byte) {
	for _, l := range c.Logs {
		if config, err := kt.ParseConfiguration(l.Configuration); err == nil && config.Auditor != nil {
			keys = append(keys, config.Auditor.Key)
		}
	}
	return keys
}
