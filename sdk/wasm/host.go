//go:build js && wasm

package main

import (
	"context"
	"fmt"
	"io"
	"syscall/js"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// host is the app's network, storage and tokens. None of its functions throws: each returns a promise.
type host struct{ js.Value }

// thrown is what a promise was rejected with.
type thrown struct{ value js.Value }

func (t thrown) Error() string { return js.Global().Call("describe", t.value).String() }

// await returns what a promise settles to, unless ctx ends first.
func await(ctx context.Context, promise js.Value) (js.Value, error) {
	var (
		value           js.Value
		err             error
		resolve, reject js.Func
	)
	settled := make(chan struct{})
	settle := func() any {
		resolve.Release()
		reject.Release()
		close(settled)
		return nil
	}
	resolve = js.FuncOf(func(_ js.Value, args []js.Value) any { value = args[0]; return settle() })
	reject = js.FuncOf(func(_ js.Value, args []js.Value) any { err = thrown{args[0]}; return settle() })
	promise.Call("then", resolve, reject)
	select {
	case <-settled:
		return value, err
	case <-ctx.Done():
		return js.Undefined(), ctx.Err()
	}
}

func (h host) token(ctx context.Context, label []byte) (string, error) {
	asked := js.Null()
	if label != nil {
		asked = array(label)
	}
	token, err := await(ctx, h.Call("token", asked))
	if err != nil {
		return "", err
	}
	return token.String(), nil
}

// Load implements client.Storage.
func (h host) Load() ([]client.Record, error) {
	records, err := await(context.Background(), h.Call("load"))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrState, err)
	}
	return convert(elements(records), func(r js.Value) client.Record {
		return client.Record{Key: string(bytesOf(r.Get("key"))), Value: bytesOf(r.Get("value"))}
	}), nil
}

// Save implements client.Storage.
func (h host) Save(changes []client.Record) error {
	_, err := await(context.Background(), h.Call("save", convert(changes, func(r client.Record) any {
		return object{"key": array([]byte(r.Key)), "value": array(r.Value)}
	})))
	return err
}

// send is an api.Sender.
func (h host) send(ctx context.Context, r *api.HTTPRequest) (*api.HTTPResponse, error) {
	headers := object{}
	for name, value := range r.Header {
		if name == "Accept-Encoding" { // which fetch would drop
			name = api.HeaderAcceptEncoding
		}
		headers[name] = value
	}
	body := &body{ctx: ctx, exchange: h.Call("send", r.Method, r.URL, headers, array(r.Body))}
	response, err := await(ctx, body.exchange.Get("response"))
	if err != nil {
		body.Close()
		return nil, err
	}
	header := func(name string) string { return response.Call("header", name).String() }
	return &api.HTTPResponse{Status: response.Get("status").Int(), Header: header, Length: -1, Body: body}, nil
}

// body reads a response as it arrives, so that its length is bounded and its progress is seen.
type body struct {
	ctx      context.Context
	exchange js.Value
	unread   []byte
}

func (b *body) Read(p []byte) (int, error) {
	for len(b.unread) == 0 {
		chunk, err := await(b.ctx, b.exchange.Call("read"))
		if err != nil {
			return 0, err
		}
		if chunk.IsUndefined() {
			return 0, io.EOF
		}
		b.unread = bytesOf(chunk)
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

func (b *body) Close() error {
	b.exchange.Call("abort")
	return nil
}
