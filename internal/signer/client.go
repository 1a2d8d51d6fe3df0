package signer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

// Client is the Service behind a Unix socket.
type Client struct{ http http.Client }

// NewClient returns a client that asks for the socket's path at each call. A connection to a local socket costs microseconds, so it keeps none.
func NewClient(socket func() string) *Client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket())
	}
	return &Client{http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}}
}

// Create implements Service.
func (c *Client) Create(ctx context.Context, name string, curve Curve) ([]byte, error) {
	return c.call(ctx, createPath, request{name, curve, nil})
}

// Sign implements Service.
func (c *Client) Sign(ctx context.Context, name string, curve Curve, message []byte) ([]byte, error) {
	return c.call(ctx, signPath, request{name, curve, message})
}

// Wrap implements Service.
func (c *Client) Wrap(ctx context.Context, name string, secret []byte) ([]byte, error) {
	return c.call(ctx, wrapPath, request{Name: name, Input: secret})
}

// Unwrap implements Service.
func (c *Client) Unwrap(ctx context.Context, name string, wrapped []byte) ([]byte, error) {
	return c.call(ctx, unwrapPath, request{Name: name, Input: wrapped})
}

func (c *Client) call(ctx context.Context, path string, q request) ([]byte, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://signer"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(post)
	if failure, is := errors.AsType[*url.Error](err); is { // its URL is made up
		return nil, fmt.Errorf("no answer from the signer: %w", failure.Err)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var r reply
	switch err := json.NewDecoder(io.LimitReader(response.Body, maxBody)).Decode(&r); {
	case r.Error != "":
		return nil, errors.New(r.Error)
	case err != nil, response.StatusCode != http.StatusOK, len(r.Output) == 0:
		return nil, fmt.Errorf("the socket's answer is not a signer's: %s", response.Status)
	}
	return r.Output, nil
}
