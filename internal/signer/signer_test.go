package signer_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/internal/signer/signertest"
	"keyferry.example/keyferry/kt"
)

func serve(t *testing.T, s signer.Service) (socket string, _ *signer.Client) {
	socket = signertest.Socket(t)
	signertest.Serve(t, socket, s)
	return socket, signer.NewClient(func() string { return socket })
}

func wantError(t *testing.T, err error, want string) {
	if t.Helper(); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestAKeySignsHeadsInEachSuite(t *testing.T) {
	_, client := serve(t, new(signertest.Service))
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519, kt.Ed25519MLDSA44} {
		key, err := signer.NewKey(t.Context(), client, "new", suite)
		if err != nil {
			t.Fatal(err)
		}
		config, head := &kt.Configuration{Suite: suite, SignatureKey: key.Public}, kt.SignedRoot{TreeHead: kt.TreeHead{Size: 7}, Root: kt.Hash{1}}
		head.Signature, err = key.Sign(t.Context(), config.HeadMessage(head.Size, head.Root), time.Minute)
		if err := errors.Join(err, config.VerifyHead(head)); err != nil {
			t.Errorf("%v: %v", suite, err)
		}
	}
}

func TestAWrongPostQuantumHalfIsNotKept(t *testing.T) {
	service := new(signertest.Service)
	key, _ := signer.NewKey(t.Context(), service, "new", kt.Ed25519MLDSA44)
	right := key.PostQuantum
	key.PostQuantum, _ = service.Wrap(t.Context(), key.Name, make([]byte, 32))
	_, err := key.Sign(t.Context(), []byte("message"), time.Minute)
	wantError(t, err, "another ML-DSA key")
	key.PostQuantum = right
	if _, err := key.Sign(t.Context(), []byte("message"), time.Minute); err != nil {
		t.Error(err)
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	service := new(signertest.Service)
	_, client := serve(t, service)
	for _, name := range []string{"", "payroll", "keyferry-", "keyferry-a/b", "keyferry-" + strings.Repeat("a", 91)} {
		_, err := client.Create(t.Context(), name, signer.P256)
		wantError(t, err, "must match")
	}
	_, err := client.Create(t.Context(), "keyferry-a", "rsa")
	wantError(t, err, "the curve must be")
	_, err = client.Sign(t.Context(), "keyferry-a", signer.P256, make([]byte, 64<<10))
	wantError(t, err, "at most 65536 bytes")
	_, err = client.Unwrap(t.Context(), "keyferry-a", []byte("x"))
	wantError(t, err, "no such key")
	if service.Len() != 0 {
		t.Error("a refused request made a key")
	}
}

type hung struct{ signer.Service }

func (hung) Sign(ctx context.Context, _ string, _ signer.Curve, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAHungSignerIsGivenUp(t *testing.T) {
	_, client := serve(t, hung{})
	key := &signer.Key{Service: client, Name: "keyferry-a", Suite: kt.Ed25519}
	if _, err := key.Sign(t.Context(), []byte("message"), 50*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestASocketHasOneSigner(t *testing.T) {
	socket := signertest.Socket(t)
	if err := os.WriteFile(socket, []byte("precious"), 0o600); err != nil {
		t.Fatal(err)
	}
	wantError(t, signer.Serve(t.Context(), socket, hung{}), "is not a socket")

	os.Remove(socket)
	killed, err := net.ListenUnix("unix", &net.UnixAddr{Name: socket})
	if err != nil {
		t.Fatal(err)
	}
	killed.SetUnlinkOnClose(false)
	killed.Close()
	signertest.Serve(t, socket, new(signertest.Service))
	wantError(t, signer.Serve(t.Context(), socket, hung{}), "another signer")
	if _, err := signer.NewClient(func() string { return socket }).Create(t.Context(), "keyferry-a", signer.P256); err != nil {
		t.Error(err)
	}
	if info, err := os.Stat(socket); err != nil || info.Mode().Perm() != 0o660 {
		t.Errorf("the socket is %v: %v", info, err)
	}
}
