package deploy

import (
	"bytes"
	"crypto/ed25519"
	"path/filepath"
	"reflect"
	"testing"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt/chain"
)

func keysOf(b byte) chain.RecoveryKeys {
	return chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{bytes.Repeat([]byte{b}, ed25519.PublicKeySize)}}
}

func noticeOf(t *testing.T, dir string, number uint64) []byte {
	successor := chain.Successor{Configuration: open(t, dir).Layout().Logs[0].Configuration, URLs: []string{"https://a"}}
	return must((&chain.Notice{Number: number, Ends: make([]chain.End, 1), Successor: successor}).Encode())
}

func TestTheAppShipsEveryNoticeThatWasPublished(t *testing.T) {
	dir := deployed(t)
	for _, number := range []uint64{1, 1, 2, 3} { // a notice is published again when it gains a signature
		must(0, open(t, dir).ChangeRecovery(func(r *Recovery) { r.Notice = noticeOf(t, dir, number) }))
		must(0, open(t, dir).ChangeRecovery(func(r *Recovery) { r.RecoveryKeys = keysOf(byte(number)) }))
		must(0, initText(dir, Options{}))
	}
	shipped := must(ReadPublic(filepath.Join(dir, PublicFile))).Recovery
	if !reflect.DeepEqual(append(shipped.Earlier, shipped.Notice), [][]byte{noticeOf(t, dir, 1), noticeOf(t, dir, 2), noticeOf(t, dir, 3)}) {
		t.Errorf("it ships %d earlier notices, or the wrong ones", len(shipped.Earlier))
	}
}

// Release 0.3.0 writes the recoveryFile with no revision, and leaves the manifest as it is.
func TestNothingThatTheLastReleaseWroteOfARecoveryIsLost(t *testing.T) {
	dir := deployed(t)
	notice := func(number uint64) []byte { return noticeOf(t, dir, number) }
	if err := open(t, dir).ChangeRecovery(func(r *Recovery) { r.RecoveryKeys, r.Notice = keysOf(1), notice(1) }); err != nil {
		t.Fatal(err)
	}
	for _, number := range []uint64{2, 1} { // a later recovery, and then an old backup
		durable.Save(filepath.Join(dir, recoveryFile), encode(&Recovery{RecoveryKeys: keysOf(1), Notice: notice(number)}))
		if err := initText(dir, Options{}); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(must(ReadPublic(filepath.Join(dir, PublicFile))).Recovery.Notice, notice(2)) {
			t.Errorf("with notice %d in the file, the app would not ship the latest", number)
		}
	}
}
