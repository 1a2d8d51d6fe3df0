package route

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A sync is split among many holders, and a long signature would be most of each one's question. They nearly always have it.

// ask puts a question to a server. That is this one if it is to borrow the records.
func (r *Router) ask(ctx context.Context, node string, question protocol.Question, limit time.Duration) (*protocol.Answer, error) {
	if node == r.env.Self.Name {
		return r.askSelf(ctx, &question, limit)
	}
	if signature := question.At.Signature; len(signature) == kt.MaxSignatureSize {
		question.At.Signature = nil
		answer, err := protocol.Ask.Call(ctx, r.env.Net, node, &question, limit)
		if refusal, refused := errors.AsType[*api.Error](err); !refused || *refusal != *protocol.ErrNeedsSignature {
			return answer, err
		}
		question.At.Signature = signature
	}
	return protocol.Ask.Call(ctx, r.env.Net, node, &question, limit)
}

// askSelf answers a question as if another server had sent it, and within a limit likewise.
func (r *Router) askSelf(ctx context.Context, question *protocol.Question, limit time.Duration) (*protocol.Answer, error) {
	var sent protocol.Question
	if err := wire.Parse(wire.Append(nil, question), &sent); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stop := r.env.Host.After(limit, cancel)
	answer, err := r.ServeAsk(ctx, r.env.Self, &sent)
	if !stop() {
		return nil, host.ErrTimeout
	}
	return answer, err
}

// restoreSignature gives a question the signature that ask left out.
func (r *Router) restoreSignature(ctx context.Context, question *protocol.Question) error {
	at := &question.At
	if at.Size == 0 || len(at.Signature) > 0 || r.Configuration.Suite.SignatureSize() != kt.MaxSignatureSize {
		return nil
	}
	v, err := r.Follower.Await(ctx, at.Size, follow.LagLimit)
	if err != nil {
		return err
	}
	if at.Signature = v.Signature(at.Size); at.Signature == nil {
		return protocol.ErrNeedsSignature
	}
	return nil
}
