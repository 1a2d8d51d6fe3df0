package simtest

import (
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// headsOf returns how many heads a log signs during a step.
func (r *rescue) headsOf(log string, step func()) kt.Size {
	before := r.logState(log).Head.Size
	step()
	return r.logState(log).Head.Size - before
}

// Each batch waits for a head, and the directory is down meanwhile.
func TestARecoveryMarksManyBatchesUnderOneHeadAndSaysSo(t *testing.T) {
	const batches, perBatch = 20, 16
	r := startRescue(t, 1)
	publishAll := func(revision uint64, size int) {
		var rows []publish.Row
		for i := range batches * perBatch {
			rows = append(rows, publish.Row{Label: fmt.Append(nil, "account-", i), Value: make([]byte, size), Revision: revision})
		}
		for some := range slices.Chunk(rows, 4*perBatch) {
			r.need(second(newPublisher(r.operator).Publish(ctx, some)))
		}
	}
	publishAll(1, 32<<10)
	trusted := r.backUp("old")
	publishAll(2, 1)
	job, marked := trusting(r.job("new", r.kill("old")), trusted), uint64(0)
	job.Progress = func(step string, done, _ uint64) {
		if step == "marking the values that are in doubt" {
			marked = done
		}
	}
	if heads := r.headsOf("new", func() { r.fill(job) }); heads >= batches || marked != batches*perBatch {
		t.Errorf("the fill took %d heads, and reported %d marks", heads, marked)
	}
}

// The new log has 20 full records of the sealed log's erasures, and the target has another under the first number.
func TestARecoveryCarriesManyRecordsOfErasuresUnderOneHead(t *testing.T) {
	const records = 20
	r := startRescue(t, 1)
	r.migrate("old", operator.Pace{Percent: 100})
	old, target := r.Layout.Log("old").ID(), r.addLog()
	list := func(number int) []byte {
		hashes := make(protocol.Erasures, protocol.MaxErasures)
		for i := range hashes {
			hashes[i][0], hashes[i][1], hashes[i][2] = byte(number), byte(i>>8), byte(i)
		}
		return hashes.Record()
	}
	for number := range records {
		r.need(r.operator.AppendErasures(ctx, r.Layout.Log("new"), old, list(number)))
	}
	r.need(r.operator.AppendErasures(ctx, r.Layout.Log(target), old, list(records)))
	job := r.job(target, r.kill("new"))
	if heads := r.headsOf(target, func() { r.fill(job) }); heads >= records {
		t.Errorf("the fill took %d heads", heads)
	}
	distinct := map[string]bool{}
	for number := range records + 1 {
		record, err := r.operator.Read(ctx, target, protocol.ErasuresLabel(old, number))
		r.need(err)
		distinct[string(record)] = true
	}
	if len(distinct) != records+1 {
		t.Errorf("the first numbers have %d distinct records", len(distinct))
	}
}
