package deploy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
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
// It also makes the data folder, since all that the operator sends is config/.
func MakeAuditorKey(dir string, suite kt.Suite, o Options) (string, error) {
	path, key := filepath.Join(dir, auditorKeyFile), new(auditorKey)
	err := load(path, key)
	if errors.Is(err, fs.ErrNotExist) {
		key = &auditorKey{suite, o.draw(filepath.Base(dir) + " auditor")}
		err = durable.Save(path, encode(key))
	}
	if err != nil {
		return "", err
	}
	if key.Suite != suite {
		return "", fmt.Errorf("%s already holds a key of the suite %v: use another folder", dir, key.Suite)
	}
	return hex.EncodeToString(kt.NewSigningKey(suite, key.Seed).Public()), os.MkdirAll(Data(dir), 0o700)
}

// AppointAuditors makes a key in the folder of each auditor in a spec, and names it there.
// Only test clusters use it, since their operator is their auditor too. The first log gets a closing auditor.
func AppointAuditors(dir string, spec *Spec, o Options) (err error) {
	for i, l := range spec.Logs {
		key := &l.AuditorKey
		if i == 0 {
			key = &l.ClosingAuditorKey
		}
		if l.Auditor != nil && err == nil {
			*key, err = MakeAuditorKey(NodeFolder(dir, l.Auditor.Name), l.withDefaults().Suite, o)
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
	return &kt.Auditing{MaxLag: time.Duration(l.MaxAuditorLag), Key: decodeKey(l.AuditorKey)}
}

// decodeKey returns nil, which no suite accepts, for text that is empty or not hexadecimal.
func decodeKey(text string) []byte {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) == 0 {
		return nil
	}
	return key
}

func (r *review) auditor(at place, l *LogSpec) {
	setting, key := "auditor_key", l.AuditorKey
	if key == "" {
		setting, key = "closing_auditor_key", l.ClosingAuditorKey
		r.require(l.MaxAuditorLag == 0, at.in("max_auditor_lag"), "max_auditor_lag needs auditor_key")
	} else {
		r.require(l.ClosingAuditorKey == "", at.in("closing_auditor_key"), "a log has one auditor: give auditor_key or closing_auditor_key, not both")
		r.require(l.MaxAuditorLag/2 >= l.Period, at.in("max_auditor_lag"), "max_auditor_lag must be at least two periods, since an entry is audited only after it is made")
	}
	if key == "" {
		r.require(l.Auditor == nil, at.in("auditor"), "an auditor needs auditor_key or closing_auditor_key, which it prints with `keyferry auditor keygen`")
		return
	}
	r.require(l.Auditor != nil || len(l.Sequencers) == 0, at.in(setting), `log %q names an auditor's key, so it needs auditor = {name = "...", address = "HOST:PORT"}`, l.Name)
	if l.Suite.Valid() {
		config := LogKeys{}.configuration(l)
		config.Auditor = &kt.Auditing{Key: decodeKey(key)}
		r.require(config.Validate() == nil, at.in(setting),
			"%s is not a public key of the suite %v: the auditor prints one with `keyferry auditor keygen --suite %[2]v`", setting, l.Suite)
	}
}

// nameAuditors has a phone trust each log's auditor.
func nameAuditors(o *client.Options, c *layout.Cluster) {
	o.ClosingAuditors = map[kt.Hash][]byte{}
	for _, l := range c.Logs {
		if auditor := l.Config().Auditor; auditor != nil {
			o.Auditors = append(o.Auditors, auditor.Key)
		}
		o.ClosingAuditors[l.ID()] = l.ClosingAuditor
	}
}
