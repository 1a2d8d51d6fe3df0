package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"keyferry.example/keyferry/kt/archive"
)

// FetchFrom returns the reader of archives that any file server publishes under a URL.
// It sends no token, and the server need not be trusted.
func FetchFrom(client *http.Client, baseURL string) archive.Fetch {
	return func(ctx context.Context, name string) ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(baseURL, "/")+"/"+name, nil)
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("%s: status %d", request.URL.Redacted(), response.StatusCode)
		}
		// A longer file is cut one byte past the limit, and so fails verification.
		return io.ReadAll(io.LimitReader(response.Body, archive.MaxFile+1))
	}
}
