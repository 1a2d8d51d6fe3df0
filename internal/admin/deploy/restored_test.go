package deploy

import (
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/platform/durable"
)

// The secrets are kept offline, so they are often from another day than the rest of a restored folder.

func TestAnOldFolderWithTheLatestSecretsBringsBackNoRecoveryKey(t *testing.T) {
	dir := deployed(t)
	trust := func(key byte) error {
		return open(t, dir).ChangeRecovery(func(r *Recovery) { r.RecoveryKeys = keysOf(key) })
	}
	if err := trust(1); err != nil {
		t.Fatal(err)
	}
	backup := copied(t, dir)
	if err := errors.Join(trust(2), initText(dir, Options{}, `"1s"`, `"2s"`)); err != nil {
		t.Fatal(err)
	}
	deliver(files(dir), backup, secretsFile)
	if err := initText(backup, Options{}, `"1s"`, `"2s"`); err != nil {
		t.Fatal(err)
	}
	if shipped := must(ReadPublic(filepath.Join(backup, PublicFile))).Recovery; !reflect.DeepEqual(shipped.RecoveryKeys, keysOf(2)) {
		t.Errorf("the app would ship the keys %v", shipped.Keys)
	}
	if open(t, backup).Digest() != open(t, dir).Digest() {
		t.Error("the restored folder has another revision than the cluster")
	}
}

func TestAFolderWithNoCertificateOfItsOwnStillAsksTheNodes(t *testing.T) {
	replica := &gate{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	text := strings.Replace(tiny, "127.0.0.1:2", replica.Addr().String(), 1)
	dir := deployed(t, small, text)
	onlySecrets, noCertificate := t.TempDir(), copied(t, dir)
	deliver(files(dir), onlySecrets, secretsFile) // as a first init leaves it, if it is cut short
	os.Remove(filepath.Join(noCertificate, identityFile))
	rotated(t, dir, asking.RotateTokenKey, Add)
	serveVitals(t, open(t, NodeFolder(dir, "a-1")), replica)
	replica.opened.Store(true)
	for _, restored := range []string{onlySecrets, noCertificate} {
		wantError(t, initText(restored, Options{AskNodes: true}, small, text), "the running node a-1 has revision 2")
	}
}

func TestAnInterruptedChangeOfRecoveryKeysIsFinished(t *testing.T) {
	run := func(dir string) error {
		return open(t, dir).ChangeRecovery(func(r *Recovery) { r.RecoveryKeys = keysOf(1) })
	}
	start := deployed(t, small, tiny)
	whole := copied(t, start)
	if err := run(whole); err != nil {
		t.Fatal(err)
	}
	interrupt(t, "trust", start, run, func(t *testing.T, dir, _ string) {
		if err := run(dir); err != nil || !maps.Equal(files(dir), files(whole)) {
			t.Errorf("the repeat gave %v, or left other files than a whole run", err)
		}
	})
}

func TestTheSecretsOfAChangeThatWasDroppedGiveNoLogOtherKeys(t *testing.T) {
	dir := deployed(t)
	rival := copied(t, dir)
	if err := errors.Join(initText(dir, Options{}, addSuccessor...), initText(rival, Options{}, addSuccessor...)); err != nil {
		t.Fatal(err)
	}
	for range 2 { // at the folder's revision, and then ahead of it
		deliver(files(rival), dir, secretsFile)
		before := files(dir)
		wantError(t, initText(dir, Options{}, addSuccessor...), `other keys for log "new"`)
		if wantError(t, asking.RenewCertificates(dir), `other keys for log "new"`); !maps.Equal(files(dir), before) {
			t.Error("the folder changed")
		}
		if err := onWord.RenewCertificates(rival); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSecretsThatAreAheadByAnotherChangeAreNoInterruptedRun(t *testing.T) {
	dir := deployed(t)
	rival := copied(t, dir)
	rotated(t, dir, asking.RotateTokenKey, Add)
	if err := errors.Join(onWord.RenewCertificates(rival), onWord.RenewCertificates(rival)); err != nil {
		t.Fatal(err)
	}
	deliver(files(rival), dir, secretsFile)
	wantError(t, initText(dir, Options{}), "another revision 2")
}

func TestANodeRefusesOtherKeysEvenInARevisionThatComesFromItsOwn(t *testing.T) {
	dir := deployed(t)
	rival := copied(t, dir)
	if err := errors.Join(initText(dir, Options{}, addSuccessor...), initText(rival, Options{}, addSuccessor...)); err != nil {
		t.Fatal(err)
	}
	f := start(t, NodeFolder(dir, "a-1"))
	next := f.config.Load().manifest
	next.Layout = open(t, rival).Layout()
	next.advance(next.Revision + 1)
	durable.Save(filepath.Join(f.Dir, manifestFile), encode(&next))
	_, err := f.Reload()
	wantError(t, err, `give log "new" other keys`)
}
