package fetch

import (
	"iter"
	"slices"

	"keyferry.example/keyferry/api"
)

// objections are the lasting refusals of one request that may be their replicas' own fault, as when
// one has missed a new token key, or its address now leads elsewhere.
type objections struct {
	urls    []string
	refusal *api.Error // the latest
}

// disputable reports whether a lasting refusal is worth taking to another replica.
func disputable(op api.Op, code api.Code) bool {
	switch code {
	case api.Unauthenticated, api.Forbidden, api.Invalid, api.TooLarge, api.Retired:
		return true
	case api.NotFound: // which is how an owner is told that nothing is new
		return op != api.OpUpdate && op != api.OpOwnerRecap
	default:
		return false
	}
}

// weigh reports whether no other replica need be asked, and whether most of those that would be
// asked have objected. A whole cell may lag behind a change of token keys, so that takes them all.
func (o *objections) weigh(replicas iter.Seq[string]) (all, most bool) {
	if o.refusal == nil {
		return false, false
	}
	needed := len(slices.Compact(slices.Sorted(replicas)))
	if o.refusal.Code != api.Unauthenticated {
		needed = min(needed, passLength)
	}
	return len(o.urls) >= needed, 2*len(o.urls) > needed
}

// refusesEveryCopy reports whether a refusal shows that no copy of an update is saved. Any too-large but a full log's may
// be about the headers that a balancer has added to its second try.
func refusesEveryCopy(refusal *api.Error) bool {
	return refusal.Code == api.Forbidden || api.ReasonOf(refusal) == api.Full
}
