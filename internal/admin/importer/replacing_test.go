package importer

import (
	"bytes"
	"io"
	"strings"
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
