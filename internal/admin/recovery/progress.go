package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Outcome is what filling a log came to. A label that two of the sources held counts once, and again only as diverged.
type Outcome struct {
	Copied uint64 // labels whose first version in the target is their last in the source
	Erased uint64 // those of the copied that are marks of erasure
	Moved  uint64 // labels that the target or a lost log already had from a move
	// Diverged counts labels that had not moved as of the end, and yet have another value in the target.
	Diverged uint64

	Abandoned []string      // the logs whose nodes are to go
	Notice    *chain.Notice // nil until the target is full
}

// progress is saved now and then. It counts only what a signed head of the target holds.
type progress struct {
	Outcome
	filledBy kt.Size
	sources  []sourceProgress
	premises premises
	reached  reached
}

// reached is the target's head that holds all which the progress counts. Earlier releases kept none.
type reached Head

// Code implements wire.Message.
func (h *reached) Code(c *wire.Codec) {
	wire.Uint(c, &h.Size)
	c.Fixed(h.Root[:])
}

// premises is what a fill went by, for a later run to compare. Releases up to 0.4.0 kept none, so it has a file of its own.
type premises struct {
	erasures []string // the IDs of those in the erasure log, if release 0.5.0 made the fill; a Basis has them now
	chosen   []string // the logs whose heads the operator gave
	copies   []string // the last head of each
}

// Code implements wire.Message.
func (p *premises) Code(c *wire.Codec) {
	for _, names := range []*[]string{&p.erasures, &p.chosen, &p.copies} {
		wire.Slice(c, names, func(name *string, c *wire.Codec) { wire.String(c, name) })
	}
}

type sourceProgress struct {
	log     string
	records bool            // the log's own records have been carried
	next    epoch.Partition // the first that has yet to be copied
	labels  uint64          // in those before it
}

func (p *progress) of(log string) *sourceProgress {
	for i := range p.sources {
		if p.sources[i].log == log {
			return &p.sources[i]
		}
	}
	p.sources = append(p.sources, sourceProgress{log: log})
	return &p.sources[len(p.sources)-1]
}

func (p *progress) hasRead(log string) bool {
	return slices.ContainsFunc(p.sources, func(s sourceProgress) bool { return s.log == log })
}

// Code implements wire.Message.
func (p *progress) Code(c *wire.Codec) {
	for _, count := range []*uint64{&p.Copied, &p.Erased, &p.Moved, &p.Diverged} {
		wire.Uint(c, count)
	}
	wire.Uint(c, &p.filledBy)
	wire.Slice(c, &p.Abandoned, func(name *string, c *wire.Codec) { wire.String(c, name) })
	wire.Slice(c, &p.sources, func(s *sourceProgress, c *wire.Codec) {
		wire.String(c, &s.log)
		c.Bool(&s.records)
		wire.Uint(c, &s.next)
		wire.Uint(c, &s.labels)
	})
	var notice []byte
	if p.Notice != nil {
		notice, _ = p.Notice.Encode() // its parts have been encoded before
	}
	c.Bytes(&notice)
	if c.Reading() && len(notice) > 0 {
		var err error
		p.Notice, err = chain.ParseNotice(notice)
		c.Require(err == nil)
	}
}

func progressFile(target *layout.Log, suffix, magic string) durable.File {
	return durable.File{Name: fmt.Sprintf("%x.%s", target.ID(), suffix), Magic: magic}
}

func (p *progress) eachFile(target *layout.Log, do func(durable.File, wire.Message) error) error {
	// The progress is saved last, since it is what says that the fill has ended.
	for _, part := range []struct {
		suffix, magic string
		wire.Message
	}{
		{"premises", "keyferry recovery premises 1\n", &p.premises},
		{"reached", "keyferry recovery head 1\n", &p.reached}, {"progress", "keyferry recovery 1\n", p},
	} {
		if err := do(progressFile(target, part.suffix, part.magic), part.Message); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recovery) loadProgress(target *layout.Log) (*progress, error) {
	p := new(progress)
	return p, p.eachFile(target, func(file durable.File, into wire.Message) error {
		if err := file.Load(r.State, into); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w; remove it to compare every label again", file.Name, err)
		}
		return nil
	})
}

// checkProgress refuses a target that has gone back or been emptied since it was written to, as it would pass for full.
func (r *Recovery) checkProgress(ctx context.Context, p *progress) error {
	if p.filledBy == 0 {
		return nil
	}
	head, err := r.HeadAt(ctx, r.Target, cmp.Or(p.reached.Size, p.filledBy))
	if err != nil && !api.Is(err, api.Behind) {
		return fmt.Errorf("log %q must be running: %w", r.Target.Name, err)
	}
	if err != nil || p.reached.Size > 0 && head.Root != p.reached.Root {
		return api.Errorf(api.Invalid, "log %q no longer has the head at which it was filled, as if it had been restored or emptied. "+
			"Put its latest disks back, or stop it and recover to a log after it, with its best copies or --lost %[1]s", r.Target.Name)
	}
	return nil
}

func (r *Recovery) saveProgress(ctx context.Context, p *progress) error {
	if p.filledBy > 0 && p.filledBy != p.reached.Size {
		head, err := r.HeadAt(ctx, r.Target, p.filledBy)
		if err != nil {
			return err
		}
		p.reached = reached{p.filledBy, head.Root}
	}
	return p.eachFile(r.Target, func(file durable.File, from wire.Message) error { return file.Save(r.State, from) })
}
