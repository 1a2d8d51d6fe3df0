package auditor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

var file = durable.File{Name: "audit", Magic: "keyferry auditor 1\n"}

// State is all that an auditor keeps, in under 5 kB.
type State struct {
	Audit kt.Audit
	// Head is the log's own signature on the audit's root. Its size is zero until the first.
	Head kt.SignedRoot
	// Recalled is the latest head that the auditor found it had signed past what its disk held.
	Recalled kt.AuditorHead
	// Checkpoint is how far a replay had come. It is not known to be the log's until it meets a signed head.
	Checkpoint kt.Audit
}

// Code implements wire.Message.
func (s *State) Code(c *wire.Codec) {
	for _, audit := range []*kt.Audit{&s.Audit, &s.Checkpoint} {
		wire.Uint(c, &audit.Log.Size)
		wire.Slice(c, &audit.Log.Heads, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
		wire.Uint(c, &audit.Last.Timestamp)
		c.Fixed(audit.Last.PrefixRoot[:])
	}
	protocol.CodeSignedRoot(&s.Head, c)
	protocol.CodeAuditorHead(&s.Recalled, c)
}

// Check returns what an auditor's folder holds, which is nothing if the folder is new.
func Check(disk host.Disk, config *kt.Configuration) (s State, err error) {
	switch err = file.Load(disk, &s); {
	case errors.Is(err, fs.ErrNotExist):
		return s, nil
	case errors.Is(err, durable.ErrDamaged):
		return s, fmt.Errorf("%w: put back any earlier copy, or remove it to audit the log again from its first entry", err)
	case err == nil && s.Head.Size > 0 && config.VerifyHead(s.Head) != nil:
		return s, errors.New("the folder holds the audit of another log: give each auditor its own")
	}
	return s, err
}

// recall asks the replicas for the auditor's own latest head, since it cannot tell that its disk is
// old. It returns once a majority of the voting cells have answered.
func (a *Auditor) recall(ctx context.Context) error {
	for {
		cells, heads := a.survey(ctx)
		for _, head := range heads {
			if head.Size > max(a.state.Head.Size, a.state.Recalled.Size) && protocol.VerifyAuditor(a.config, a.signer.Public(), head) == nil {
				a.env.Logger.Warn("this disk is old: nothing will be signed until the audit is back at a head that was signed before", "size", head.Size)
				a.state.Recalled, a.state.Checkpoint = head, kt.Audit{} // which may be past it, on another branch
				if err := file.Save(a.env.Disk, &a.state); err != nil {
					return err
				}
			}
		}
		if 2*cells > len(a.env.Log().VotingCells()) {
			return nil
		}
		if err := host.Sleep(ctx, a.env.Host, pause); err != nil {
			return err
		}
	}
}

// survey returns each voting replica's latest head of the auditor's, and the number of cells that answered.
func (a *Auditor) survey(ctx context.Context) (cells int, heads []kt.AuditorHead) {
	log, voters := a.env.Log(), a.voters()
	answers := make([]*protocol.Audits, len(voters))
	_ = host.Each(a.env.Host, len(voters), len(voters), func(i int) (err error) { // a silent replica stays nil
		answers[i], err = protocol.AuditorHeads.Call(ctx, a.env.Net, voters[i].Name, new(kt.Size), callLimit)
		return err
	})
	answered := map[*layout.Cell]bool{}
	for i, answer := range answers {
		if answer != nil {
			answered[log.CellOf(voters[i].Name)] = true
			heads = append(heads, (*answer)[max(len(*answer)-1, 0):]...)
		}
	}
	return len(answered), heads
}
