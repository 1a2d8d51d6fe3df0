package fork_test

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/kttest"
)

const window = 4 * time.Hour

// branches returns two logs of one size that share their first entries, an hour apart.
func branches(shared, size int) (a, b *kttest.Log) {
	a = kttest.New(kt.Ed25519, 0, window)
	a.Advance(shared, time.Hour)
	b = a.Fork()
	b.Put([]byte("alice"), []byte("forged"))
	a.Advance(size-shared, time.Hour)
	b.Advance(size-shared, time.Hour)
	return a, b
}

func rootsAt(a, b *kttest.Log, size kt.Size) [2]kt.Hash {
	return [2]kt.Hash{a.At(size).Head().Root, b.At(size).Head().Root}
}

func show(t *testing.T, log *kttest.Log) fork.Shown {
	t.Helper()
	request := fork.Request()
	verifier, _ := kt.NewVerifier(log.Config, nil)
	response, _, _ := log.Answer(string(request.Op), request.Body, false)
	shown, err := fork.Read(verifier, request.Op, response)
	if err != nil {
		t.Fatal(err)
	}
	return shown
}

// For every pair of small sizes, on one branch and on two.
func TestEvidenceIsMadeExactlyWhenRootsDiffer(t *testing.T) {
	const shared, most = 5, 12
	a, b := branches(shared, most)
	for ours := kt.Size(1); ours <= most; ours++ {
		view := show(t, a.At(ours)).View
		for theirs := kt.Size(1); theirs <= most; theirs++ {
			if size, evidence := show(t, a.At(theirs)).Agreement(view); evidence != nil || ours == theirs && size != ours {
				t.Errorf("one branch at %d and %d agrees up to %d, with evidence %v", ours, theirs, size, evidence)
			}
			size, evidence := show(t, b.At(theirs)).Agreement(view)
			if size > shared || evidence == nil && ours == theirs && ours > shared {
				t.Errorf("two branches at %d and %d agree up to %d", ours, theirs, size)
			}
			if evidence == nil {
				continue
			}
			proof, err := fork.Check(evidence.Encode(a.Config))
			if err != nil || proof.Roots != rootsAt(a, b, proof.Size) {
				t.Errorf("the evidence for %d and %d gave %v", ours, theirs, err)
			}
		}
	}
}

func extension(log *kttest.Log, from kt.Size) archive.Extension {
	source, _ := log.Readers(nil)
	return archive.Extension{Earlier: kt.ReadLogFrontier(source.Log, from), Proof: kt.ProveLog(nil, source.Log, from, log.Size(), nil)}
}

func TestNoTwoHeadsOfOneHistoryMakeEvidence(t *testing.T) {
	log, _ := branches(5, 12)
	log.Advance(4, 0) // entries may share a time
	verifier, _ := kt.NewVerifier(log.Config, nil)
	for shorter := kt.Size(1); shorter <= log.Size(); shorter++ {
		response, _, _ := log.At(shorter).Answer("head", kt.HeadRequest{}.Encode(), false)
		ours, err := fork.Read(verifier, api.OpHead, response)
		if err != nil || fork.OffArchive(ours.View.Head(), log.Head(), extension(log, shorter)) != nil {
			t.Fatalf("the archive refutes size %d: %v", shorter, err)
		}
		for longer := kt.Size(1); longer <= log.Size(); longer++ {
			if fork.OutOfOrder(ours, show(t, log.At(longer))) != nil {
				t.Errorf("sizes %d and %d are out of order", shorter, longer)
			}
		}
		if _, err := fork.Check(fork.PastSeal(response, ours.View.Head(), log.Head()).Encode(log.Config)); err == nil {
			t.Errorf("the head of size %d passes for a seal", shorter)
		}
	}
}

func TestDamagedEvidenceProvesNothingFalse(t *testing.T) {
	a, b := branches(3, 9)
	refutation, _, _ := b.Answer("consistency", kt.ConsistencyRequest{Size: 6}.Encode(), false)
	_, ofView := show(t, b).Agreement(show(t, a).View)
	for name, evidence := range map[string]*fork.Evidence{
		"two heads": fork.TwoHeads(a.Head(), b.Head()), "a refutation": fork.Refuted(a.At(6).Head(), refutation),
		"a view": ofView, "distinguished heads": show(t, a).Against(show(t, b)),
		"an archive": fork.OffArchive(a.At(6).Head(), b.Head(), extension(b, 6)),
	} {
		encoded := evidence.Encode(a.Config)
		if _, err := fork.Check(encoded); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for i := range encoded {
			damaged := bytes.Clone(encoded)
			damaged[i] ^= 1
			proof, err := fork.Check(damaged) // it may now name another size at which the branches differ
			if err == nil && (proof.Configuration.Hash() != a.Config.Hash() || proof.Roots != rootsAt(a, b, proof.Size)) {
				t.Errorf("%s proves a false fork after damage to byte %d", name, i)
			}
			if _, err := fork.Check(encoded[:i]); err == nil {
				t.Errorf("%s passes when cut to %d bytes", name, i)
			}
		}
	}
}

func TestATestimonyIsReadWholeOrNotAtAll(t *testing.T) {
	log, _ := branches(1, 2)
	testimony := fork.Testimony{{Log: log.Config.Hash(), Response: []byte("response"), Head: log.Head()}}
	encoded := testimony.Encode()
	if got, ok := fork.ParseTestimony(encoded); !ok || !reflect.DeepEqual(got, testimony) {
		t.Errorf("got %+v", got)
	}
	for i := range encoded {
		if _, ok := fork.ParseTestimony(encoded[:i]); ok {
			t.Errorf("it passes when cut to %d bytes", i)
		}
	}
}
