package client

import (
	"bytes"
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A search that is sent ahead of its round saves that round a trip. It changes when the answer
// arrives and nothing else: a round takes it only if it plans the very same request, and checks it
// as it would any other. So no guess or hint that led to it has any say in what the answer means.

// ahead is a search that went out before any round had planned it.
type ahead struct {
	request  []byte // its body
	delivery *delivery
}

// fits reports whether a round asks just what was sent ahead.
func (a *ahead) fits(r *round) bool {
	if a == nil || len(r.questions) != 1 || a.delivery.log != r.log.endpoint {
		return false
	}
	request := &r.questions[0].request
	return request.Op == api.OpSearch && bytes.Equal(request.Body, a.request)
}

// resume returns the delivery, with its patience renewed and its next send already under way.
func (a *ahead) resume() *delivery {
	a.delivery.Prolong()
	return a.delivery
}

// searchAhead asks the next log about a label that has probably moved there, while the log before
// it is asked whether it has. The search is neither hedged nor retried unless it proves to be needed.
func (c *Client) searchAhead(ctx context.Context, log int, label []byte) *ahead {
	next, likely := c.likelyHome(log, label)
	if !likely || chain.IsReserved(label) {
		return nil
	}
	token, err := c.token(ctx, nil)
	if err != nil {
		return nil // the round will meet the error too
	}
	body := kt.SearchRequest{Last: next.view.Size(), Label: label}.Encode()
	a := &ahead{request: body, delivery: c.deliveryDuring(ctx, next.endpoint, effortLookup, label)}
	a.delivery.Start(ctx, &api.Request{Op: api.OpSearch, Body: body, Token: token})
	return a
}

// likelyHome returns the log after one that is about to be asked for a label, and whether the label
// has probably gone there.
func (c *Client) likelyHome(log int, label []byte) (next logState, likely bool) {
	c.mu.Lock()
	l := c.logs[log]
	asksBoth := len(c.logs) > log+1 && l.final == nil && !l.contacts[string(label)].moved()
	if asksBoth {
		next, likely = *c.logs[log+1], c.guessesIn(l).left > 0
	}
	c.mu.Unlock()
	if asksBoth && c.options.Moved != nil {
		likely = c.options.Moved(l.Log, label)
	}
	return next, likely && !next.retired
}

// A device that cannot tell which labels have moved goes by the ones that it has met. A tombstone
// earns it some searches ahead, and each label that is still in the old log uses one up. So it wastes
// none before a move reaches its contacts, and asks both logs for every label once about a third have moved.
const (
	guessesPerTombstone = 2
	mostGuesses         = 8
)

// guesses counts the searches ahead that a device may still waste, past one log.
type guesses struct {
	log  *logState
	left int
}

// guessesIn starts the count from the tombstones that the device remembers. Client.mu must be held.
func (c *Client) guessesIn(l *logState) *guesses {
	if c.guesses.log != l {
		c.guesses = guesses{log: l}
		for _, known := range l.contacts {
			if known.moved() {
				c.guesses.note(true)
			}
		}
	}
	return &c.guesses
}

func (g *guesses) note(moved bool) {
	if moved {
		g.left = min(g.left+guessesPerTombstone, mostGuesses)
	} else {
		g.left = max(g.left-1, 0)
	}
}
