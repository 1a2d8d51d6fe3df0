package importer

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/publish"
)

func dumpedAt(rows string, at time.Time) string {
	return strings.ReplaceAll(rows, `"revision"`, `"dumped_at": "`+at.Format(time.RFC3339Nano)+`", "revision"`)
}

func TestOnlyARowThatWasDumpedAfterAConflictResolvesIt(t *testing.T) {
	for name, c := range map[string]struct {
		first, second time.Duration // the dumps' times, from when both commands run
		saved         int
	}{
		"a later dump":                    {-time.Hour, time.Millisecond, 1},
		"the same dump":                   {-time.Hour, -time.Hour, 0},
		"a dump from in between":          {-time.Hour, -time.Millisecond, 0},
		"the same dump, by a fast clock":  {30 * time.Second, 30 * time.Second, 0},
		"a later dump, by a fast clock":   {30 * time.Second, 31 * time.Second, 1},
		"a dump in an unstated time zone": {-time.Hour, time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dump := func(at time.Duration) io.ReadSeeker {
					return strings.NewReader(dumpedAt(rowsOf("", "conflict"), time.Now().Add(at)))
				}
				var list bytes.Buffer
				_, err := newFeed(&list).Run(t.Context(), dump(c.first))
				if err != nil {
					t.Fatal(err)
				}
				again := newFeed(io.Discard)
				if again.Replacing, err = Conflicts(&list); err != nil {
					t.Fatal(err)
				}
				if report, err := again.Run(t.Context(), dump(c.second)); report.Counts[publish.Saved] != c.saved || err != nil {
					t.Errorf("got %+v, %v", report, err)
				}
			})
		})
	}
}

func TestAListWithNoTimesIsRefused(t *testing.T) {
	_, err := Conflicts(strings.NewReader(`{"line":1,"label":"a","outcome":"conflict","reason":"written","replaces":"old:1"}`))
	if err == nil || !strings.Contains(err.Error(), "an earlier release") {
		t.Errorf("got %v", err)
	}
}

// The log calls a lower row invalid until one with the recovered revision has resolved the label's conflict.
func TestALateRowIsStaleThoughItsLabelsCurrentRowComesInALaterBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var resolved atomic.Bool
		feed, waited := newFeed(io.Discard), false
		feed.Patience = time.Hour
		feed.Send = func(ctx context.Context, rows []publish.Row) ([]publish.Result, error) {
			results := byLabel(ctx, rows)
			for i, row := range rows {
				switch label := string(row.Label); {
				case label == "saved":
				case row.Revision == 2 && !waited:
					results[i].Outcome, waited = publish.Retry, true
				case row.Revision == 2:
					results[i].Outcome = publish.Unchanged
					resolved.Store(true)
				case label == "alice" && resolved.Load():
					results[i] = publish.Result{Outcome: publish.Stale}
				default:
					results[i] = publish.Result{Outcome: publish.Invalid, Overrule: publish.Place{Log: "new", Versions: 1, Next: 3}}
				}
			}
			return results, nil
		}
		labels := append([]string{"alice", "behind"}, slices.Repeat([]string{"saved"}, batchItems)...)
		report, err := feed.Run(t.Context(), strings.NewReader(rowsOf("\n", labels...)+"\n"+`{"label": "alice", "value": "eA==", "revision": 2}`))
		if want := (publish.Counts{"saved": batchItems, "unchanged": 1, "stale": 1, "invalid": 1}); !maps.Equal(report.Counts, want) || err != nil {
			t.Errorf("got %v, %v", report.Counts, err)
		}
	})
}
