package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/internal/signer/signertest"
	"keyferry.example/keyferry/kt"
)

// withSigner returns the edits that add a successor whose settings begin with some lines.
func withSigner(socket, lines string) []string {
	return []string{`"b:2"`, `"b:2"` + strings.Replace(successor, `name = "new"`, "name = 'new'\nsigner = '"+socket+"'\n"+lines, 1)}
}

func TestOnlyTheInitThatAddsALogNeedsItsSigner(t *testing.T) {
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519, kt.Ed25519MLDSA44} {
		dir, socket, service := deployed(t), signertest.Socket(t), new(signertest.Service)
		stop, settings := signertest.Serve(t, socket, service), "suite = '"+suite.String()+"'"
		must(0, initText(dir, Options{}, withSigner(socket, settings)...))
		keys, log := must(ReadKeys(t.Context(), dir, "new")), open(t, dir).Layout().Log("new")
		replica := open(t, NodeFolder(dir, "new-a"))
		if held := must(replica.Unwrap(t.Context(), log, replica.Keys())); held.VRF != keys.VRF || held.Placement != keys.Placement || keys.Signing != (Secret{}) {
			t.Errorf("%v: the replica has other keys than the secrets, or those have a signing key", suite)
		}
		for path, content := range files(dir) {
			for _, key := range []Secret{keys.VRF, keys.Placement} {
				if strings.Contains(content, string(must(key.MarshalText()))) {
					t.Errorf("%v: %s holds a key", suite, path)
				}
			}
		}

		stop()
		must(0, initText(dir, Options{}, withSigner(socket+"2", settings+"\nurls = ['https://keys.example']")...))
		must(0, Options{}.RenewCertificates(dir))
		key := must(ReadPublic(filepath.Join(dir, PublicFile))).AddressKey
		list, err := addresses.Open([]byte(files(dir)[AddressesFile]), key, log.Config())
		if err != nil || list.Find(log.ID()).URLs[0] != "https://keys.example" || service.Len() != 1 {
			t.Errorf("%v: the list is %+v (%v), and the service has %d keys", suite, list, err, service.Len())
		}
	}
}

func TestAListNeedsADelegateThatItsLogHasNamed(t *testing.T) {
	dir, socket := deployed(t), signertest.Socket(t)
	signertest.Serve(t, socket, new(signertest.Service))
	must(0, initText(dir, Options{}, withSigner(socket, "")...))
	d := &deployment{dir: dir, manifest: new(manifest)}
	must(0, d.read())
	var published struct{ Delegations []addresses.Delegation }
	must(0, json.Unmarshal([]byte(files(dir)[AddressesFile]), &published))

	log, named := d.manifest.Layout.Log("new"), published.Delegations[0]
	other := kt.NewSigningKey(kt.Ed25519, Secret{1})
	for name, delegations := range map[string][]addresses.Delegation{
		"none":                    nil,
		"another key's":           {named},
		"another key's signature": {{Log: named.Log, Key: other.Public(), Signature: named.Signature}},
		"its own":                 {{Log: named.Log, Key: other.Public(), Signature: other.Endorse(addresses.DelegationOf(other.Public()))}},
	} {
		file := must(new(addresses.List).Sign(d.addressKey(), map[kt.Hash]*kt.SigningKey{log.ID(): other}, delegations...))
		if _, err := addresses.Open(file, d.public().AddressKey, log.Config()); !errors.Is(err, addresses.ErrUnendorsed) {
			t.Errorf("with the delegation %q: %v", name, err)
		}
	}
}

// spoiled is a service whose signatures or unwrapped keys are wrong.
type spoiled struct {
	signer.Service
	signs bool
}

func (s spoiled) Sign(ctx context.Context, name string, curve signer.Curve, message []byte) ([]byte, error) {
	if !s.signs {
		message = nil
	}
	return s.Service.Sign(ctx, name, curve, message)
}

func (s spoiled) Unwrap(ctx context.Context, name string, wrapped []byte) ([]byte, error) {
	secret, err := s.Service.Unwrap(ctx, name, wrapped)
	if s.signs {
		secret[len(secret)-1]++
	}
	return secret, err
}

func TestALogIsNotAddedUnlessItsSignerWorks(t *testing.T) {
	dir := deployed(t)
	before := files(dir)
	for want, service := range map[string]signer.Service{
		"no answer from the signer": nil,
		"does not verify":           spoiled{new(signertest.Service), false},
		"unwrapped other keys":      spoiled{new(signertest.Service), true},
	} {
		socket := signertest.Socket(t)
		if service != nil {
			signertest.Serve(t, socket, service)
		}
		if wantError(t, initText(dir, Options{}, withSigner(socket, "")...), want); !maps.Equal(before, files(dir)) {
			t.Errorf("the folder has changed after %q", want)
		}
	}
}

func TestAChangeThatIsNotMadeLeavesNothingInTheService(t *testing.T) {
	dir, socket, service := deployed(t), signertest.Socket(t), new(signertest.Service)
	signertest.Serve(t, socket, service)
	must(DryRun(dir, must(parseSpec("c.toml", []byte(strings.NewReplacer(withSigner(socket, "")...).Replace(small)))), Options{}))
	wantError(t, initText(dir, Options{}, append(withSigner(socket, ""), `period = "1s"`, `window = "1h"`)...), "window cannot change")
	if service.Len() != 0 {
		t.Errorf("the service has %d keys", service.Len())
	}
}

func TestALogKeepsItsKeysWhereTheyWereBorn(t *testing.T) {
	dir, socket := deployed(t), signertest.Socket(t)
	signertest.Serve(t, socket, new(signertest.Service))
	wantError(t, initText(dir, Options{}, `period = "1s"`, `signer = "s"`), "c.toml:3: log \"old\" was created with its keys in files")
	must(0, initText(dir, Options{SignerAt: socket}, withSigner("elsewhere", "")...))
	wantError(t, initText(dir, Options{}, withSigner("", "")...), "so it needs signer")
	wantError(t, initText(dir, Options{}, withSigner(strings.Repeat("s", 104), "")...), "at most 103 bytes")
}

func TestReadingKeysEndsWithItsContext(t *testing.T) {
	dir, socket := deployed(t), signertest.Socket(t)
	signertest.Serve(t, socket, new(signertest.Service))
	must(0, initText(dir, Options{}, withSigner(socket, "")...))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := ReadKeys(ctx, dir, "new"); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v", err)
	}
}
