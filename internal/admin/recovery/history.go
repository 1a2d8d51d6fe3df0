package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// history is all that earlier seals and recoveries decided, from the operator's folder and from the copies.
type history struct {
	notices  []*chain.Notice // those that were published, the latest first
	finals   []chain.End     // of sealed logs
	attempts []attempt
	named    []naming
}

// attempt is an earlier fill, whose notice may never have been published.
type attempt struct {
	target string
	notice *chain.Notice
}

// naming is evidence that a log exists.
type naming struct {
	log kt.Hash
	by  string // for messages
	in  string // the log whose successor it is, if that is the evidence
}

func successorOf(n *chain.Notice) kt.Hash { return sha256.Sum256(n.Successor.Configuration) }

// end returns where phones have last been told that a log ends.
func (h *history) end(log kt.Hash) (chain.End, bool) {
	for _, n := range append(slices.Clip(h.notices), &chain.Notice{Ends: h.finals}) {
		if end, listed := n.End(log); listed {
			return end, true
		}
	}
	return chain.End{}, false
}

func (h *history) addNotice(n *chain.Notice) {
	at := 0
	for at < len(h.notices) && h.notices[at].Number >= n.Number {
		at++
	}
	h.notices = slices.Insert(h.notices, at, n)
	by := fmt.Sprint("notice ", n.Number)
	for _, end := range n.Ends {
		h.named = append(h.named, naming{log: end.Log, by: by})
	}
	h.named = append(h.named, naming{log: successorOf(n), by: by})
}

// learn adds what a source records. Its own notice, which it may be too early to hold, shows that it had taken over.
func (h *history) learn(s *source) {
	for _, n := range s.notices {
		h.addNotice(n)
	}
	for _, id := range s.successors {
		h.named = append(h.named, naming{id, fmt.Sprintf("the copy of log %q", s.log.Name), s.log.Name})
	}
	s.tookOver = s.tookOver || slices.ContainsFunc(h.notices, func(n *chain.Notice) bool { return successorOf(n) == s.end.Log && n.FilledBy <= s.end.Size })
	if s.tookOver {
		h.finals = append(h.finals, s.finals...)
	} else if s.filling != nil {
		h.attempts = append(h.attempts, attempt{s.log.Name, s.filling})
	}
}

// saysStolen reports whether an earlier recovery left a log for a theft.
func (h *history) saysStolen(log kt.Hash) bool {
	blames := func(n *chain.Notice) bool { _, listed := n.End(log); return listed && n.Stolen }
	return slices.ContainsFunc(h.notices, blames) || slices.ContainsFunc(h.attempts, func(a attempt) bool { return blames(a.notice) })
}

// bequeath gives a new notice what the earlier ones said, since a phone that slept through them reads it alone.
func (h *history) bequeath(next *chain.Notice) {
	for _, n := range h.notices {
		next.Number, next.Stolen, next.Diverged = max(next.Number, n.Number+1), next.Stolen || n.Stolen, next.Diverged || n.Diverged
	}
	for _, a := range h.attempts {
		next.Stolen = next.Stolen || a.notice.Stolen
	}
}

// recall begins the history with what the operator's folder has, which outlasts a log that is lost.
func (r *Recovery) recall(_ context.Context, p *plan) error {
	notices, err := r.published()
	if err != nil {
		return err
	}
	for _, n := range notices {
		if successorOf(n) != r.Target.ID() {
			p.past.addNotice(n)
		}
	}
	for _, log := range r.earlier() {
		earlier, err := r.loadProgress(log)
		if err != nil {
			return err
		}
		if earlier.Notice != nil {
			p.past.attempts = append(p.past.attempts, attempt{log.Name, earlier.Notice})
		}
	}
	return nil
}

// published returns the notices that the folder ships and that its archive holds. It fails if one has left the target.
func (r *Recovery) published() (notices []*chain.Notice, _ error) {
	type source struct {
		where   string
		encoded []byte
	}
	sources := []source{{"the folder's latest notice", r.Shipped}}
	for _, name := range archive.NoticeNames {
		path := filepath.Join(r.Archive, name)
		archived, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		sources = append(sources, source{path, archived})
	}
	for _, kept := range sources {
		if len(kept.encoded) == 0 {
			continue
		}
		n, err := chain.ParseNotice(kept.encoded)
		if err != nil {
			return nil, fmt.Errorf("%s: %w: put back the one that was published", kept.where, err)
		}
		if _, left := n.End(r.Target.ID()); left {
			return nil, api.Errorf(api.Invalid, "a later recovery has already left log %q", r.Target.Name)
		}
		notices = append(notices, n)
	}
	return notices, nil
}

// weighUnseen covers a recovery that was made from another folder, whose heads neither this folder nor a copy shows.
// The erasure log and the witnesses say that there was one. A thief can write to the erasure log, so it only makes the command ask.
func (r *Recovery) weighUnseen(ctx context.Context, p *plan) error {
	const remedy = "Put the published archive, with its notice, in %s, or run this from the folder that made that recovery. Only if its notice cannot be had, name the same head with --head %s=SIZE:ROOT"
	for _, log := range r.earlier() {
		b, found, err := r.basisOf(log, true)
		if err != nil {
			return err
		} else if !found || p.past.knowsFill(log) || r.hasNoted(log, func(b Basis) bool { return b.Reopened != "" }) {
			continue
		}
		unseen := &chain.Notice{Stolen: r.hasNoted(log, func(b Basis) bool { return b.Stolen })}
		for _, s := range p.sources {
			forGood := func(w *protocol.WitnessState) bool { return w != nil && w.Closure == protocol.ClosedForGood }
			if !slices.Contains(b.Abandoned, s.log.Name) {
				continue
			}
			recorded := b.Recorded > 0 || slices.ContainsFunc(r.witnessed(ctx, s.log), forGood)
			if _, chosen := r.Heads[s.log.Name]; !chosen && unseen.Stolen {
				return api.Errorf(api.Invalid, "a recovery to %q has ended log %q at a head from before a theft, and this folder lacks that head. "+remedy, log.Name, s.log.Name, r.Archive, s.log.Name)
			} else if !chosen && recorded {
				return api.Errorf(api.Invalid, "a recovery to %q has ended log %q by a notice that this folder lacks. "+remedy, log.Name, s.log.Name, r.Archive, s.log.Name)
			}
			unseen.Ends, p.notice.Diverged = append(unseen.Ends, s.end), p.notice.Diverged || recorded // phones may have been told another head
		}
		p.past.attempts = append(p.past.attempts, attempt{log.Name, unseen})
	}
	return nil
}

// hasNoted reports whether one of the erasure log's notes about the fill of a log passes a test.
func (r *Recovery) hasNoted(log *layout.Log, passes func(Basis) bool) bool {
	return slices.ContainsFunc(r.ErasureLog.Bases(), func(b Basis) bool { return b.ID == log.ID() && passes(b) })
}

// knowsFill reports whether the history has the heads from which a log was filled, or a later notice that stands for them.
func (h *history) knowsFill(log *layout.Log) bool {
	return slices.ContainsFunc(h.attempts, func(a attempt) bool { return a.target == log.Name }) || slices.ContainsFunc(h.notices, func(n *chain.Notice) bool {
		_, left := n.End(log.ID())
		return left || successorOf(n) == log.ID()
	})
}
