package kt_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

// Lies that the log signs, so that no hash or signature gives them away.

func TestVersionThatNoEntryHoldsIsRejected(t *testing.T) {
	log := growingLog(9)
	_, future := log.Readers(alice)
	u := newUser(log.At(7))
	source, _ := u.log.Readers(nil)
	for _, version := range []kt.Optional[kt.Version]{{}, kt.Some[kt.Version](2)} {
		q := kt.SearchRequest{Label: alice, Version: version}
		_, err := u.Search(u.basis(), q, must(new(kt.Prover).SearchRegardless(source, q, future)), false)
		wantError(t, err, kt.ErrProof)
	}
}

func TestTimestampsMayNotGoBack(t *testing.T) {
	log := growingLog(4)
	returning := newUser(log)
	must(returning.lookUp())
	log.Commit(-time.Millisecond)
	for _, u := range []*user{returning, newUser(log)} {
		_, err := u.lookUp()
		wantError(t, err, kt.ErrProof)
	}

	// An entry that is later than one to its right, which the user retained.
	log = newLog()
	log.Commit(time.Second)
	log.Commit(-time.Millisecond)
	u := newOwner(t, log)
	wantError(t, u.monitor(), kt.ErrProof)
}

func TestUpdatedHeadMustBeLater(t *testing.T) {
	u := newUser(growingLog(4))
	first, _, err := u.ask("head", kt.HeadRequest{})
	u.view = must(u.Head(u.basis(), must(first, err)))
	const updatedHead, emptyProof = 1 + 8 + 2 + 64, 5
	_, err = u.Head(u.basis(), slices.Concat(first[:updatedHead], make([]byte, emptyProof)))
	wantError(t, err, kt.ErrProof)
}

func TestUpdateExposesAnEarlierValueForItsVersion(t *testing.T) {
	log := newLog()
	log.Advance(9, 0)
	u := newOwner(t, log)
	log.Put(alice, []byte("forged"))
	log.Commit(0)
	log.Remove(alice, 0)
	_, err := u.update(list("true"))
	wantError(t, err, kt.ErrProof)
}

func TestEveryForkIsRejected(t *testing.T) {
	log := growingLog(20)
	for shared := kt.Size(1); shared < log.Size(); shared++ {
		fork := log.At(shared)
		fork.Advance(int(log.Size()-shared)+1, 1001*time.Millisecond)
		for size := shared + 1; size <= log.Size(); size++ {
			u := newUser(log.At(size))
			must(u.lookUp())
			u.log = fork
			_, err := u.lookUp()
			wantError(t, err, kt.ErrProof)
			_, err = u.fromBareHead(u.view.Head())
			if evidence, ok := errors.AsType[*kt.ForkError](err); !ok || evidence.Root != fork.At(size).Head().Root {
				t.Fatalf("fork after %d, seen from %d: %v", shared, size, err)
			}
		}
	}
}

func TestContradictorySearchesDoNotMerge(t *testing.T) {
	watch := func(size int, values ...string) *kt.Contact {
		log := newLog()
		log.Advance(size, 0)
		log.Put(alice, list(values...)...)
		log.Commit(0)
		return must(newUser(log).lookUp()).Watch
	}
	for _, later := range []*kt.Contact{watch(10, "a", "swapped"), watch(10, "a")} {
		_, err := watch(9, "a", "b").Merge(later)
		wantError(t, err, kt.ErrProof)
	}
}
