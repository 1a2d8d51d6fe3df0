package deploy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/kt"
)

// A log with a signer has no key in any file. Its signing key is born in the key service, and its other keys are stored
// only as that has wrapped them. The run of init that adds the log is the only one that calls the service.

const (
	signerLimit = 10 * time.Second
	// An HSM may take a while to make a key.
	creationLimit = time.Minute
	// maxSocketPath is the least that the supported systems allow.
	maxSocketPath = 103
)

// ServiceKeys is what a folder holds of the keys of a log that has a signer. None of it is secret.
type ServiceKeys struct {
	Name string `json:"name"`
	// Wrapped is the seeds of the VRF and placement keys.
	Wrapped blob `json:"wrapped,omitempty"`
	// PostQuantum is signer.Key.PostQuantum.
	PostQuantum blob `json:"post_quantum,omitempty"`
	// The public keys are only in the secrets.
	SignatureKey blob `json:"signature_key,omitempty"`
	VRFKey       blob `json:"vrf_key,omitempty"`
}

// blob is bytes that can be compared.
type blob string

// MarshalText implements encoding.TextMarshaler.
func (b blob) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(b)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *blob) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	*b = blob(decoded)
	return err
}

// delegate is the key that endorses lists of addresses for a log that has a signer.
type delegate struct {
	Seed Secret `json:"seed"`
	// Signature is the log's, over addresses.DelegationOf that key.
	Signature []byte `json:"signature"`
}

// endorsing returns the seed of the key that endorses lists of addresses for the log.
func (s logSecrets) endorsing() Secret {
	if s.Delegate != nil {
		return s.Delegate.Seed
	}
	return s.Signing
}

func (k LogKeys) inService() bool { return k.Service.Name != "" }

// checkSigners finds the mistakes in the paths of the signers' sockets.
func (r *review) checkSigners() {
	for i, l := range r.spec.Logs {
		r.require(len(l.Signer) <= maxSocketPath, logPlace(i).in("signer"), "the path of a socket has at most %d bytes", maxSocketPath)
	}
}

// checkCustody refuses to move a log's keys into a service or out of one.
func (r *review) checkCustody(at place, fixed map[string]string, l *LogSpec) {
	if fixed["signer"] == "" {
		r.require(l.Signer == "", at.in("signer"), "log %q was created with its keys in files, so it cannot have a signer: move to a new log that has one", l.Name)
	} else {
		r.require(l.Signer != "" || len(l.Cells) == 0, at.in("name"), `the keys of log %q are in a key service, so it needs signer = "PATH"`, l.Name)
	}
}

// signerAt returns the signer at a socket, whose path may be relative to a folder.
func signerAt(dir string, socket func() string) *signer.Client {
	return signer.NewClient(func() string {
		if path := socket(); !filepath.IsAbs(path) {
			return filepath.Join(dir, path)
		}
		return socket()
	})
}

// entrustKeys gives each added log that has a signer its true keys, in place of those by which the change was checked.
// So a change that is refused leaves nothing in the service.
func (d *deployment) entrustKeys(spec *Spec, added []string) error {
	for _, l := range spec.Logs {
		if l.Signer == "" || !slices.Contains(added, l.Name) {
			continue
		}
		socket := cmp.Or(d.options.SignerAt, l.Signer)
		keys, err := entrust(cmp.Or(d.options.Context, context.Background()), signerAt(d.dir, func() string { return socket }), l.withDefaults(), d.secrets.Logs[l.Name])
		if err != nil {
			return fmt.Errorf("making the keys of log %q at %s: %w", l.Name, socket, err)
		}
		d.secrets.Logs[l.Name] = keys
		d.manifest.Layout.Log(l.Name).Configuration = keys.configuration(l.withDefaults()).Encode()
	}
	return nil
}

// entrust returns only keys that the service has shown it can sign with and unwrap.
func entrust(ctx context.Context, service signer.Service, l *LogSpec, s logSecrets) (logSecrets, error) {
	ctx, cancel := context.WithTimeout(ctx, creationLimit)
	defer cancel()
	key, err := signer.NewKey(ctx, service, l.Name, l.Suite)
	if err != nil {
		return s, err
	}
	vrf, placement := Options{}.draw(""), Options{}.draw("")
	wrapped, err := service.Wrap(ctx, key.Name, slices.Concat(vrf[:], placement[:]))
	if err != nil {
		return s, err
	}
	s.LogKeys = LogKeys{Service: ServiceKeys{key.Name, blob(wrapped), blob(key.PostQuantum), blob(key.Public), blob(kt.NewVRFKey(l.Suite, vrf).Public())}}
	if opened, err := s.unwrap(ctx, service, s.configuration(l)); err != nil || opened.Placement != placement {
		return s, cmp.Or(err, errWrongUnwrap)
	}
	s.Delegate = &delegate{Seed: Options{}.draw("")}
	claim := addresses.DelegationOf(kt.NewSigningKey(l.Suite, s.Delegate.Seed).Public())
	if s.Delegate.Signature, err = key.Sign(ctx, kt.EndorsementMessage(claim), signerLimit); err != nil {
		return s, err
	}
	if err := s.configuration(l).VerifyEndorsement(claim, s.Delegate.Signature); err != nil {
		return s, errors.New("the signer's signature does not verify with the key that it made")
	}
	return s, nil
}

var errWrongUnwrap = errors.New("the signer unwrapped other keys than the log's")

// unwrap returns the keys with their VRF and placement seeds, which the service gives if the log has one.
func (k LogKeys) unwrap(ctx context.Context, service signer.Service, config *kt.Configuration) (LogKeys, error) {
	if !k.inService() {
		return k, nil
	}
	ctx, cancel := context.WithTimeout(ctx, signerLimit)
	defer cancel()
	seeds, err := service.Unwrap(ctx, k.Service.Name, []byte(k.Service.Wrapped))
	if err != nil {
		return k, fmt.Errorf("unwrapping the log's VRF key: %w", err)
	}
	if len(seeds) != len(k.VRF)+len(k.Placement) || !bytes.Equal(kt.NewVRFKey(config.Suite, Secret(seeds)).Public(), config.VRFKey) {
		return k, errWrongUnwrap
	}
	k.VRF, k.Placement = Secret(seeds), Secret(seeds[len(k.VRF):])
	return k, nil
}

// Signer returns the path of the socket of a log's signer as the cluster file gives it, or nothing if the log has none.
func (f *Folder) Signer(log string) string { return f.config.Load().Signers[log] }

func (f *Folder) signerOf(log string) *signer.Client {
	return signerAt(f.Dir, func() string { return f.Signer(log) })
}

// Unwrap returns a server's keys for a log, ready for use. It calls the log's signer if there is one.
func (f *Folder) Unwrap(ctx context.Context, log *layout.Log, held LogKeys) (LogKeys, error) {
	return held.unwrap(ctx, f.signerOf(log.Name), log.Config())
}

// ServiceKey returns a sequencer's key in its log's key service, or nil if the key is in Keys.
func (f *Folder) ServiceKey(log *layout.Log) *signer.Key {
	held, config := f.Keys(), log.Config()
	if !held.inService() {
		return nil
	}
	return &signer.Key{Service: f.signerOf(log.Name), Name: held.Service.Name, Suite: config.Suite, Public: config.SignatureKey, PostQuantum: []byte(held.Service.PostQuantum)}
}
