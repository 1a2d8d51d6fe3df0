package kt

import (
	"sync"
	"time"
)

// Verifier checks one log's responses. It holds no user's state: each method takes immutable state
// and returns new state, so a rejected response changes nothing, and any number of responses can be
// checked against one View. It is safe for concurrent use.
type Verifier struct {
	config Configuration
	id     Hash
	vrf    *VRFVerifier
	memo   *Memo

	maxAhead, maxBehind time.Duration // the configuration's, unless Within has lowered them
}

// NewVerifier returns the verifier for a log. The memo may be nil.
func NewVerifier(config *Configuration, memo *Memo) (*Verifier, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	vrf, err := NewVRFVerifier(config)
	return &Verifier{*config, config.Hash(), vrf, memo, config.MaxAhead, config.MaxBehind}, err
}

// Within returns a verifier that lets a head be no further from the user's clock than these
// bounds, however much the log's configuration allows.
func (v Verifier) Within(maxAhead, maxBehind time.Duration) *Verifier {
	v.maxAhead, v.maxBehind = min(v.maxAhead, maxAhead), min(v.maxBehind, maxBehind)
	return &v
}

// Config returns the log's configuration, which must not be modified.
func (v *Verifier) Config() *Configuration { return &v.config }

// Basis is what a response is checked against.
type Basis struct {
	// View is the one whose size the request advertised.
	View *View
	// Now is the user's clock when the response arrived.
	Now time.Time
	// AnyAge skips the comparison with Now. It is for stored evidence, never for a live answer.
	AnyAge bool
	// Final is a sealed log's proven final head. That head alone may be older than MaxBehind.
	Final *SignedRoot
	// Closing says that the request asked for the whole final frontier to count as distinguished.
	// It needs Final, and only monitoring and recaps heed it.
	Closing bool
}

