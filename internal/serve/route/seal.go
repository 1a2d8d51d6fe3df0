package route

import (
	"bytes"
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A phone must see the records that link two logs before it can use some answers. They are the same for
// every phone, so each is proved once for a head, and they are sent without being asked for.

// links has the labels of a log's seal, and of the record of its predecessor's final head if it has one.
type links struct {
	seal, final []byte
	unrecorded  *atomic.Uint64 // the latest size at which that record was found absent
	proved      *sharedAnswers // by label, and by the tops that the caller holds
}

func linksOf(place *cell.Place) links {
	l := links{seal: chain.TopicSealed.Label(place.Log.ID()), unrecorded: new(atomic.Uint64), proved: new(sharedAnswers)}
	if before := place.Cluster.Log(place.Log.Predecessor); before != nil {
		l.final = chain.TopicFinal.Label(before.ID())
	}
	return l
}

// answerRecent answers a query that came alone, at a recent head. A phone takes an absence only with
// proof that the log had no seal at that head.
func (r *Router) answerRecent(ctx context.Context, q *query.Query, latest *follow.View, out []byte) (api.Reply, error) {
	v, err := r.Read.Recent(ctx, q, latest)
	if err != nil {
		return api.Reply{}, err
	}
	reply, err := r.Read.Prove(ctx, q, v, v.Head.Signed().TreeHead, false, out)
	if reply.Absent && reply.Short && !reply.Sealed && q.AsksCurrent() {
		reply.Attached = r.proveLink(ctx, v, r.links.seal, nil).Body // edges of 0.3.0 expand it without their tops
	}
	return reply, err
}

// answerWithSeal answers a lookup with the search for the seal, which is all that a crossing phone needs of a sealed log.
func (x *request) answerWithSeal(ctx context.Context, it *item, out []byte) (api.Reply, error) {
	question := x.question
	question.Request.MinSize = x.view.Size() // at the head before, the seal's absence would pass for the label's
	question.Request.Body = kt.SearchRequest{Last: it.Search.Last, Label: x.links.seal}.Encode()
	return x.answer(ctx, &question, nil, out)
}

// refuseAsMoved spares a sealed log each of a batch's queries but that for the seal, after which the phone asks less.
func (x *request) refuseAsMoved(i int) (refused bool) {
	if refused = !bytes.Equal(x.items[i].Label, x.links.seal); refused {
		x.items[i].err = errSealed
	}
	return refused
}

var errSealed = api.Errorf(api.Moved, "sealed")

// proveFinal returns nil unless the record is there. Once the log has named a successor, most phones that
// are crossing are on their way out of it, and have the record already.
func (r *Router) proveFinal(ctx context.Context, v *follow.View, q *query.Query) []byte {
	if r.links.final == nil || !q.Short || v.Head.Marks.Successor != (kt.Hash{}) || r.links.unrecorded.Load() >= uint64(v.Size()) {
		return nil
	}
	reply := r.proveLink(ctx, v, r.links.final, q.Tops)
	if reply.Absent {
		r.links.unrecorded.Store(uint64(v.Size()))
		return nil
	}
	return reply.Body
}

// proveLink answers a search by a phone that holds v's head. If it fails the reply is empty, and the phone then asks.
// The caller must not change the reply's body.
func (r *Router) proveLink(ctx context.Context, v *follow.View, label []byte, tops kt.HeldTops) api.Reply {
	if kept, known := r.links.proved.get(v.Size(), sharedQuestion{body: string(label), tops: string(tops)}); known {
		return kept.Reply
	}
	var q query.Query
	request := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Last: v.Size(), Label: label}.Encode(), Short: true, Tops: tops}
	if q.Parse(&request, nil, &r.Placement) != nil {
		return api.Reply{}
	}
	reply, err := r.Read.Prove(ctx, &q, v, v.Head.Signed().TreeHead, false, nil)
	if err == nil {
		r.links.proved.add(v.Size(), sharedQuestion{body: string(label), tops: string(tops)}, api.BatchResult{Reply: reply})
	}
	return reply
}
