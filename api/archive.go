package api

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"keyferry.example/keyferry/kt/archive"
)

// FetchOver returns the reader of archives that any file server publishes under a URL.
// It sends no token, and the server need not be trusted.
func FetchOver(send Sender, baseURL string) archive.Fetch {
	return func(ctx context.Context, name string) ([]byte, error) {
		response, err := send(ctx, &HTTPRequest{Method: "GET", URL: strings.TrimSuffix(baseURL, "/") + "/" + name})
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		switch response.Status {
		case statusOK:
		case 403, 404, 410: // an object store forbids a file that it lacks
			return nil, fmt.Errorf("the archive's file %s: status %d: %w", name, response.Status, fs.ErrNotExist)
		default:
			return nil, fmt.Errorf("the archive's file %s: status %d", name, response.Status)
		}
		// A longer file is cut one byte past the limit, and so fails verification.
		return io.ReadAll(io.LimitReader(response.Body, archive.MaxFile+1))
	}
}
