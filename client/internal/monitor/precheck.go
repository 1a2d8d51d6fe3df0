package monitor

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// precheck checks the VRF proofs of all the round's searches together, which the vector code does several times faster
// than one by one. It judges nothing: each answer is still verified whole, and finds its proofs remembered.
func (r *Round) precheck(results []api.BatchResult) {
	if len(r.questions) == 1 {
		return
	}
	var claims []kt.VRFClaim
	for i, q := range r.questions {
		if s, ok := q.(interface{ body(*Round) kt.SearchRequest }); ok && results[i].Err == nil {
			claims = r.Log.Verifier.AppendSearchClaims(claims, s.body(r), results[i].Body, results[i].Absent)
		}
	}
	r.prechecked = r.Log.Verifier.Precheck(claims)
}

// verifier returns the log's verifier, with any proofs that precheck has left in its memory.
func (r *Round) verifier() *kt.Verifier {
	if kt.VectorBuild && r.prechecked != nil {
		return r.prechecked
	}
	return r.Log.Verifier
}
