package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

func (r *Recovery) publisher() retire.Operator {
	return retire.Operator{Host: r.Host, Progress: r.Progress}
}

// exportTrees publishes the log tree of each log that has a copy, by which a phone tells whether its head
// leads to the end. A log that had been sealed may have none, and its archive has the same files.
func (r *Recovery) exportTrees(p *plan) error {
	for i, log := range r.earlier() {
		var s *source
		if at := slices.IndexFunc(p.sources, func(s *source) bool { return s.log.Name == log.Name }); at >= 0 {
			s = p.sources[at]
		} else {
			s = r.openCopies(log)
			s.end = p.notice.Ends[i]
			p.sources = append(p.sources, s) // to be closed
		}
		at := slices.IndexFunc(s.survivors, s.reaches)
		if s.end.Size == 0 || at < 0 {
			continue
		}
		if err := r.exportTree(s, s.survivors[at]); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recovery) exportTree(s *source, v survivor) error {
	w := archive.NewEndedWriter(s.end.Log, s.end.Size, s.end.Root)
	_, err := r.publisher().PublishTree(r.Archive, "exporting the log tree of "+s.log.Name, w, func(span protocol.Span) (leaves []byte, _ error) {
		for i := uint64(span.First); i < uint64(span.End); i++ {
			leaf := v.Log().Subtree(0, i)
			leaves = append(leaves, leaf[:]...)
		}
		return leaves, nil
	})
	if errors.Is(err, kt.ErrProof) {
		return fmt.Errorf("%s: %w", v.name, err)
	}
	return err
}

// Publish records a notice in the target, which then takes users' writes, and puts it in the archive.
// In that order, no phone is sent to a log that does not admit to it. It returns the notice as recorded,
// which has other signatures if an earlier attempt got that far.
func (r *Recovery) Publish(ctx context.Context, notice *chain.Notice) ([]byte, error) {
	encoded, err := notice.Encode()
	if err != nil {
		return nil, err
	}
	item := protocol.RecordItem(chain.TopicRecovery, r.Target.ID(), encoded)
	if _, err := r.put(ctx, protocol.Record, []protocol.Item{item}); err != nil {
		return nil, err
	}
	encoded, err = r.Read(ctx, r.Target.Name, item.Label)
	if err != nil {
		return nil, err
	}
	recorded, err := chain.ParseNotice(encoded)
	if err != nil || !recorded.Says(notice) {
		return nil, api.Errorf(api.Invalid, "log %q already records another notice", r.Target.Name)
	}
	return encoded, r.publisher().Publish(r.Archive, archive.File{Name: archive.NoticeName, Content: encoded})
}
