package erasurelog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// lastErasedAt returns the largest head of a log that one of some erasures records, and that erasure's ID.
// It passes over heads from before a time, since an earlier log may have had the same name.
func lastErasedAt(entries []Entry, log *layout.Log, since kt.Timestamp) (size kt.Size, id string) {
	for _, e := range entries {
		for _, in := range e.Logs {
			if in.Log == log.Name && in.Size > size && since > 0 && in.Time >= since {
				size, id = in.Size, e.ID
			}
		}
	}
	return size, id
}

// LastHead implements recovery.ErasureLog.
func (t *Log) LastHead(log *layout.Log, since kt.Timestamp) (kt.Size, error) {
	known, err := t.folder.KnownSize(log)
	erased, _ := lastErasedAt(t.List(nil), log, since)
	return max(known, erased), err
}

// LastErasedAt returns the largest head of a log that an erasure records, and that erasure's ID. It reads the folder and the
// keepers, or only the keepers if a file of the folder's is damaged. It passes over heads from before a time.
func (t *Log) LastErasedAt(ctx context.Context, log *layout.Log, since kt.Timestamp) (kt.Size, string) {
	if _, err := t.Browse(ctx); err != nil {
		_, _ = t.addOthers(ctx, nil, false) // a node's folder can read none
	}
	return lastErasedAt(t.List(nil), log, since)
}

// Vouch gives the operator's word to a leader, for the head in its state.
//
// If the word is false, the log's keepers have forgotten erasures, and will yet seem sure of the record once it serves.
// So they first get the folder's records, and a note at which any later recovery asks for the other operators'.
func (t *Log) Vouch(ctx context.Context, log *layout.Log, state *protocol.SequencerState) error {
	if !state.Warm && !state.Unused {
		note := erasureLogRecord{Version: erasureLogVersion, Vouch: &recovery.Vouch{Log: log.ID(), Size: state.Head.Size, Time: state.Timestamp}}
		// Neither a full or read-only folder nor a damaged entry may keep a log down. The keepers' copy of the note is enough.
		_ = t.note(note)
		set, err := t.own()
		if err != nil {
			set = new(erasures.Set)
		}
		if err := t.folder.sealInto(set, note); err != nil {
			return err
		}
		took := t.peers().Push(ctx, set, t.keepers())
		if !slices.ContainsFunc(log.Replicas(), func(n *layout.Node) bool { _, has := took[n.Name]; return has }) {
			return cmp.Or(ctx.Err(), error(api.Errorf(api.Unavailable, "no replica of log %q has stored the record of your word: start them, and run this again", log.Name)))
		}
	}
	_, err := protocol.Vouch.Call(ctx, t.operator.Net, state.Leader, &state.Head.Size, 2*time.Second)
	return err
}
