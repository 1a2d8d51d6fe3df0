package move

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// A move into a log and the removal of that log are rivals, and two operators may begin them at once. Each first writes the next of
// a series of records in the log before it. A record has only one version, so at most one of them goes on.

// topicClaim concerns no phone, and neither a seal nor a recovery carries it on.
const topicClaim chain.Topic = "successor-claim"

// A claim is eight bytes: zero for a move, or else the revision that removes the log. A later format takes another length.
const claimOfMove = 0

// ClaimForMove must succeed before a move names a log. The revision is that of the folder which lists the log.
func (o Operator) ClaimForMove(ctx context.Context, log *layout.Log, revision uint64) error {
	rival, err := o.claim(ctx, log, claimOfMove, revision)
	if err == nil && rival != claimOfMove {
		return api.Errorf(api.Invalid, "an `init` has prepared revision %d, which takes log %q out of the cluster. If that run failed, or its change was given up, "+
			"bring this folder to that revision, as with `keyferry rotate certificates`, and run this again", rival, log.Name)
	}
	return err
}

// ClaimForRemoval must succeed before a revision that lacks a log is written.
func (o Operator) ClaimForRemoval(ctx context.Context, log *layout.Log, revision uint64) error {
	rival, err := o.claim(ctx, log, revision, revision-1)
	if err == nil && rival == claimOfMove {
		return api.Errorf(api.Invalid, "`keyferry migrate start` has begun a move to log %q, so it must stay. A new log goes after it", log.Name)
	} else if err != nil {
		return fmt.Errorf("log %q can go only once %q has saved a record of that. If that log cannot save, keep both, and add a new one after them: %w", log.Name, log.Predecessor, err)
	}
	return nil
}

// claim returns the claim that stands, which is the wanted one unless a rival came first.
// It passes over removals up to a revision that has the log again.
func (o Operator) claim(ctx context.Context, log *layout.Log, wanted, listedAt uint64) (uint64, error) {
	for about := log.ID(); ; about = sha256.Sum256(about[:]) {
		item, standing := protocol.RecordItem(topicClaim, about, binary.BigEndian.AppendUint64(nil, wanted)), wanted
		err := o.record(ctx, o.Layout().Log(log.Predecessor), protocol.Record, item)
		if errors.Is(err, errRecorded) {
			var held []byte
			if held, err = o.Read(ctx, log.Predecessor, item.Label); err == nil {
				_, err = binary.Decode(held, binary.BigEndian, &standing)
			}
		}
		if err != nil || standing == claimOfMove || standing > listedAt {
			return standing, err
		}
	}
}
