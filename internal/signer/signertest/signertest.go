// Package signertest is a key service in memory, for tests.
package signertest

import (
	"context"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/signer"
)

// Service implements signer.Service. Its ECDSA signatures are random.
type Service struct {
	keys sync.Map // *keys by name
}

type keys struct {
	signing  crypto.Signer
	wrapping cipher.AEAD
}

// Len counts the names that have been created.
func (s *Service) Len() (n int) {
	for range s.keys.Range {
		n++
	}
	return n
}

// Create implements signer.Service.
func (s *Service) Create(_ context.Context, name string, curve signer.Curve) (public []byte, err error) {
	k, secret := new(keys), make([]byte, 32)
	rand.Read(secret)
	block, _ := aes.NewCipher(secret) // the length is right
	if k.wrapping, err = cipher.NewGCMWithRandomNonce(block); err != nil {
		return nil, err
	}
	defer s.keys.Store(name, k)
	if curve == signer.Ed25519 {
		public, k.signing, err = ed25519.GenerateKey(nil)
		return public, err
	}
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if k.signing = private; err != nil {
		return nil, err
	}
	return private.PublicKey.Bytes()
}

func (s *Service) with(name string, do func(*keys) ([]byte, error)) ([]byte, error) {
	k, known := s.keys.Load(name)
	if !known {
		return nil, errors.New("there is no such key")
	}
	return do(k.(*keys))
}

// Sign implements signer.Service.
func (s *Service) Sign(_ context.Context, name string, _ signer.Curve, message []byte) ([]byte, error) {
	return s.with(name, func(k *keys) ([]byte, error) {
		private, isECDSA := k.signing.(*ecdsa.PrivateKey)
		if !isECDSA {
			return k.signing.Sign(nil, message, crypto.Hash(0))
		}
		digest := sha256.Sum256(message)
		first, second, err := ecdsa.Sign(rand.Reader, private, digest[:])
		if err != nil {
			return nil, err
		}
		return append(first.FillBytes(make([]byte, 32)), second.FillBytes(make([]byte, 32))...), nil
	})
}

// Wrap implements signer.Service.
func (s *Service) Wrap(_ context.Context, name string, secret []byte) ([]byte, error) {
	return s.with(name, func(k *keys) ([]byte, error) { return k.wrapping.Seal(nil, nil, secret, nil), nil })
}

// Unwrap implements signer.Service.
func (s *Service) Unwrap(_ context.Context, name string, wrapped []byte) ([]byte, error) {
	return s.with(name, func(k *keys) ([]byte, error) { return k.wrapping.Open(nil, nil, wrapped, nil) })
}

// Socket returns a path that is short enough for a socket, whatever the test is called.
func Socket(t testing.TB) string {
	dir, err := os.MkdirTemp("", "signer") //nolint:usetesting // t.TempDir has the test's name in it
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "s")
}

// Serve runs a signer until the test ends, or stop is called.
func Serve(t testing.TB, socket string, s signer.Service) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- signer.Serve(ctx, socket, s) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	Await(t, socket)
	return stop
}

// Await returns once a signer listens.
func Await(t testing.TB, socket string) {
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		conn, err := new(net.Dialer).DialContext(t.Context(), "unix", socket)
		if err == nil {
			conn.Close()
			return
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}
