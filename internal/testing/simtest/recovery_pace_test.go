package simtest

import (
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/publish"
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
