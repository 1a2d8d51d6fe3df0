package operator

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Put makes the operator's writes to one log.
func (o Operator) Put(ctx context.Context, name string, intent protocol.Intent, items []protocol.Item) (*protocol.PutResults, error) {
	log, err := findLog(o.Layout(), name)
	if err != nil {
		return nil, err
	}
	return insist(ctx, o, func() (*protocol.PutResults, error) {
		return ToAny(ctx, o.Net, protocol.Put, InTurn(log.Cells, Draw()), &protocol.Puts{Intent: intent, Items: items}, WriteLimit)
	})
}

// Read returns the record under a reserved label, or api.NotFound.
func (o Operator) Read(ctx context.Context, name string, label []byte) ([]byte, error) {
	log, err := findLog(o.Layout(), name)
	if err != nil {
		return nil, err
	}
	return insist(ctx, o, func() ([]byte, error) { return o.readOnce(ctx, log, label) })
}

func (o Operator) readOnce(ctx context.Context, log *layout.Log, label []byte) ([]byte, error) {
	item, err := Race(ctx, o.Host, InTurn(log.Cells, 0), RaceStagger, func(ctx context.Context, replica string) (*protocol.Item, error) {
		return protocol.ReadRecord.Call(ctx, o.Net, replica, &protocol.Labels{Each: [][]byte{label}}, ReadLimit)
	})
	if err != nil {
		return nil, err
	}
	return item.Value, nil
}

// Addition is a version of a label.
type Addition struct {
	Found bool
	Entry kt.Position
	Value []byte // in its envelope, or nil once it is erased
}

// Additions returns one version of each label, if a running log has it at its leader's latest head.
func (o Operator) Additions(ctx context.Context, log *layout.Log, version kt.Version, labels ...[]byte) ([]Addition, error) {
	state, err := o.moveState(ctx, log)
	if err != nil {
		return nil, err
	}
	return o.AdditionsAt(ctx, log, state.Size, version, labels...)
}

// AdditionsAt is Additions at a head of at least some size.
func (o Operator) AdditionsAt(ctx context.Context, log *layout.Log, size kt.Size, version kt.Version, labels ...[]byte) ([]Addition, error) {
	verifier, err := kt.NewVerifier(log.Config(), nil)
	if err != nil {
		return nil, err
	}
	added := make([]Addition, len(labels))
	return added, host.Each(o.Host, len(labels), questionsAtOnce, func(i int) error {
		next := kt.UpdateRequest{Label: labels[i]} // with no values, it only asks
		if version > 0 {
			next.Greatest = kt.Some(version - 1)
		}
		question := protocol.Question{Request: api.Request{Op: api.OpUpdate, Body: next.Encode(), MinSize: size}}
		answer, err := insist(ctx, o, func() (*protocol.Answer, error) {
			return ToAny(ctx, o.Net, protocol.Ask, InTurn(log.Cells, Draw()), &question, ReadLimit)
		})
		if api.Is(err, api.NotFound) {
			return nil
		} else if err != nil {
			return err
		}
		added[i].Found = true
		added[i].Entry, added[i].Value, err = verifier.Claimed(answer.Body)
		return err
	})
}

// EntryOf returns the entry that added a version which a label has at some size. It needs neither a sequencer nor a later log.
func (o Operator) EntryOf(ctx context.Context, log *layout.Log, size kt.Size, label []byte, version kt.Version) (*protocol.Insertion, error) {
	return insist(ctx, o, func() (*protocol.Insertion, error) {
		return ToAny(ctx, o.Net, protocol.EntryOf, InTurn(log.Cells, Draw()), &protocol.LabelVersion{Label: label, Version: version, Size: size}, ReadLimit)
	})
}

const questionsAtOnce = 16

// HasLabels reports whether a running log has any user's label at its leader's latest head.
func (o Operator) HasLabels(ctx context.Context, log *layout.Log) (bool, error) {
	state, err := o.moveState(ctx, log)
	return err == nil && state.Census.Labels > 0, err
}

// HeadAt describes a log's head of some size, or fails with api.Behind if it has none yet.
func (o Operator) HeadAt(ctx context.Context, log *layout.Log, size kt.Size) (*protocol.PastHead, error) {
	return insist(ctx, o, func() (*protocol.PastHead, error) {
		return ToAny(ctx, o.Net, protocol.RootAt, InTurn(log.Cells, 0), &size, ReadLimit)
	})
}

var errRecorded = api.Errorf(api.Invalid, "the log already holds a different record")

// record may have several replicas make the same write, which is harmless, so that it does not wait for one that is silent.
func (o Operator) record(ctx context.Context, log *layout.Log, intent protocol.Intent, items ...protocol.Item) error {
	results, err := insist(ctx, o, func() (*protocol.PutResults, error) {
		return Race(ctx, o.Host, InTurn(log.Cells, Draw()), recordStagger, func(ctx context.Context, replica string) (*protocol.PutResults, error) {
			return protocol.Put.Call(ctx, o.Net, replica, &protocol.Puts{Intent: intent, Items: items}, WriteLimit)
		})
	})
	if err != nil {
		return err
	}
	return CheckRecorded(log, results)
}

// CheckRecorded fails unless a log holds each of the records that were put to it.
func CheckRecorded(log *layout.Log, results *protocol.PutResults) error {
	for _, result := range results.Each {
		switch result.Outcome {
		case protocol.Differs:
			return errRecorded
		case protocol.Refused:
			return api.Errorf(api.Unfinished, "log %q does not take that record now", log.Name)
		}
	}
	return nil
}

// Import creates each label in the log where it lives. A label that exists is compared with its
// first version there.
func (o Operator) Import(ctx context.Context, items []protocol.Item) ([]protocol.Outcome, error) {
	return o.importInto(ctx, o.standing(), items)
}

func (o Operator) importInto(ctx context.Context, logs []*layout.Log, items []protocol.Item) ([]protocol.Outcome, error) {
	outcomes := slices.Repeat([]protocol.Outcome{protocol.Refused}, len(items))
	for _, log := range logs {
		var (
			indexes []int
			rest    []protocol.Item
		)
		for i, outcome := range outcomes {
			if outcome == protocol.Refused {
				indexes, rest = append(indexes, i), append(rest, items[i])
			}
		}
		if len(rest) == 0 {
			break
		}
		results, err := o.Put(ctx, log.Name, protocol.Create, rest)
		if err != nil {
			return nil, err
		}
		for j, i := range indexes {
			outcomes[i] = results.Each[j].Outcome
		}
	}
	return outcomes, nil
}

// standing returns the logs that still have replicas, oldest first.
func (o Operator) standing() []*layout.Log {
	return slices.DeleteFunc(slices.Clone(o.Layout().Logs), func(l *layout.Log) bool { return len(l.Cells) == 0 })
}
