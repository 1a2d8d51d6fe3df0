// Package rpc carries calls between nodes, from an operator to a node, and on an edge server's pipeline.
package rpc

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
)

// Network reaches other nodes by name. A call may be lost before or after it takes effect.
// A handler's error arrives as the *api.Error that api.AsError makes of it.
// The network does not keep request, and the caller owns the answer.
type Network interface {
	Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error)
}

// Method is a call with request Q and answer A.
// Each is sent in its wire format if it has one, and as JSON otherwise.
type Method[Q, A any] struct {
	Name string
	// Callers are the roles that may make the call. An operator always may.
	Callers []layout.Role
	// Foreign admits those roles from other logs too. A person belongs to none.
	Foreign bool
	// Unlisted admits a node that the layout no longer lists. The call must concern nothing but that node.
	Unlisted bool
	// Bulk marks a call that carries a page, and that is made again if it fails. Its limit starts again while the link is full, unless another node does better.
	Bulk bool
}

// None is the request or answer that says nothing.
type None struct{}

// Code implements wire.Message.
func (*None) Code(*wire.Codec) {}

// Call makes the call and waits at most limit for its answer.
func (m Method[Q, A]) Call(ctx context.Context, net Network, node string, q *Q, limit time.Duration) (*A, error) {
	request, err := encode(nil, q)
	if err != nil {
		return nil, err
	}
	if m.Unlisted { // a server closes the connection of an unlisted node that makes any other call
		ctx = context.WithValue(ctx, mannerKey{}, Manner{apart: true})
	}
	if m.Bulk {
		ctx = context.WithValue(ctx, bulkKey{}, true)
	}
	answer, err := net.Call(ctx, node, m.Name, request, limit)
	if err != nil {
		return nil, err
	}
	return decode[A](answer)
}

// Unknown reports whether a node refused the call because it has no such method. It then did nothing,
// so a release that adds a call can safely fall back on the one before. See internal/transport/protocol/README.md.
func (m Method[Q, A]) Unknown(err error) bool {
	return api.ReasonOf(err) == api.UnknownCall && strings.HasSuffix(api.AsError(err).Message, " "+m.Name)
}

// errUnknown is temporary, since the node may be starting or about to be upgraded. It ends with the method's name,
// because a handler may pass on the refusal of another call that it made.
func errUnknown(method string) error { return api.UnknownCall.Refusal(method) }

// Handle makes mux answer the call with serve, which may keep the request.
func (m Method[Q, A]) Handle(mux *Mux, serve func(context.Context, *Q) (*A, error)) {
	m.HandleFrom(mux, func(ctx context.Context, _ layout.Identity, q *Q) (*A, error) { return serve(ctx, q) })
}

// HandleFrom is Handle for a call whose answer depends on who makes it.
func (m Method[Q, A]) HandleFrom(mux *Mux, serve func(context.Context, layout.Identity, *Q) (*A, error)) {
	m.handle(mux, func(ctx context.Context, caller layout.Identity, q *Q) (*A, func(), error) {
		a, err := serve(ctx, caller, q)
		return a, nil, err
	})
}

// HandleHolding is Handle for large answers. Any release that serve returns is called once the answer has been encoded, or has failed.
func (m Method[Q, A]) HandleHolding(mux *Mux, serve func(context.Context, *Q) (a *A, release func(), err error)) {
	m.handle(mux, func(ctx context.Context, _ layout.Identity, q *Q) (*A, func(), error) { return serve(ctx, q) })
}

func (m Method[Q, A]) handle(mux *Mux, serve func(context.Context, layout.Identity, *Q) (*A, func(), error)) {
	mux.routes.Store(m.Name, route{m.Callers, m.Foreign, m.Unlisted, func(ctx context.Context, caller layout.Identity, request, out []byte) ([]byte, error) {
		q, err := decode[Q](request)
		if err != nil {
			return nil, api.Errorf(api.Invalid, "%s: %v", m.Name, err)
		}
		a, release, err := serve(ctx, caller, q)
		if release != nil {
			defer release()
		}
		if err != nil {
			return nil, err
		}
		return encode(out, a)
	}})
}

// encode may use the memory of out, which is empty.
func encode(out []byte, v any) ([]byte, error) {
	if m, ok := v.(wire.Message); ok {
		return wire.Append(out, m), nil
	}
	return json.Marshal(v)
}

// decode passes over what follows the fields that it knows, which is how a later release adds one.
func decode[T any](in []byte) (*T, error) {
	v := new(T)
	if m, ok := any(v).(wire.Message); ok {
		return v, wire.ParseStart(in, m)
	}
	return v, json.Unmarshal(in, v)
}

// Mux holds the calls that one node answers.
type Mux struct {
	Log string // the log that the node belongs to
	// Refusal, if it is set, is asked before every call, which it may refuse. It must not block.
	Refusal func() error
	routes  sync.Map
	screens sync.Map
}

type route struct {
	callers  []layout.Role
	foreign  bool
	unlisted bool
	serve    func(ctx context.Context, caller layout.Identity, request, out []byte) ([]byte, error)
}

func (mux *Mux) admitsUnlisted(method string) bool {
	found, _ := mux.routes.Load(method)
	r, _ := found.(route)
	return r.unlisted
}

// Serve answers one call from an authenticated caller. It takes ownership of request.
func (mux *Mux) Serve(ctx context.Context, caller layout.Identity, method string, request []byte) ([]byte, error) {
	if err := mux.screen(method, request); err != nil {
		return nil, err
	}
	return mux.serve(ctx, caller, method, request, nil)
}

func (mux *Mux) serve(ctx context.Context, caller layout.Identity, method string, request, out []byte) ([]byte, error) {
	found, _ := mux.routes.Load(method)
	r, ok := found.(route)
	if !ok {
		return nil, errUnknown(method)
	}
	admitted := slices.Contains(r.callers, caller.Role) && (r.foreign || caller.Log == mux.Log || caller.Role.IsPerson())
	if !admitted && caller.Role != layout.Operator {
		return nil, api.Errorf(api.Forbidden, "%s may not call %s", caller.Name, method)
	}
	return r.serve(ctx, caller, request, out)
}
