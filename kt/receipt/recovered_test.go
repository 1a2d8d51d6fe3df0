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

// After a change of recovery keys and a second recovery, the app no longer ships the first notice's keys.
func TestAReceiptStillVerifiesAfterNewRecoveryKeysAndASecondRecovery(t *testing.T) {
	s := newStory()
	dead := s.next
	s.next = kttest.New(kt.Ed25519, 3, time.Hour)
	last := kttest.New(kt.Ed25519, 4, time.Hour)
	files, proofs := s.tell(), s.proofs()
	ends := []chain.End{{Log: s.old.Config.Hash(), Size: s.final.Size, Root: s.final.Root}, {Log: dead.Config.Hash()}}
	recoverInto := func(number uint64, log *kttest.Log, holder ed25519.PrivateKey) receipt.Trust {
		notice := chain.Notice{Number: number, Successor: chain.Successor{Configuration: log.Config.Encode()}, Ends: ends}
		err := notice.Sign(holder)
		encoded, failed := notice.Encode()
		if err = errors.Join(err, failed); err != nil {
			t.Fatal(err)
		}
		keys := chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{holder.Public().(ed25519.PublicKey)}}
		return receipt.Trust{Configs: s.configs(), RecoveryKeys: keys, Notice: encoded}
	}
	first := recoverInto(1, s.next, newKey(40))
	proofs.Notice = first.Notice
	files[receipt.ProofsFile].Data = proofs.Encode()
	if _, err := first.Verify(files, nil); err != nil {
		t.Fatalf("after the first recovery: %v", err)
	}
	head := s.next.Head()
	ends = append(ends, chain.End{Log: s.next.Config.Hash(), Size: head.Size, Root: head.Root})
	today := recoverInto(2, last, newKey(41))
	today.Earlier = [][]byte{recoverInto(1, last, newKey(40)).Notice}
	if _, err := today.Verify(files, nil); !errors.Is(err, receipt.ErrUnknownNotice) {
		t.Fatalf("with another notice for the first, got %v", err)
	}
	today.Earlier = [][]byte{first.Notice}
	if _, err := today.Verify(files, nil); err != nil {
		t.Fatalf("today's trust refuses the receipt: %v", err)
	}
}
