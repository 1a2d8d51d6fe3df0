package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Phones trust a seal only if a distinguished entry holds the successor record, since those are the
// entries that every phone checks. One comes by itself within a monitoring window of the
// record. Before that, the log can reach one by adding empty entries.

const (
	// mostPadding is how many empty entries a seal may add, which takes some minutes.
	mostPadding = 1 << 16
	paddingPoll = 100 * time.Millisecond
)

// ErrUnannounced reports a seal that has to wait for a distinguished entry.
var ErrUnannounced = errors.New("no distinguished entry holds the successor record yet, so phones could not trust a seal. Only `keyferry recover` leaves a log at once")

// Announce pads a log until a distinguished entry holds its successor record.
func (o Operator) Announce(ctx context.Context, log *layout.Log) error {
	config := log.Config()
	verifier, err := kt.NewVerifier(config, nil)
	if err != nil {
		return err
	}
	var size kt.Size
	for grown := o.Host.Uptime(); ; {
		found, err := o.findSuccessor(ctx, log, verifier)
		if err != nil || found.Watch == nil {
			return err
		}
		if found.View.Size() > size {
			size, grown = found.View.Size(), o.Host.Uptime()
		} else if o.Host.Uptime()-grown > patience+log.Period {
			return api.Errorf(api.Unavailable, "log %q has stopped adding entries", log.Name)
		}
		target, at := verifier.NextDistinguished(found.View)
		if target-found.View.Size() > mostPadding {
			return fmt.Errorf("%w; %w", api.Errorf(api.Unfinished, "seal again after %s", time.UnixMilli(int64(at)).UTC().Format(time.RFC3339)), ErrUnannounced)
		}
		if _, err := o.sweep(ctx, log, &protocol.Swept{PadTo: target}); err != nil {
			return err
		}
		if err := host.Sleep(ctx, o.Host, paddingPoll); err != nil {
			return err
		}
	}
}

// ExamineSeal returns a sealed log's final head, and whether phones find that seal confirmed.
func (o Operator) ExamineSeal(ctx context.Context, log *layout.Log) (final kt.SignedRoot, confirmed bool, _ error) {
	verifier, err := kt.NewVerifier(log.Config(), nil)
	if err != nil {
		return final, false, err
	}
	proof, err := o.search(ctx, log, chain.TopicSealed)
	if err != nil {
		return final, false, err
	}
	if final, _, err = chain.ReadKeptSeal(verifier, proof); err != nil {
		return final, false, err
	}
	confirmed, err = insist(ctx, o, func() (bool, error) {
		found, err := o.findSuccessor(ctx, log, verifier)
		if err == nil && found.View.Size() != final.Size {
			err = api.Errorf(api.Behind, "a replica of log %q lacks its seal", log.Name)
		}
		return err == nil && found.Watch == nil, err
	})
	return final, confirmed, err
}

// findSuccessor searches// findSuccessor searches for a log's successor record as a phone would.
func (o Operator) findSuccessor(ctx context.Context, log *layout.Log, verifier *kt.Verifier) (*kt.Found, error) {
	proof, err := o.search(ctx, log, chain.TopicSuccessor)
	if err != nil {
		return nil, err
	}
	_, found, err := chain.TopicSuccessor.ReadKept(verifier, log.ID(), proof)
	return found, err
}

// search returns a log's proof of a record about itself that it is known to have.
func (o Operator) search(ctx context.Context, log *layout.Log, topic chain.Topic) ([]byte, error) {
	question := protocol.Question{Request: api.Request{Op: api.OpSearch, Body: topic.Request(log.ID()).Encode()}}
	return insist(ctx, o, func() ([]byte, error) {
		return Race(ctx, o.Host, InTurn(log.Cells, Draw()), RaceStagger, func(ctx context.Context, replica string) ([]byte, error) {
			answer, err := protocol.Ask.Call(ctx, o.Net, replica, &question, ReadLimit)
			if api.Is(err, api.Forbidden) {
				answer, err = protocol.ProveEnding.Call(ctx, o.Net, replica, &topic, ReadLimit)
			}
			if err != nil {
				return nil, err
			} else if answer.Absent {
				return nil, api.Errorf(api.Behind, "a replica of log %q lacks its record %q", log.Name, topic)
			}
			return answer.Body, nil
		})
	})
}

// checkBounds refuses a successor that phones would not follow. They hold it to the old log's bounds.
func checkBounds(logs Pair) error {
	switch from, to := logs.From.Config(), logs.To.Config(); {
	case to.Window > chain.LongestWindow(from):
		return api.Errorf(api.Invalid, "phones accept a window of at most %v in log %q", chain.LongestWindow(from), logs.To.Name)
	case logs.To.Period > from.MaxBehind/2:
		return api.Errorf(api.Invalid, "phones keep the max_behind of log %q, so the period of log %q must be at most %v",
			logs.From.Name, logs.To.Name, from.MaxBehind/2)
	}
	return nil
}
