package deploy

import (
	"bytes"
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/kt/chain"
)

func keysOf(b byte) chain.RecoveryKeys {
	return chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{bytes.Repeat([]byte{b}, ed25519.PublicKeySize)}}
}

// Release 0.3.0 writes the recoveryFile with no revision, and leaves the manifest as it is.
func TestNothingThatTheLastReleaseWroteOfARecoveryIsLost(t *testing.T) {
	dir := deployed(t)
	notice := func(number uint64) []byte {
		successor := chain.Successor{Configuration: open(t, dir).Layout().Logs[0].Configuration, URLs: []string{"https://a"}}
		return must((&chain.Notice{Number: number, Ends: make([]chain.End, 1), Successor: successor}).Encode())
	}
	if err := open(t, dir).ChangeRecovery(func(r *Recovery) { r.RecoveryKeys, r.Notice = keysOf(1), notice(1) }); err != nil {
		t.Fatal(err)
	}
	for _, number := range []uint64{2, 1} { // a later recovery, and then an old backup
		Save(filepath.Join(dir, recoveryFile), encode(&Recovery{RecoveryKeys: keysOf(1), Notice: notice(number)}))
		if err := initText(dir, Options{}); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(must(ReadPublic(filepath.Join(dir, PublicFile))).Recovery.Notice, notice(2)) {
			t.Errorf("with notice %d in the file, the app would not ship the latest", number)
		}
	}
}
