package receipt_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/receipt"
)

func TestAReceiptCrossesOnlyANoticeThatPhonesWouldFollow(t *testing.T) {
	holder := newKey(40)
	keys := chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{holder.Public().(ed25519.PublicKey)}}
	for name, c := range map[string]struct {
		signer  ed25519.PrivateKey
		shipped bool
		short   kt.Size // by how much the notice ends the log before its seal
		want    error
	}{
		"signed": {signer: holder}, "shipped": {signer: newKey(41), shipped: true},
		"neither": {signer: newKey(41), want: receipt.ErrUnknownNotice}, "with another end": {signer: holder, short: 1, want: receipt.ErrInvalid},
	} {
		s := newStory()
		dead := s.next
		s.next = kttest.New(kt.Ed25519, 3, time.Hour)
		notice := chain.Notice{
			Number: 2, Successor: chain.Successor{Configuration: s.next.Config.Encode()},
			Ends: []chain.End{{Log: s.old.Config.Hash(), Size: s.final.Size - c.short, Root: s.final.Root}, {Log: dead.Config.Hash()}},
		}
		files, proofs, trust := s.tell(), s.proofs(), receipt.Trust{Configs: s.configs(), RecoveryKeys: keys}
		err := notice.Sign(c.signer)
		if proofs.Notice, _ = notice.Encode(); c.shipped {
			trust.Notice = proofs.Notice
		}
		files[receipt.ProofsFile].Data = proofs.Encode()
		if _, got := trust.Verify(files, nil); err != nil || !errors.Is(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, errors.Join(err, got), c.want)
		}
		if _, err := receipt.Verify(files, s.configs(), nil); !errors.Is(err, receipt.ErrUnknownNotice) {
			t.Errorf("%s: the configurations alone gave %v", name, err)
		}
	}
}
