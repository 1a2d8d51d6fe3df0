package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A Signer may wait, fail or sign at random, and applying a command may do none of these. So the leader commits an epoch's
// roots, has them signed, verifies the signature, and commits that too. The epoch awaits its head until then, so nobody
// sees a signature that is not committed. journal/signing-outside-the-process.md has the argument.

// Signer signs with a log's key that is held outside this process.
type Signer interface {
	// Sign returns by the limit, or when ctx ends. Its result is not trusted.
	Sign(ctx context.Context, message []byte, limit time.Duration) (signature []byte, err error)
}

const (
	// A signer that needs over slowSignature is reported, and one that needs over signLimit has failed.
	slowSignature, signLimit = time.Second, 10 * time.Second
	// probePause is how long a sequencer leaves its signer unasked before it tests it.
	probePause = time.Second
	// signRetryPause spares a key service that has just refused.
	signRetryPause = 250 * time.Millisecond
	// A leader gives way after signerLooks in a row, a reachPause apart, have found its signer in trouble.
	// By then the followers have noticed any trouble that they share.
	signerLooks = 6
)

// probe is what a sequencer has endorsed to test its signer. The endorsement means nothing.
var probe = []byte("probe")

var errWrongSignature = errors.New("its signature does not verify, so it holds another key than the log's")

// watchedSigner verifies what a Signer returns, and remembers how it last did.
type watchedSigner struct {
	Signer
	host host.Host

	mu      sync.Mutex
	pending []time.Duration // the uptimes at which the calls under way began, earliest first
	ended   time.Duration   // the uptime at which a call last ended
	last    protocol.SignerState
}

func newWatchedSigner(h host.Host, signer Signer) *watchedSigner {
	return &watchedSigner{Signer: signer, host: h, ended: h.Uptime() - probePause}
}

// sign returns only a signature that verify accepts.
func (w *watchedSigner) sign(ctx context.Context, message []byte, verify func(signature []byte) error) ([]byte, error) {
	w.mu.Lock()
	began := w.host.Uptime()
	w.pending = append(w.pending, began)
	w.mu.Unlock()

	signature, err := w.Sign(ctx, message, signLimit)
	if err == nil && verify(signature) != nil {
		signature, err = nil, errWrongSignature
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	call := slices.Index(w.pending, began)
	w.pending = slices.Delete(w.pending, call, call+1)
	if ctx.Err() != nil { // the caller gave up, which says nothing of the signer
		return nil, ctx.Err()
	}
	w.ended, w.last = w.host.Uptime(), protocol.SignerState{Works: err == nil}
	if took := w.ended - began; err != nil {
		w.last.Trouble = err.Error()
	} else if took > slowSignature {
		w.last.Trouble = fmt.Sprintf("it took %v to sign", took.Round(100*time.Millisecond))
	}
	return signature, err
}

// state is nil for a nil signer, which a sequencer with a Key has.
func (w *watchedSigner) state() *protocol.SignerState {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.last
	if now.Trouble == "" && len(w.pending) > 0 && w.host.Uptime()-w.pending[0] > slowSignature {
		now.Trouble = fmt.Sprintf("it has not answered for %v", (w.host.Uptime() - w.pending[0]).Round(time.Second))
	}
	return &now
}

func (w *watchedSigner) isIdle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.pending) == 0 && w.host.Uptime()-w.ended >= probePause
}

// signerState is nil if this sequencer has no signer, or will never need it again.
func (s *sequencer) signerState(now *view) *protocol.SignerState {
	if now.Sealed() || now.halted != "" {
		return nil
	}
	return s.signer.state()
}

// decideAndSign gives the pending epoch its head. It commits the roots while the witnesses reserve them,
// so the second commit adds no round trip where the witnesses are as far away as the followers.
func (l *leader) decideAndSign(ctx context.Context, now *view, roots *state.Roots, reserve func() error) error {
	steps := []func() error{reserve}
	if now.decided == nil {
		steps = append(steps, func() error { _, err := l.propose(ctx, (*state.Decide)(roots)); return err })
	}
	// host.All would cancel the calls to the slower witnesses as it returned, so none of those would ever be seated.
	if err := host.Each(l.env.Host, len(steps), len(steps), func(i int) error { return steps[i]() }); err != nil {
		return err
	}
	if err := l.checkForetold(ctx, now, roots.States); err != nil { // one may have been shown meanwhile
		return err
	}
	head, _ := now.NextHead(roots.States)
	began := l.env.Host.Uptime()
	signature, err := l.signer.sign(ctx, l.config.HeadMessage(head.Size(), head.Root), func(signature []byte) error {
		head.Signature = signature
		return l.config.VerifyHead(head.Signed())
	})
	if err != nil && !l.signerFails && uint64(head.Size()) < l.padTo.Load() {
		l.slowUntil = l.env.Host.Uptime() + time.Duration(min(l.doublings()+1, mostDoublings))*doublingLife
	}
	if l.signerFails = err != nil; l.signerFails {
		return errors.Join(err, host.Sleep(ctx, l.env.Host, signRetryPause))
	}
	l.metrics.signWait.Observe((l.env.Host.Uptime() - began).Seconds())
	_, err = l.propose(ctx, &state.Signed{Chain: roots.Chain, Signature: signature})
	return err
}

// keepProbing tests the signer whenever no head has, so that a follower knows whether it could lead.
func (s *sequencer) keepProbing(ctx context.Context) error {
	for {
		if s.signerState(s.machine.view()) != nil && s.signer.isIdle() {
			_, _ = s.signer.sign(ctx, kt.EndorsementMessage(probe), func(signature []byte) error { // its state has the outcome
				return s.config.VerifyEndorsement(probe, signature)
			})
		}
		if err := host.Sleep(ctx, s.env.Host, probePause/4); err != nil {
			return err
		}
	}
}

// watchSigner logs the signer's troubles, and has a leader give way to a fit follower whose signer does better.
func (s *sequencer) watchSigner(ctx context.Context) error {
	for looks := 0; host.Sleep(ctx, s.env.Host, reachPause) == nil; {
		own := s.signerState(s.machine.view())
		if own == nil || own.Trouble == "" {
			looks = 0
			continue
		}
		if looks++; looks == signerLooks {
			s.env.Logger.Warn("the signer is in trouble", "cause", own.Trouble)
		}
		if looks < signerLooks || s.leading.Load() == nil || own.Works && !s.node.MayHandOver() { // only slowness has a budget
			continue
		}
		if heirs := s.betterSigners(ctx, own); len(heirs) > 0 {
			s.env.Logger.Warn("handing over, since other sequencers' signers do better than this one's", "peers", heirs)
			_ = s.node.HandOverTo(ctx, heirs) // the next look tries again
		}
	}
	return ctx.Err()
}

// betterSigners names the fit followers whose signers are prompt, or at least work where this sequencer's does not.
func (s *sequencer) betterSigners(ctx context.Context, own *protocol.SignerState) []string {
	peers := s.peers()
	states, _ := askAll(ctx, s.env.Host, s.env.Net, protocol.SequencerStatus, peers, peerLimit) // a silent one stays nil
	var better []*layout.Node
	for i, peer := range states {
		if peer != nil && peer.Signer != nil && peer.Signer.Works && (peer.Signer.Trouble == "" || !own.Works) {
			better = append(better, peers[i])
		}
	}
	if len(better) == 0 {
		return nil
	}
	fit := s.fitFollowers(ctx)
	return slices.DeleteFunc(layout.Names(better), func(name string) bool { return !fit[name] })
}
