package barrier

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"keyferry.example/keyferry/internal/host"
)

const (
	pollPeriod     = 500 * time.Millisecond
	progressPeriod = 30 * time.Second
	requestLimit   = time.Minute
)

// errRefused marks an answer that asking again would not change.
var errRefused = errors.New("the run cannot go on")

// direct ignores any proxy in the environment, since the server is on the cluster's own network.
var direct = &http.Client{Transport: new(http.Transport), Timeout: requestLimit}

// Client is one machine's side. Its calls keep trying until their context ends, since the server may start later.
type Client struct {
	Address  string
	Progress io.Writer
}

// Await reports an arrival and waits for the awaited machines. Every machine gets the same time: that of the last arrival.
func (c Client) Await(ctx context.Context, a Arrival) (time.Time, error) {
	request, err := json.Marshal(a)
	if err != nil {
		return time.Time{}, err
	}
	var answer standing
	err = c.repeat(ctx, a.Step, func() error {
		reply, err := c.post(ctx, "/arrivals", request)
		if err == nil {
			err = json.Unmarshal(reply, &answer)
		}
		switch {
		case err != nil || !answer.Passed.IsZero():
			return err
		case answer.Failure != "":
			return fmt.Errorf("%w: %s", errRefused, answer.Failure)
		}
		return fmt.Errorf("waiting for machines %v", answer.Missing)
	})
	return answer.Passed, err
}

// HandIn has the server store a report under a name such as drill-7.json.
func (c Client) HandIn(ctx context.Context, name string, report []byte) error {
	return c.repeat(ctx, name, func() error {
		_, err := c.post(ctx, "/reports/"+url.PathEscape(name), report)
		return err
	})
}

func (c Client) repeat(ctx context.Context, what string, try func() error) error {
	var last error
	for said := time.Now(); ; {
		err := try()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil { // the attempt before says whom it waited for
			err = cmp.Or(last, err)
		}
		last = err
		if errors.Is(err, errRefused) || host.Sleep(ctx, host.OS{}, pollPeriod) != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		if time.Since(said) > progressPeriod {
			said = time.Now()
			fmt.Fprintf(c.Progress, "%s: %v\n", what, err)
		}
	}
}

func (c Client) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxArrival))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%w: %s", errRefused, bytes.TrimSpace(reply))
	}
	return reply, err
}
