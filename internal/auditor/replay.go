package auditor

import (
	"fmt"

	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// replay is an audit that has run ahead of the disk. Updates are not signed, so one that follows the
// rules may still be no entry of the log. They count only once they add up to a head that the log signed.
type replay struct {
	kt.Audit
	config   *kt.Configuration
	recalled kt.SignedRoot // of the auditor's own, which the replay must pass through
	target   kt.SignedRoot // the first head that was seen past proven, so that a replay behind a growing log still proves something

	proven      kt.SignedRoot
	provenAudit kt.Audit
}

func (a *Auditor) newReplay() *replay {
	s := &a.state
	return &replay{Audit: s.Audit, config: a.config, recalled: s.Recalled.SignedRoot, proven: s.Head, provenAudit: s.Audit}
}

// absorb checks a page of updates. After an error the replay must not be used.
func (r *replay) absorb(page *protocol.Updates) (err error) {
	if err := r.config.VerifyHead(page.Head); err != nil {
		return err
	}
	if len(page.Each) > 0 && r.Log.Size+kt.Size(len(page.Each)) > page.Head.Size {
		return fmt.Errorf("the updates go on past the head of size %d", page.Head.Size)
	}
	if r.target.Size <= r.Log.Size {
		r.target = page.Head
	}
	if err := r.compare(page.Head); err != nil {
		return err
	}
	for _, update := range page.Each {
		r.Audit, err = r.Next(update)
		if err != nil {
			return fmt.Errorf("entry %d: %w", r.Log.Size, err)
		}
		if r.Log.Size == r.recalled.Size && r.Log.Root() != r.recalled.Root {
			return fmt.Errorf("this auditor once signed another root at size %d", r.Log.Size)
		}
		for _, head := range []kt.SignedRoot{r.target, page.Head} {
			if err := r.compare(head); err != nil {
				return err
			}
		}
	}
	return nil
}

// compare takes note of a head that the log signed, if the replay is at its size.
func (r *replay) compare(head kt.SignedRoot) error {
	switch {
	case head.Size != r.Log.Size:
	case head.Root != r.Log.Root():
		return fmt.Errorf("the log's head of size %d is not what the audited entries add up to", head.Size)
	case head.Size >= r.recalled.Size:
		r.proven, r.provenAudit = head, r.Audit
		r.proven.Signature = append([]byte(nil), head.Signature...) // so that the page is not kept alive
	}
	return nil
}
