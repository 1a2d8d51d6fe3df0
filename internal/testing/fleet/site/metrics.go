package site

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/serve/cell"
)

// Metrics returns a node's, as text, or nil if it does not answer.
func Metrics(ctx context.Context, node *layout.Node) []byte {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Metrics+"/metrics", http.NoBody)
	if err != nil {
		return nil
	}
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return text
}

// Filling returns those of the watched nodes that say that they are still filling their caches of trails.
func (s *Site) Filling(ctx context.Context) (names []string) {
	for _, n := range s.Watched() {
		if n.Role != layout.Replica || s.kindOf(n) != layout.Lookup {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, 10*askLimit)
		if bytes.Contains(Metrics(limited, n), []byte("\n"+cell.TrailsFilling+" 1\n")) {
			names = append(names, n.Name)
		}
		cancel()
	}
	return names
}
