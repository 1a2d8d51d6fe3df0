package kt

import (
	"sync"
	"time"

	"keyferry.example/keyferry/kt/vrf"
)

// gatheredProofs is how many VRF proofs fill the vector code's lanes. Fewer take as long.
const gatheredProofs = 8

// NewGatheringMemo is NewMemo for a program that verifies thousands of responses a second, side by side. A new VRF proof
// waits for others, up to some time, and the vector code then checks them together. That changes no verdict.
func NewGatheringMemo(entries int, wait time.Duration) *Memo {
	m := NewMemo(entries)
	m.gather = (&gatherer{wait: wait, open: map[Hash]*proofBatch{}}).learn
	return m
}

// gatherer fills batches with the proofs of concurrent calls of Precheck.
type gatherer struct {
	wait time.Duration

	mu   sync.Mutex
	open map[Hash]*proofBatch // by log; whoever removes a batch from here checks it
}

// proofBatch shares memory with the responses of those who have joined it, so each waits until it is checked.
type proofBatch struct {
	claims  []vrf.Claim
	digests []Hash
	checked chan struct{}
}

// learn is Verifier.learn in batches that several callers share.
func (g *gatherer) learn(v *Verifier, claims []vrf.Claim, digests []Hash) {
	own := len(claims) - len(claims)%gatheredProofs // these fill their batches, so nobody need wait for them
	v.learn(claims[:own], digests[:own])
	if own == len(claims) {
		return
	}
	full, last, opened := g.join(v.id, claims[own:], digests[own:])
	if full != nil {
		full.check(v)
	}
	if last == nil {
		return
	}
	if opened { // whoever opens a batch checks it if it does not fill in time
		timer := time.NewTimer(g.wait)
		defer timer.Stop()
		select {
		case <-last.checked:
		case <-timer.C:
			if g.remove(v.id, last) {
				last.check(v)
			}
		}
	}
	<-last.checked
}

// join adds less than a batch of claims to a log's open batch. It returns any batch that it has filled, and any that has its last claims and is still open.
func (g *gatherer) join(log Hash, claims []vrf.Claim, digests []Hash) (full, last *proofBatch, opened bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	last = g.open[log]
	for i := range claims {
		if last == nil {
			last, opened = &proofBatch{make([]vrf.Claim, 0, gatheredProofs), make([]Hash, 0, gatheredProofs), make(chan struct{})}, true
		}
		last.claims, last.digests = append(last.claims, claims[i]), append(last.digests, digests[i])
		if len(last.claims) == gatheredProofs {
			full, last = last, nil
		}
	}
	g.open[log] = last
	return full, last, opened
}

// remove reports whether a batch was still open.
func (g *gatherer) remove(log Hash, b *proofBatch) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open[log] != b {
		return false
	}
	g.open[log] = nil
	return true
}

func (b *proofBatch) check(v *Verifier) {
	defer close(b.checked)
	v.learn(b.claims, b.digests)
}
