package cli

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/publish"
)

const labelsPerComparison = 16 << 10

// checkKnown refuses to erase a label that is probably mistyped, since no log has it and it has never been erased.
// It returns the labels about which the logs did not answer. Their erasure must not wait, since a log may be lost.
func checkKnown(ctx context.Context, f *deploy.Folder, erasureLog *erasurelog.Log, labels [][]byte) (unchecked map[string]bool, _ error) {
	labels = slices.DeleteFunc(slices.Clone(labels), erasureLog.HasErased)
	if len(labels) == 0 {
		return nil, nil
	}
	var unknown [][]byte
	unchecked, publisher := map[string]bool{}, newPublisher(ctx, f)
	for batch := range slices.Chunk(labels, labelsPerComparison) {
		rows := make([]publish.Row, len(batch))
		for i, label := range batch {
			rows[i].Label = label
		}
		results, _ := publisher.Compare(ctx, rows) // a wrong proof gives its row the outcome Retry
		for i, result := range results {
			if result.Outcome == publish.Retry {
				unchecked[string(batch[i])] = true
			} else if result.Version == nil {
				unknown = append(unknown, batch[i])
			}
		}
	}
	if len(unknown) > 0 {
		return nil, fmt.Errorf("nothing was erased: the directory has no label %q (%d such labels in all). Check the spelling.\n"+
			"To erase it all the same, as when its first row may be on its way, say --including-unknown", unknown[0], len(unknown))
	}
	return unchecked, ctx.Err()
}

// checkKnownAfter fails if an erasure has found that no log ever had one of the unchecked labels.
func checkKnownAfter(labels [][]byte, known []bool, unchecked map[string]bool) error {
	for i, label := range labels {
		if !known[i] && unchecked[string(label)] {
			return fmt.Errorf("the erasure is complete, but no log has ever had the label %q: check the spelling", label)
		}
	}
	return nil
}
