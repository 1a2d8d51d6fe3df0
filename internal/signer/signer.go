// Package signer reaches a log's keys in an HSM or a key service, through a small program on a Unix socket.
//
// Serve makes such a program of a Service, and a Client is the Service at the other end. README.md has the calls.
package signer

import (
	"context"
	"regexp"
)

// Curve names a kind of signing key.
type Curve string

// The curves. A signature is 64 bytes in both. P-256 signs the SHA-256 of the message, and its public key is an uncompressed point.
const (
	Ed25519 Curve = "ed25519"
	P256    Curve = "p256"
)

// Service holds keys that never leave it. Each name stands for a signing key and a wrapping key.
// Its methods are safe for concurrent use.
type Service interface {
	// Create makes the keys of a new name, and returns the public half of the one that signs.
	Create(ctx context.Context, name string, curve Curve) (public []byte, err error)
	// Sign need not give the same bytes twice.
	Sign(ctx context.Context, name string, curve Curve, message []byte) (signature []byte, err error)
	// Wrap encrypts and authenticates a secret.
	Wrap(ctx context.Context, name string, secret []byte) (wrapped []byte, err error)
	// Unwrap is the inverse of Wrap.
	Unwrap(ctx context.Context, name string, wrapped []byte) (secret []byte, err error)
}

// WrappingKey returns what a service calls the wrapping key of a name. It calls the signing key by the name itself.
func WrappingKey(name string) string { return name + "-wrap" }

// namePattern keeps a signer away from the other keys in its service.
var namePattern = regexp.MustCompile(`^keyferry-[a-z0-9-]{1,90}$`)

// The calls are POSTs of a request to these paths.
const (
	createPath = "/v1/create"
	signPath   = "/v1/sign"
	wrapPath   = "/v1/wrap"
	unwrapPath = "/v1/unwrap"
)

// maxBody bounds a request and a reply. The longest message, a hybrid head's, is under 3 kB.
const maxBody = 64 << 10

type request struct {
	Name  string `json:"name"`
	Curve Curve  `json:"curve,omitempty"`
	Input []byte `json:"input,omitempty"`
}

type reply struct {
	Output []byte `json:"output,omitempty"`
	Error  string `json:"error,omitempty"`
}
