package gateway

import (
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

// grantLife is how long a pipeline repeats a grant before it asks the scheduler again.
const grantLife = time.Millisecond

// granter gives the grants of one pipeline. A nil granter is that of a caller which could not read one.
type granter struct {
	window func(*admission.Account) int
	last   atomic.Pointer[grant]
}

type grant struct {
	to       *admission.Account
	searches int
	made     time.Time
}

func (g *Gateway) newGranter(pipe *connection) *granter {
	if pipe.ConnectionState().NegotiatedProtocol != api.NamedPipelineProtocol {
		return nil
	}
	return &granter{window: g.window}
}

// appendGrant appends the grant, if there is one, that goes before the answer to a request.
func (g *granter) appendGrant(out []byte, p *piped, now time.Time) []byte {
	if g == nil || p.op != api.OpSearch || p.pass == nil || !p.pass.Edge {
		return out
	}
	last, account := g.last.Load(), p.ticket.Account()
	if last == nil || last.to != account || now.Sub(last.made) > grantLife {
		last = &grant{account, g.window(account), now}
		g.last.Store(last)
	}
	return api.AppendGrant(out, last.searches)
}
