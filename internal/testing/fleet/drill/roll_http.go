package drill

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
)

// A shard serves its roll over HTTP, to its own sleepers' process and to the others'. The calls carry only simulated phones'
// states and outcomes. Like the barrier's, they have no authentication, and are only for a test cluster's private network.

const (
	lendPath, settlePath = "/loans", "/outcomes"
	largestRollCall      = 256 << 20
)

// rollClient ignores any proxy in the environment, since the shards are on the cluster's own network.
var rollClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: feeders + 1}}

func serveGob[Q, A any](serve func(*Q) (A, error)) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var question Q
		var answer A
		err := gob.NewDecoder(r.Body).Decode(&question)
		if err == nil {
			answer, err = serve(&question)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_ = gob.NewEncoder(w).Encode(answer) // a caller that fails to get it asks again
	}), largestRollCall)
}

func callGob(ctx context.Context, address, path string, question, answer any) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(question); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, &body)
	if err != nil {
		return err
	}
	response, err := rollClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, largestRollCall))
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %.200s", response.Status, reply)
	}
	return gob.NewDecoder(bytes.NewReader(reply)).Decode(answer)
}
