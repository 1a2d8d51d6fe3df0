package deploy

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// RecoveryKey is one holder's offline key. Just one of its seeds is set, so that an earlier release cannot take a hybrid key for another.
type RecoveryKey struct {
	Seed       Secret `json:"seed,omitzero"`
	HybridSeed Secret `json:"hybrid_seed,omitzero"`
}

func (*RecoveryKey) format() string { return "keyferry recovery key 1" }

// NewRecoveryKey writes a new key to a file that does not exist yet, and returns its public half.
func NewRecoveryKey(path string, hybrid bool) (ed25519.PublicKey, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	var key RecoveryKey
	if hybrid {
		rand.Read(key.HybridSeed[:])
	} else {
		rand.Read(key.Seed[:])
	}
	return key.Public(), durable.Save(path, encode(&key))
}

// ReadRecoveryKey reads what NewRecoveryKey wrote.
func ReadRecoveryKey(path string) (*RecoveryKey, error) {
	var key RecoveryKey
	if err := load(path, &key); err != nil {
		return nil, err
	}
	if key == (RecoveryKey{}) {
		return nil, fmt.Errorf("%s holds no key", path)
	}
	return &key, nil
}

// Public returns the key as chain.RecoveryKeys holds it.
func (k *RecoveryKey) Public() ed25519.PublicKey {
	if k.HybridSeed != (Secret{}) {
		return kt.NewSigningKey(kt.Ed25519MLDSA44, k.HybridSeed).Public()
	}
	return ed25519.NewKeyFromSeed(k.Seed[:]).Public().(ed25519.PublicKey)
}

// Sign adds the key's signature to a notice.
func (k *RecoveryKey) Sign(notice *chain.Notice) error {
	if k.HybridSeed != (Secret{}) {
		return notice.SignHybrid(kt.NewSigningKey(kt.Ed25519MLDSA44, k.HybridSeed))
	}
	return notice.Sign(ed25519.NewKeyFromSeed(k.Seed[:]))
}
