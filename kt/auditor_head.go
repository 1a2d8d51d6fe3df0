package kt

import (
	"fmt"
	"time"
)

// Auditing is the part of a Configuration that puts a log in third-party auditing mode.
type Auditing struct {
	// MaxLag bounds how much older than a head's last entry the auditor's last may be.
	MaxLag time.Duration
	// Start is the first entry that the auditor checked.
	Start Position
	// Key is the auditor's public key, in the log's suite.
	Key []byte
}

// AuditorHead is an AuditorTreeHead (section 11.3), with the root that it signs.
type AuditorHead struct {
	Timestamp Timestamp // of the last entry that was audited
	SignedRoot
}

// ErrUnaudited reports a response whose head is further past the auditor's than the configuration
// allows. It wraps ErrStale.
var ErrUnaudited = fmt.Errorf("the log's auditor is too far behind: %w", ErrStale)

// SignAudit signs a log's head as its auditor. The same arguments always give the same bytes.
func (k *SigningKey) SignAudit(config *Configuration, at Timestamp, size Size, root Hash) AuditorHead {
	return AuditorHead{at, SignedRoot{TreeHead{size, k.sign(config.auditorHeadTBS(at, size, root))}, root}}
}

// VerifyAuditorHead checks that the log's auditor signed head.
func (c *Configuration) VerifyAuditorHead(head AuditorHead) error {
	if c.Auditor == nil {
		return badProof("the log has no auditor")
	}
	valid, err := c.auditorChecker(c.Auditor.Key)
	if err != nil {
		return err
	}
	if !valid(c.auditorHeadTBS(head.Timestamp, head.Size, head.Root), head.Signature) {
		return badProof("wrong auditor's signature")
	}
	return nil
}

func (c *Configuration) auditorHeadTBS(at Timestamp, size Size, root Hash) []byte {
	return appendHash(appendNumber(appendNumber(c.Encode(), at), size), root)
}

func (c *Configuration) auditorChecker(key []byte) (signatureChecker, error) {
	return parseKey(c.Suite, "auditor's", func(p *primitives) (signatureChecker, error) {
		return p.parseSized(key)
	})
}

// Covers reports whether an auditor's head is recent enough for a head whose last entry has the given time.
func (a *Auditing) Covers(head *AuditorHead, last Timestamp) bool {
	return head.Timestamp <= last && last-head.Timestamp <= Timestamp(a.MaxLag.Milliseconds())
}

func appendAuditorHead(out []byte, head *AuditorHead) []byte {
	return appendTreeHead(appendNumber(out, head.Timestamp), head.TreeHead)
}

func readAuditorHead(r *reader) *AuditorHead {
	return &AuditorHead{readNumber[Timestamp](r), SignedRoot{TreeHead: readTreeHead(r)}}
}

// checkAudit follows section 11.3 for the view that comes after previous. The log proof has
// already shown that the auditor's size is within the view's, and given the root at that size.
func (v *Verifier) checkAudit(previous, view *View) error {
	auditing, head := v.config.Auditor, view.audited
	subject := appendHash(append(appendHash(make([]byte, 0, 192), v.id), memoAudit), head.Root)
	_, err := v.memo.do(appendAuditorHead(subject, head), func() (SearchKey, error) {
		return SearchKey{}, v.config.VerifyAuditorHead(*head)
	})
	switch {
	case err != nil:
		return err
	case previous != nil && previous.Audited() < Size(auditing.Start):
		return badProof("the auditor started after the user's last audited head")
	case head.Timestamp > view.Timestamp():
		return badProof("the auditor's head is later than the log's")
	case !auditing.Covers(head, view.Timestamp()):
		return ErrUnaudited
	}
	return nil
}