// exchange is the checking of one response.
type exchange struct {
	walk
	consumer
	verifier *Verifier
	basis    Basis
	in       reader
	head     TreeHead      // zero if the response keeps the view's
	audited  *AuditorHead  // came with head, or nil
	subtrees LogFrontier   // what the log must extend
	earlier  []LogFrontier // see checkLog
	steps    []ladderStep
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

// open decodes the FullTreeHead that starts every response. The caller must release the exchange.
func (v *Verifier) open(b Basis, response []byte) *exchange {
	x, _ := exchanges.Get().(*exchange)
	x.verifier, x.basis, x.in = v, b, reader{rest: response}
	x.head, x.audited, x.subtrees, x.steps = TreeHead{}, nil, b.View.logFrontier(), x.steps[:0]
	x.earlier, x.caches = nil, v.memo.hashCaches()
	x.reset(b.View)
	if kind := readNumber[uint8](&x.in); kind == headUpdated {
		x.head = readTreeHead(&x.in)
		if v.config.Auditor != nil {
			x.audited = readAuditorHead(&x.in)
		}
	} else {
		x.in.require(kind == headSame)
	}
	return x
}

func (x *exchange) release() { exchanges.Put(x) }

// start decodes the rest of the response, which is its CombinedTreeProof, and updates the view.
// After an error the walk must not be used.
func (x *exchange) start(closing bool) error {
	x.read(&x.in)
	if err := x.in.end(); err != nil {
		return err
	}
	last, size := x.basis.View.Size(), x.head.Size
	switch {
	case size == 0 && last == 0:
		return badProof("the response keeps a head that the user does not have")
	case size == 0:
		size = last
	case size <= last:
		return badProof("the new head is no later than the user's")
	}
	x.basis.Closing = closing
	x.begin(&x.consumer, last, size, x.verifier.config.Window, closing)
	return x.err
}

// finish checks the log proof and the head, and returns the user's next view.
func (x *exchange) finish() (*View, error) {
	if x.err != nil {
		return nil, x.err
	}
	leaves, cache := x.provenLeaves(), x.caches.borrow()
	log, err := checkLog(x.inclusion, LogClaim{x.subtrees, x.size, leaves}, x.audited, x.earlier, cache)
	x.caches.giveBack(cache)
	x.note(err)
	if x.err != nil {
		return nil, x.err
	}
	view := x.basis.View
	if x.head.Size > 0 {
		view = &View{SignedRoot{x.head, log.Root()}, log.Heads, x.frontier(x.size), x.audited}
		err = x.verifier.verifyHead(view.head)
	}
	if err == nil && x.audited != nil {
		err = x.verifier.checkAudit(x.basis.View, view)
	}
	if err == nil {
		err = x.basis.admit(view, x.verifier)
	}
	if err != nil {
		return nil, err
	}
	return view, nil
}

// admit checks a signed head against the final one and the clock.
func (b *Basis) admit(view *View, v *Verifier) error {
	final := b.Final != nil && view.head.Size >= b.Final.Size
	now, t := Timestamp(max(b.Now.UnixMilli(), 0)), view.Timestamp()
	switch {
	case final && (view.head.Size > b.Final.Size || view.head.Root != b.Final.Root):
		return &PastFinalError{*b.Final, view.head}
	case final && v.config.Auditor != nil && view.Audited() < view.Size():
		return ErrUnaudited // no later head will bring the auditor's word on the last entries
	case b.Closing && !final:
		return ErrStale
	case b.AnyAge:
		return nil
	case t > now && t-now > Timestamp(v.maxAhead.Milliseconds()):
		return ErrAhead
	case t < now && now-t > Timestamp(v.maxBehind.Milliseconds()) && !final:
		return ErrStale
	}
	return nil
}

// What a Memo's subject is, after the log's name.
const (
	memoHead = iota
	memoStep
	memoAudit
	memoReplay
)

func (v *Verifier) verifyHead(head SignedRoot) error {
	subject := append(appendHash(make([]byte, 0, 192), v.id), memoHead)
	_, err := v.memo.do(appendTreeHead(appendHash(subject, head.Root), head.TreeHead), func() (SearchKey, error) {
		return SearchKey{}, v.config.VerifyHead(head)
	})
	return err
}

func (v *Verifier) searchKey(label []byte, version Version, proof []byte) (SearchKey, error) {
	return v.memo.do(v.appendStepSubject(make([]byte, 0, stepSubjectSize), label, version, proof), func() (SearchKey, error) {
		return v.vrf.Verify(label, version, proof)
	})
}

// ladderStep is a BinaryLadderStep.
type ladderStep struct {
	proof      []byte
	commitment Optional[Hash]
}

func (x *exchange) readProof(r *reader) []byte {
	return r.take(uint64(x.verifier.config.Suite.ProofSize()))
}

// readSteps decodes a number of BinaryLadderSteps.
func (x *exchange) readSteps(count int) {
	for ; count > 0 && !x.in.failed; count-- {
		step := ladderStep{proof: x.readProof(&x.in)}
		if x.in.flag() {
			step.commitment = Some(readHash(&x.in))
		}
		x.steps = append(x.steps, step)
	}
}

// learnSteps checks that the steps are for the given versions, and adds them to the keyring.
// A step's commitment is refused unless mayCommit allows it. The algorithms notice one that is
// missing, if they need it.
func (x *exchange) learnSteps(label []byte, versions []Version, mayCommit func(Version) bool) {
	if len(label) > maxVector {
		x.note(badRequest("the label is longer than 255 bytes"))
	}
	if len(x.steps) != len(versions) {
		x.fail("the ladder has the wrong number of steps")
	}
	verifier := x.verifier
	if VectorBuild && x.err == nil && verifier.prechecks(len(versions)) {
		verifier = verifier.Precheck(x.appendClaims(make([]VRFClaim, 0, maxLadder), label, versions))
	}
	for i := 0; i < len(versions) && x.err == nil; i++ {
		step := &x.steps[i]
		key, err := verifier.searchKey(label, versions[i], step.proof)
		x.note(err)
		if step.commitment.Set && !mayCommit(versions[i]) {
			x.fail("a ladder step has a commitment where none belongs")
		}
		if !x.keys.add(knownVersion{version: versions[i], leaf: Leaf{key, step.commitment.Value}, committed: step.commitment.Set}) {
			x.fail("a ladder step contradicts an earlier one")
		}
	}
}
