package retire

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// retirement is what the newest log says about a retiring one.
type retirement struct {
	Operator
	log *layout.Log
	// home takes the records: it is the first later log that is not sealed.
	home    *layout.Log
	records map[chain.Topic][]byte
}

func (o Operator) logs() operator.Operator {
	return operator.Operator{Host: o.Host, Net: o.Net, Layout: o.Layout}
}

func (o Operator) open(ctx context.Context, name string) (d *retirement, err error) {
	d = &retirement{Operator: o, records: make(map[chain.Topic][]byte)}
	d.log, err = o.findLog(name)
	if err != nil {
		return nil, err
	}
	d.home, err = o.findHome(ctx, d.log)
	if err != nil {
		return nil, err
	}
	// In this order, a record that is seen implies those read after it.
	for _, topic := range []chain.Topic{chain.TopicReceipt, chain.TopicEnrolment, chain.TopicFinal} {
		d.records[topic], err = o.read(ctx, d.home, topic.Label(d.log.ID()))
		if err != nil {
			return nil, err
		}
	}
	return d, nil
}

// findHome looks from the newest log backwards, since those between may have retired too.
func (o Operator) findHome(ctx context.Context, log *layout.Log) (*layout.Log, error) {
	cluster := o.Layout()
	for _, later := range slices.Backward(cluster.Logs) {
		if later.Name == log.Name {
			break
		} else if later.Predecessor == log.Name {
			return later, nil
		}
		inCharge, err := o.logs().HasTakenOver(ctx, later)
		if inCharge || err != nil {
			return later, err
		}
	}
	return nil, api.Errorf(api.Invalid, "no log follows %q, so it cannot retire: add one to the cluster file first", log.Name)
}

// read returns a record, or nil if there is none.
func (o Operator) read(ctx context.Context, in *layout.Log, label []byte) ([]byte, error) {
	record, err := o.logs().Read(ctx, in.Name, label)
	if api.Is(err, api.NotFound) {
		return nil, nil
	}
	return record, err
}

func (d *retirement) has(topic chain.Topic) bool { return d.records[topic] != nil }

// record puts a record in the home log, where it can never change.
func (d *retirement) record(ctx context.Context, topic chain.Topic, record []byte) error {
	results, err := d.logs().Put(ctx, d.home.Name, protocol.Record, []protocol.Item{protocol.RecordItem(topic, d.log.ID(), record)})
	switch {
	case err != nil:
		return err
	case results.Each[0].Outcome == protocol.Differs:
		return api.Errorf(api.Invalid, "log %q already holds a different %s record, which cannot change", d.home.Name, topic)
	case results.Each[0].Outcome == protocol.Refused:
		return api.Errorf(api.Unfinished, "log %q takes no more records: finish sealing it first", d.home.Name)
	}
	d.records[topic] = record
	return nil
}

// accept decodes a receipt, and checks it against the frozen list and the final head.
func (d *retirement) accept(record []byte) (*receipt.Receipt, error) {
	r, err := receipt.Parse(record)
	if err != nil {
		return nil, err
	}
	final, err := chain.ParseFinal(d.records[chain.TopicFinal])
	if err != nil {
		return nil, err
	}
	return r, r.Settles(d.records[chain.TopicEnrolment], final)
}

// askReplicas makes a call on any replica of a log. Each turn begins at another cell, since one that is behind may answer all the same.
func askReplicas[Q, A any](ctx context.Context, o Operator, log *layout.Log, turn int, m rpc.Method[Q, A], q *Q) (*A, error) {
	if len(log.Cells) == 0 {
		return nil, api.Errorf(api.Retired, "log %q has no replica left in the cluster file to ask", log.Name)
	}
	turn %= len(log.Cells)
	replicas := layout.ReplicasOf(slices.Concat(log.Cells[turn:], log.Cells[:turn]))
	a, err := m.CallAny(ctx, o.Net, new(rpc.Rotation), layout.Names(replicas), q, callLimit)
	if err != nil {
		return nil, fmt.Errorf("log %q: %w", log.Name, err)
	}
	return a, nil
}

// prove returns a log's responses to the Request of some topics, all at one head. It waits for a
// replica that has every one of the records.
func (o Operator) prove(ctx context.Context, in, about *layout.Log, topics ...chain.Topic) ([][]byte, error) {
	var searches []api.Request
	for _, topic := range topics {
		searches = append(searches, api.Request{Op: api.OpSearch, Body: topic.Request(about.ID()).Encode()})
	}
	return o.askAll(ctx, in, searches...)
}

// askAll returns a log's responses to some requests, all at one head.
func (o Operator) askAll(ctx context.Context, in *layout.Log, requests ...api.Request) (responses [][]byte, err error) {
	question := protocol.Question{Request: api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)}}
	policy := retry.Policy{Pause: in.Period / 4, Patience: callLimit, If: retry.Passing}
	return retry.Do(ctx, o.Host, policy, func(turn int) ([][]byte, error) { return o.tryToProve(ctx, in, turn, &question, len(requests)) })
}

func (o Operator) tryToProve(ctx context.Context, in *layout.Log, turn int, question *protocol.Question, count int) (responses [][]byte, err error) {
	answer, err := askReplicas(ctx, o, in, turn, protocol.Ask, question)
	if err != nil {
		return nil, err
	}
	results, err := api.ParseBatchResults(answer.Body)
	for _, result := range results {
		if result.Err != nil {
			return nil, result.Err
		} else if !result.Absent {
			responses = append(responses, result.Body)
		}
	}
	if err == nil && len(responses) != count {
		return nil, api.Errorf(api.Behind, "log %q does not show its records yet", in.Name)
	}
	return responses, err
}
