package operator

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A recovery lists the copies that are known to be out of date by their commitments. A move takes that list along, and
// each such copy keeps its commitment, since a copy keeps its opening. Phones then warn of it in the new log as they did in the old.

const (
	doubtsAtOnce        = 64  // reads
	doubtsPerBatch      = 256 // records of up to 2 KB
	doubtsBatchesAtOnce = 48  // since each waits for a head
)

// Doubts is a recovery's list, as some log holds it.
type Doubts struct {
	Records []protocol.Item
	Listed  []kt.Hash
}

// Doubts reads from one log the list of the latest recovery that led to another, or to any log before that.
func (o Operator) Doubts(ctx context.Context, in, upTo *layout.Log) (d Doubts, _ error) {
	for _, root := range protocol.DoubtsRoots(o.Layout(), upTo) {
		for labels := [][]byte{root}; len(labels) > 0; {
			records := make([][]byte, len(labels))
			err := host.Each(o.Host, len(labels), doubtsAtOnce, func(i int) (err error) {
				if records[i], err = o.Read(ctx, in.Name, labels[i]); api.Is(err, api.NotFound) {
					return nil
				}
				return err
			})
			if err != nil {
				return Doubts{}, err
			}
			labels = d.add(labels, records)
		}
		if len(d.Records) > 0 {
			break
		}
	}
	return d, nil
}

// add takes one level of the list, and returns the labels of the next.
func (d *Doubts) add(labels, records [][]byte) (next [][]byte) {
	for i, record := range records {
		if len(record) > 0 {
			listed, below := chain.ParseDoubts(labels[i], record)
			d.Records = append(d.Records, protocol.Item{Label: labels[i], Value: chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode()})
			d.Listed, next = append(d.Listed, listed...), append(next, below...)
		}
	}
	return next
}

// carryDoubts comes before any label moves, so every head of the new log that has a user's value has the whole list.
func (o Operator) carryDoubts(ctx context.Context, logs Pair) error {
	d, err := o.Doubts(ctx, logs.From, logs.From)
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(d.Records, doubtsPerBatch))
	return host.Each(o.Host, len(batches), doubtsBatchesAtOnce, func(i int) error { return o.record(ctx, logs.To, protocol.Record, batches[i]...) })
}
