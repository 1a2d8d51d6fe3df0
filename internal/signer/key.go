package signer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/kt"
)

// Key is a log's signing key in a service. It is safe for concurrent use.
type Key struct {
	Service Service
	Name    string
	Suite   kt.Suite
	Public  []byte // as a configuration holds it
	// PostQuantum is the wrapped seed of a hybrid key's ML-DSA half, for which the services have no algorithm.
	PostQuantum []byte

	half atomic.Pointer[kt.PostQuantumHalf] // once it has been unwrapped
}

// NewKey has a service make the keys of a log. Their name is random, so that no other log or deployment can have them.
func NewKey(ctx context.Context, s Service, log string, suite kt.Suite) (k *Key, err error) {
	k = &Key{Service: s, Name: fmt.Sprintf("keyferry-%s-%s", log, strings.ToLower(rand.Text()[:12])), Suite: suite}
	if k.Public, err = s.Create(ctx, k.Name, k.curve()); err != nil || suite != kt.Ed25519MLDSA44 {
		return k, err
	}
	var seed [32]byte
	rand.Read(seed[:])
	k.Public = kt.NewPostQuantumHalf(k.Public, seed).Public()
	k.PostQuantum, err = s.Wrap(ctx, k.Name, seed[:])
	return k, err
}

func (k *Key) curve() Curve {
	if k.Suite == kt.P256 {
		return P256
	}
	return Ed25519
}

// Sign implements sequencer.Signer. It does not verify the signature.
func (k *Key) Sign(ctx context.Context, message []byte, limit time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if k.Suite != kt.Ed25519MLDSA44 {
		return k.Service.Sign(ctx, k.Name, k.curve(), message)
	}
	half, err := k.postQuantumHalf(ctx)
	if err != nil {
		return nil, err
	}
	classical, err := k.Service.Sign(ctx, k.Name, Ed25519, half.ClassicalMessage(message))
	if err != nil {
		return nil, err
	}
	return half.Complete(message, classical), nil
}

// postQuantumHalf keeps only the right half, so that a service which once gave a wrong seed needs no restart of the sequencer.
func (k *Key) postQuantumHalf(ctx context.Context) (*kt.PostQuantumHalf, error) {
	if half := k.half.Load(); half != nil {
		return half, nil
	}
	seed, err := k.Service.Unwrap(ctx, k.Name, k.PostQuantum)
	if err != nil {
		return nil, err
	}
	if len(seed) != 32 || len(k.Public) < ed25519.PublicKeySize {
		return nil, errWrongHalf
	}
	half := kt.NewPostQuantumHalf(k.Public[:ed25519.PublicKeySize], [32]byte(seed))
	if string(half.Public()) != string(k.Public) {
		return nil, errWrongHalf
	}
	k.half.Store(half)
	return half, nil
}

var errWrongHalf = errors.New("the signer unwrapped another ML-DSA key than the log's")
