package kt_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// vouch has the auditor replay a log, and sign its head if it gets there.
func vouch(log *kttest.Log) bool {
	audit, err := replay(kt.Audit{}, log, log.Size())
	if err != nil || audit.Log.Root() != log.Head().Root {
		return false
	}
	log.ShowReplay(closingKey(log).SignReplay(log.Config, log.Size(), audit.Log.Root()).Signature)
	return true
}

func closingKey(log *kttest.Log) *kt.SigningKey {
	return kt.NewSigningKey(log.Config.Suite, [32]byte{9})
}

func askReplayed(log *kttest.Log, owner *user) ([]byte, error) {
	q := owner.owner.CloseRequest(owner.view)
	q.Replayed = true
	response, _, err := log.Answer("owner-close", q.Encode(), true)
	return response, err
}

func checkReplayed(log *kttest.Log, owner *user, response []byte) (*kt.Updated, error) {
	return owner.ReplayedClose(owner.basis(), owner.owner, closingKey(log).Public(), response)
}

// sleeper returns an owner who knows of some versions, in a sealed log that has some more.
func sleeper(t *testing.T, known, missed int) (log *kttest.Log, owner *user, written [][]byte) {
	log = newLog()
	log.Advance(4, window)
	owner = newCloser(t, log)
	for i := range known + missed {
		written = append(written, fmt.Append(nil, i))
		log.Put(alice, written[i])
		log.Commit(window / 3)
		if i < known {
			must(owner.nextVersions())
			check(t, owner.monitor())
		}
	}
	log.Commit(0)
	owner.seal()
	return log, owner, written[known:]
}

func TestAnOwnerClosesOnTheAuditorsWordWithEveryMissedVersion(t *testing.T) {
	for known := range 7 {
		for missed := range 7 {
			log, owner, written := sleeper(t, known, missed)
			if !vouch(log) {
				t.Fatal("the auditor refused an honest log")
			}
			closed := must(checkReplayed(log, owner, must(askReplayed(log, owner))))
			if !slices.EqualFunc(closed.Values, written, bytes.Equal) || closed.Owner.Verified() != kt.Some(log.Size().Last()) {
				t.Fatalf("after %d versions, the owner was told of %q and not %q", known, closed.Values, written)
			}
		}
	}
}

func TestEveryByteOfAReplayedCloseIsChecked(t *testing.T) {
	log, owner, _ := sleeper(t, 2, 3)
	vouch(log)
	response := must(askReplayed(log, owner))
	for i := range response {
		altered := slices.Clone(response)
		altered[i] ^= 1
		if _, err := checkReplayed(log, owner, altered); err == nil {
			t.Fatalf("byte %d does not matter", i)
		}
	}
}

func TestAReplayedCloseCannotHideOrChangeAVersion(t *testing.T) {
	log, owner, _ := sleeper(t, 2, 3)
	vouch(log)
	q := owner.owner.CloseRequest(owner.view)
	q.Replayed = true
	response, _, err := log.AnswerAs(log.Size()-2, "owner-close", q.Encode(), true)
	_, err = checkReplayed(log, owner, must(response, err))
	wantError(t, err, kt.ErrProof)

	// Not even with the auditor's help, if the owner had seen it.
	log.Swap(alice, 1, []byte("forged"))
	head := log.Commit(0)
	owner.seal()
	log.ShowReplay(closingKey(log).SignReplay(log.Config, head.Size, head.Root).Signature)
	if response, err = askReplayed(log, owner); err == nil {
		_, err = checkReplayed(log, owner, response)
	}
	if err == nil {
		t.Error("the owner closed a log that had changed its value")
	}
}

func TestOnlyTheReplayOfTheFinalHeadWillDo(t *testing.T) {
	log, owner, _ := sleeper(t, 1, 1)
	if _, err := askReplayed(log, owner); !errors.Is(err, kt.ErrNoReplay) {
		t.Errorf("with no auditor: %v", err)
	}
	key, final, earlier := closingKey(log), log.Head(), log.At(log.Size()-1).Head()
	for name, signature := range map[string][]byte{
		"an earlier head":    key.SignReplay(log.Config, earlier.Size, earlier.Root).Signature,
		"another log":        key.SignReplay(kttest.New(log.Config.Suite, 77, window).Config, final.Size, final.Root).Signature,
		"another auditor":    kt.NewSigningKey(log.Config.Suite, [32]byte{8}).SignReplay(log.Config, final.Size, final.Root).Signature,
		"the draft's audit":  key.SignAudit(log.Config, owner.view.Timestamp(), final.Size, final.Root).Signature,
		"the log's own head": final.Signature,
	} {
		log.ShowReplay(signature)
		if _, err := checkReplayed(log, owner, must(askReplayed(log, owner))); !errors.Is(err, kt.ErrNoReplay) {
			t.Errorf("with the signature of %s: %v", name, err)
		}
	}
}

func TestALaunderedVersionGetsNoWord(t *testing.T) {
	log, _, _ := sleeper(t, 2, 0)
	honest := log.Size()
	log.Swap(alice, 1, []byte("forged"))
	log.Commit(time.Second)
	log.Restore(alice, 1, honest)
	log.Commit(time.Second)
	if vouch(log) {
		t.Error("the auditor signed a log that showed another value for one entry")
	}
}

func TestTooManyVersionsForOneProofAreRefused(t *testing.T) {
	log, owner, _ := sleeper(t, 0, 0)
	log.Put(alice, make([]byte, 600<<10), make([]byte, 600<<10))
	log.Commit(0)
	owner.seal()
	vouch(log)
	_, err := askReplayed(log, owner)
	wantError(t, err, kt.ErrTooLarge)
}
