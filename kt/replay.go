package kt

import (
	"errors"
	"slices"
)

// Closing on an auditor's word, which is an extension. An auditor that has replayed a log from its first
// entry says that no entry dropped or changed a leaf. Whatever any user was ever shown is then in the
// final entry, so an owner need look at no other.

// replayContext starts what such an auditor signs. Whatever the draft signs starts with a cipher suite's number.
const replayContext = "keyferry replay 1\x00"

// ErrNoReplay reports that a request cannot be answered, or its answer believed, on an auditor's word.
// The log may be closed without one.
var ErrNoReplay = errors.New("kt: there is no auditor's word for this final head")

// SignReplay says that Audit.Next accepted every entry of a log, from the empty one up to a head.
func (k *SigningKey) SignReplay(config *Configuration, size Size, root Hash) SignedRoot {
	return SignedRoot{TreeHead{size, k.sign(config.replayTBS(size, root))}, root}
}

// VerifyReplay checks what SignReplay returned against an auditor's public key, which is of the log's suite.
func (c *Configuration) VerifyReplay(auditor []byte, head SignedRoot) error {
	valid, err := c.auditorChecker(auditor)
	if err != nil {
		return err
	}
	if !valid(c.replayTBS(head.Size, head.Root), head.Signature) {
		return badProof("wrong auditor's signature")
	}
	return nil
}

func (c *Configuration) replayTBS(size Size, root Hash) []byte {
	return appendHash(appendNumber(appendHash([]byte(replayContext), c.Hash()), size), root)
}

// closeReplayed makes the one proof, at the final entry: the ladder for the greatest of count versions,
// and then each version from passed on that the ladder lacks.
func (w *walk) closeReplayed(passed, count uint64) {
	last, greatest := w.size.Last(), Version(max(count, 1)-1)
	versions := AppendLadder(nil, greatest)
	if count == 0 {
		versions = versions[:1]
	}
	for v := passed; v < count; v++ {
		if !inLadder(Version(v), greatest) {
			versions = append(versions, Version(v))
		}
	}
	for _, v := range versions {
		if w.proof.lookup(last, v) != (uint64(v) < count) {
			w.proof.fail("the final entry does not hold just the versions that the log declares")
		}
	}
	w.proof.endProof()
}

// planReplayed is planClosing for a request on the auditor's word. Such an answer has no pages.
func (p *Prover) planReplayed(passed, known uint64) error {
	r, valueBytes := &p.recorder, 0
	if uint64(r.count)-passed > closingLookups {
		return ErrTooLarge
	}
	for v := known; v < uint64(r.count); v++ {
		_, value, _ := r.label.Value(Version(v))
		valueBytes += len(value)
	}
	if valueBytes > closingValueBytes {
		return ErrTooLarge
	}
	p.closeReplayed(passed, uint64(r.count))
	return nil
}

// ReplayedClose is OwnerClose for a request that was Replayed. It trusts the auditor with the given
// public key, and fails with ErrNoReplay if the answer lacks its signature on the final head.
func (v *Verifier) ReplayedClose(b Basis, owner *Owner, auditor, response []byte) (*Updated, error) {
	if b.Final == nil {
		return nil, badRequest("the owner cannot close this log yet")
	}
	r := reader{rest: response}
	word := SignedRoot{TreeHead{b.Final.Size, readOpaque[uint16](&r)}, b.Final.Root}
	subject := append(appendHash(make([]byte, 0, 256), v.id), memoReplay)
	_, err := v.memo.do(append(appendTreeHead(appendHash(subject, word.Root), word.TreeHead), auditor...), func() (SearchKey, error) {
		return SearchKey{}, v.config.VerifyReplay(auditor, word)
	})
	if err != nil {
		return nil, ErrNoReplay
	}
	return v.checkClose(b, owner, r.rest, true)
}

// checkReplayed returns the owner of a label that has count versions in the final entry.
func (x *exchange) checkReplayed(o Owner, count uint64) Owner {
	x.closeReplayed(o.passed(), count)
	o.verified, o.history, o.entries, o.keys = Some(x.size.Last()), nil, nil, slices.Clone(x.keys)
	if count > 0 {
		o.history = []MapEntry{{x.size.Last(), Version(count - 1)}}
	}
	return o
}
