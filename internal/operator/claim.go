package operator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A move into a log and the removal of that log are rivals, and two operators may begin them at once. Both that log and the one before it
// have a series of records for this. A move must first write the next record of both series, and a removal that of each log that can save.
// A recovery into the log writes that of the log's own series. A record has only one version, so at most one of the rivals goes on.

// topicClaim concerns no phone, and neither a seal nor a recovery carries it on.
const topicClaim chain.Topic = "successor-claim"

// A claim is eight bytes: zero for a move or a recovery, or else the revision that removes the log. A later format takes another length.
const claimOfUse = 0

// ClaimAndStart is Start for a move that has yet to name its log. The revision is that of the folder which lists that log.
func (o Operator) ClaimAndStart(ctx context.Context, log string, pace Pace, revision uint64) error {
	return o.start(ctx, log, pace, func(to *layout.Log) error { return o.ClaimForMove(ctx, to, revision) })
}

// ClaimForMove must succeed before a move names a log. It is the step from which that log must stay, so it follows every check.
func (o Operator) ClaimForMove(ctx context.Context, log *layout.Log, revision uint64) error {
	return o.ClaimForUse(ctx, log, revision, o.KeepersOfClaims(log)...)
}

// ClaimForUse records in each of some logs that a log must stay, unless a revision after the given one removes it.
func (o Operator) ClaimForUse(ctx context.Context, log *layout.Log, revision uint64, keepers ...*layout.Log) error {
	for _, keeper := range keepers {
		if rival, err := o.claim(ctx, keeper, log, claimOfUse, revision); err != nil {
			return err
		} else if rival != claimOfUse {
			return errRemoved(log, rival)
		}
	}
	return nil
}

// PreviewClaim refuses what ClaimForUse would, and writes nothing.
func (o Operator) PreviewClaim(ctx context.Context, log *layout.Log, revision uint64, keepers ...*layout.Log) error {
	for _, keeper := range keepers {
		rival, err := standingClaim(log, revision, func(about kt.Hash) (uint64, error) { return o.readClaim(ctx, keeper, about) })
		if err != nil && !api.Is(err, api.NotFound) {
			return err
		} else if err == nil && rival != claimOfUse {
			return errRemoved(log, rival)
		}
	}
	return nil
}

func errRemoved(log *layout.Log, revision uint64) error {
	return api.Errorf(api.Invalid, "an `init` has prepared revision %d, which takes log %q out of the cluster. Go on from that folder. If that run failed, or its change was given up, "+
		"bring this folder to that revision, as with `keyferry rotate certificates`, and run this again", revision, log.Name)
}

// KeepersOfRemoval returns the logs that are to record a log's removal, or refuses that removal. It writes nothing.
// It leaves out a log that is not seen to save, where the record would wait, and so outlast a refusal.
//
// A recovery reads only the log's own records. So that log must save one, unless the operator says that it is lost, and can never run again.
func (o Operator) KeepersOfRemoval(ctx context.Context, log *layout.Log, lost bool) ([]*layout.Log, error) {
	var (
		outages []string
		saving  []*layout.Log
	)
	for _, keeper := range o.KeepersOfClaims(log) {
		voters := keeper.WithoutReadTier() // which takes no part in saving
		if outage, _ := o.Judge(ctx, voters, o.Survey(ctx, voters), patience); outage != "" {
			outages = append(outages, InLog(keeper, outage))
		} else {
			saving = append(saving, keeper)
		}
	}
	switch {
	case len(saving) == 0:
		return nil, api.Errorf(api.Unavailable, "log %q can go only once it or %q has saved a record of that (%s). Mend either, or keep both and add a new log after them",
			log.Name, log.Predecessor, strings.Join(outages, "; "))
	case !lost && !slices.Contains(saving, log):
		return nil, api.Errorf(api.Unavailable, "log %q cannot save a record of its removal (%s), so a recovery could still send phones to it. Start it, or keep it and add a new log after it. "+
			"If it cannot start and nobody has recovered into it, stop its nodes, delete their folders on their machines, and run `keyferry init --lost %[1]s`", log.Name, outages[0])
	}
	return saving, nil
}

// ClaimForRemoval must succeed before a revision that lacks a log is written.
func (o Operator) ClaimForRemoval(ctx context.Context, log *layout.Log, revision uint64, lost bool) error {
	keepers, err := o.KeepersOfRemoval(ctx, log, lost)
	if err != nil {
		return err
	}
	for _, keeper := range keepers {
		rival, err := o.claim(ctx, keeper, log, revision, revision-1)
		if err != nil {
			return fmt.Errorf("log %q can go only once %q has saved a record of that, so run this again: %w", log.Name, keeper.Name, err)
		} else if rival == claimOfUse {
			return api.Errorf(api.Invalid, "`keyferry migrate start` or `keyferry recover` has begun to send phones to log %q, so it must stay. If that run was cut short, repeat it. A new log goes after this one", log.Name)
		}
	}
	return nil
}

// KeepersOfClaims returns the logs that keep the claims about one. Rivals write in this order, so the loser leaves no record.
func (o Operator) KeepersOfClaims(log *layout.Log) []*layout.Log {
	return []*layout.Log{log, o.Layout().Log(log.Predecessor)}
}

// claim returns the claim about a log that stands in a keeper, which is the wanted one unless a rival came first.
func (o Operator) claim(ctx context.Context, keeper, log *layout.Log, wanted, listedAt uint64) (uint64, error) {
	return standingClaim(log, listedAt, func(about kt.Hash) (uint64, error) {
		err := o.record(ctx, keeper, protocol.Record, protocol.RecordItem(topicClaim, about, binary.BigEndian.AppendUint64(nil, wanted)))
		if errors.Is(err, errRecorded) {
			return o.readClaim(ctx, keeper, about)
		}
		return wanted, err
	})
}

// standingClaim follows a log's series of claims. It passes over removals up to a revision that has the log again.
func standingClaim(log *layout.Log, listedAt uint64, get func(about kt.Hash) (uint64, error)) (uint64, error) {
	for about := log.ID(); ; about = sha256.Sum256(about[:]) {
		if claim, err := get(about); err != nil || claim == claimOfUse || claim > listedAt {
			return claim, err
		}
	}
}

func (o Operator) readClaim(ctx context.Context, keeper *layout.Log, about kt.Hash) (claim uint64, _ error) {
	held, err := o.Read(ctx, keeper.Name, topicClaim.Label(about))
	if err == nil {
		_, err = binary.Decode(held, binary.BigEndian, &claim)
	}
	return claim, err
}
