package deploy

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// RecoveryDir is the part of the operator's folder that has to do with recovery.
const RecoveryDir = "recovery"

// The Recovery is kept twice, so that a backup of either folder has it. The viewer's folder has the second.
const (
	recoveryFile = RecoveryDir + "/public.json"
	recoveryCopy = configDir + "/recovery.json"
)

// Recovery is what an app ships in order to outlive a log.
type Recovery struct {
	chain.RecoveryKeys
	Notice []byte `json:"notice,omitempty"` // the latest that was published
}

func (*Recovery) format() string { return "keyferry recovery keys 1" }

// ReadRecovery returns that of the operator's folder or the viewer's. It is zero only if no file there has one,
// so a folder that was restored in part never makes an app that cannot be recovered.
func ReadRecovery(dir string) (*Recovery, error) {
	r := new(Recovery)
	if err := load(filepath.Join(dir, recoveryFile), r); !errors.Is(err, fs.ErrNotExist) {
		return r, err
	}
	if public, err := ReadPublic(filepath.Join(dir, PublicFile)); err == nil && public.Recovery != nil {
		return public.Recovery, nil
	}
	if err := load(filepath.Join(dir, recoveryCopy), r); !errors.Is(err, fs.ErrNotExist) {
		return r, err
	}
	return r, nil
}

// ChangeRecovery edits the folder's Recovery, and the PublicFile with it.
func ChangeRecovery(dir string, edit func(*Recovery)) error {
	r, err := ReadRecovery(dir)
	if err != nil {
		return err
	}
	public, err := ReadPublic(filepath.Join(dir, PublicFile))
	if err != nil {
		return err
	}
	edit(r)
	return publish(dir, public, r)
}

func (d *deployment) writePublic() error {
	r, err := ReadRecovery(d.dir)
	if err != nil {
		return err
	}
	return publish(d.dir, d.public(), r)
}

// publish writes the PublicFile, after every copy of the Recovery that it holds.
func publish(dir string, public *Public, r *Recovery) error {
	if len(r.Keys) > 0 || len(r.Notice) > 0 {
		public.Recovery = r
		for _, name := range []string{recoveryFile, recoveryCopy, filepath.Join(ViewerDir, recoveryCopy)} {
			if err := save(filepath.Join(dir, name), encode(r)); err != nil {
				return err
			}
		}
	}
	return save(filepath.Join(dir, PublicFile), encode(public))
}

type recoveryKey struct {
	Seed Secret `json:"seed"`
}

func (*recoveryKey) format() string { return "keyferry recovery key 1" }

// NewRecoveryKey writes a new key to a file that does not exist yet, and returns its public half.
func NewRecoveryKey(path string) (ed25519.PublicKey, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	var key recoveryKey
	rand.Read(key.Seed[:])
	return ed25519.NewKeyFromSeed(key.Seed[:]).Public().(ed25519.PublicKey), save(path, encode(&key))
}

// ReadRecoveryKey reads what NewRecoveryKey wrote.
func ReadRecoveryKey(path string) (ed25519.PrivateKey, error) {
	var key recoveryKey
	if err := load(path, &key); err != nil {
		return nil, err
	}
	if key.Seed == (Secret{}) {
		return nil, fmt.Errorf("%s holds no key", path)
	}
	return ed25519.NewKeyFromSeed(key.Seed[:]), nil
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
	return save(path, encoded)
}

// TrailIndex finds labels in the audit trail of erasures.
type TrailIndex struct {
	key     trailKey
	entries map[[fingerprintSize]byte][]*TrailEntry
}

// IndexErasures reads the whole audit trail.
func (f *Folder) IndexErasures() (*TrailIndex, error) {
	key, err := os.ReadFile(filepath.Join(f.Dir, trailKeyFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	x := &TrailIndex{key, map[[fingerprintSize]byte][]*TrailEntry{}}
	_, err = f.readTrail(func(e *TrailEntry) (bool, error) {
		if !bytes.Equal(e.KeyID, x.key.id()) {
			return false, fmt.Errorf("its labels cannot be kept erased without the %s that it was made with: restore that file", trailKeyFile)
		}
		summary := e.Summary()
		for _, fingerprint := range e.Fingerprints {
			var short [fingerprintSize]byte
			copy(short[:], fingerprint)
			x.entries[short] = append(x.entries[short], &summary)
		}
		return false, nil
	})
	return x, err
}

// clockSlack is how far a log's clock may be ahead of the operator's. When in doubt, a value is erased.
const clockSlack = time.Minute

// Covers reports whether an erasure was meant for the version of a label that an entry of a log added.
// If the log never took that erasure, the time of the entry decides.
func (x *TrailIndex) Covers(log string, label []byte, entry kt.Position, added func() time.Time) bool {
	if len(x.entries) == 0 {
		return false
	}
	return slices.ContainsFunc(x.entries[[fingerprintSize]byte(x.key.fingerprint(label))], func(e *TrailEntry) bool {
		if i := slices.IndexFunc(e.Logs, func(l move.LogErasure) bool { return l.Log == log && l.Size > 0 }); i >= 0 {
			return entry.Size() <= e.Logs[i].Size
		}
		return added().Before(e.Started.Add(clockSlack))
	})
}
