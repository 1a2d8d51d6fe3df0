package importer

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/publish"
)

func TestRowsThatWaitHoldUpNoLaterRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = inFlight + 2
		batch := rowsOf("", "retry") + strings.Repeat("\n"+rowsOf("", "saved"), batchItems-1) + "\n"
		feed := newFeed(io.Discard)
		feed.Patience = time.Second
		report, err := feed.Run(t.Context(), strings.NewReader(strings.Repeat(batch, batches)))
		if !api.Is(err, api.Unavailable) || report.Counts[publish.Saved] != batches*(batchItems-1) {
			t.Errorf("got %+v, %v", report, err)
		}
	})
}

func TestABodyOfUnknownLengthIsChargedForItsOwnBytes(t *testing.T) {
	for padding, want := range map[int]int{0: http.StatusOK, maxRequestBytes - 100: http.StatusTooManyRequests} {
		synctest.Test(t, func(t *testing.T) {
			h := Handler("secret", func(ctx context.Context, rows []publish.Row) []publish.Result {
				time.Sleep(time.Second)
				return byLabel(ctx, rows)
			}, nil)
			var (
				requests sync.WaitGroup
				last     *httptest.ResponseRecorder
			)
			body := batchOf("saved") + strings.Repeat(" ", padding)
			for range maxWaitingBytes/maxRequestBytes + 1 {
				w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, publishPath, io.MultiReader(strings.NewReader(body)))
				r.Header.Set("Authorization", "Bearer secret")
				requests.Go(func() { h.ServeHTTP(w, r) })
				synctest.Wait()
				last = w
			}
			if requests.Wait(); last.Code != want {
				t.Errorf("the ninth request of %d bytes got %d", len(body), last.Code)
			}
		})
	}
}
