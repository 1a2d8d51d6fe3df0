package recovery

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// Publish records a notice in the target, which then takes users' writes, and puts it in the archive.
// In that order, no phone is sent to a log that does not admit to it. It returns the notice as published,
// which keeps the signatures of each earlier publication. It refuses while a phone could accept an abandoned log's answers.
func (r *Recovery) Publish(ctx context.Context, notice *chain.Notice) ([]byte, error) {
	earlier, err := r.published()
	if err != nil {
		return nil, err
	}
	encoded, err := notice.Classical().Encode() // for the log's record, which every phone reads
	if err != nil {
		return nil, err
	}
	before, err := r.readNotice(ctx, chain.TopicRecovery)
	if err == nil && before == nil {
		err = r.checkSinceFill(ctx)
	}
	if err == nil && before == nil {
		err = r.checkQuiet(ctx)
	}
	if err != nil {
		return nil, err
	}
	if _, won, err := r.decide(ctx, r.Target, protocol.FillPublished); err != nil {
		return nil, err
	} else if !won {
		return nil, errCancelled
	}
	if before == nil && r.Revision > 0 { // after the verdict, since a log whose fill is cancelled must be removable
		if err := r.ClaimForUse(ctx, r.Target, r.Revision, r.Target); err != nil {
			return nil, err
		}
	}
	item := protocol.RecordItem(chain.TopicRecovery, r.Target.ID(), encoded)
	if _, err := r.put(ctx, protocol.Record, []protocol.Item{item}); err != nil {
		return nil, err
	}
	recorded, err := r.readNotice(ctx, chain.TopicRecovery)
	if err != nil {
		return nil, err
	}
	if recorded == nil || !recorded.Says(notice) {
		return nil, api.Errorf(api.Invalid, "log %q already records another notice", r.Target.Name)
	}
	if err := r.closeForGood(ctx); err != nil {
		return nil, err
	}
	if before == nil {
		if err := r.ErasureLog.Note(ctx, Basis{Log: r.Target.Name, ID: r.Target.ID(), Recorded: r.now()}); err != nil {
			return nil, err
		}
	}
	if err := gatherSignatures(recorded, append(earlier, notice)); err != nil {
		return nil, err
	}
	if encoded, err = recorded.Encode(); err != nil {
		return nil, err
	}
	files, err := archive.NoticeFiles(recorded)
	if err != nil {
		return nil, err
	}
	return encoded, r.publisher().Publish(r.Archive, files...)
}

// checkSinceFill refuses to record a notice if an erasure has been tried, or has turned up, since the fill read the erasure log.
func (r *Recovery) checkSinceFill(ctx context.Context) error {
	if _, err := r.gatherErasureLog(ctx); err != nil {
		return err
	}
	return cmp.Or(r.checkNotCancelled(ctx), r.CheckApplied(AnyRepeat))
}

// gatherSignatures leaves a notice with one signature of each key that has signed its content in any of them.
func gatherSignatures(notice *chain.Notice, others []*chain.Notice) error {
	content, err := notice.Content()
	if err != nil {
		return err
	}
	var valid []chain.Signature
	for _, n := range append([]*chain.Notice{notice}, others...) {
		for _, s := range n.Signatures {
			if !slices.ContainsFunc(valid, func(had chain.Signature) bool { return had.Key.Equal(s.Key) }) && s.Approves(content) {
				valid = append(valid, s)
			}
		}
	}
	if len(valid) > chain.MaxRecoveryKeys {
		return api.Errorf(api.Invalid, "with those already published the notice would have %d signatures, and it holds at most %d", len(valid), chain.MaxRecoveryKeys)
	}
	notice.Signatures = valid
	return nil
}

// readNotice returns the target's record about itself under a topic, or nil if it has none.
func (r *Recovery) readNotice(ctx context.Context, topic chain.Topic) (*chain.Notice, error) {
	recorded, err := r.Read(ctx, r.Target.Name, topic.Label(r.Target.ID()))
	if api.Is(err, api.NotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return chain.ParseNotice(recorded)
}
