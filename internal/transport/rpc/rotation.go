package rpc

import (
	"context"
	"crypto/x509"
	"errors"

	"keyferry.example/keyferry/internal/platform/pki"
)

// No connection outlasts the authority of either end. The end that drops the other's authority closes it at once,
// with any calls in progress. A caller whose own authority changes moves to new connections before that.

var errDropped = errors.New("the authority of its certificate has been dropped")

// endOnceDropped calls end if a server drops its caller's authority before ctx ends.
func endOnceDropped(ctx context.Context, credentials *pki.Credentials, caller []*x509.Certificate, end func()) {
	if awaitDrop(ctx.Done(), credentials, caller, func() {}) {
		end()
	}
}

// followRotation does the same for a client's session. Later calls find no link, so they dial afresh and wait for no redial.
func (l *link) followRotation(s *session) {
	leave := func() {
		if l.client.links.CompareAndDelete(l.to, l) {
			go l.retire()
		}
	}
	if awaitDrop(s.closed, s.credentials, s.peer, leave) {
		leave()
		s.close(errDropped)
	}
}

// awaitDrop reports whether the holder of some credentials drops a peer's authority before done is closed.
// Meanwhile it calls switched at each change that leaves the holder with another authority than it had at first.
func awaitDrop(done <-chan struct{}, first *pki.Credentials, peer []*x509.Certificate, switched func()) bool {
	for now := first; ; {
		select {
		case <-done:
			return false
		case <-now.Superseded():
		}
		if now = now.Latest(); first.HasDropped(peer) {
			return true
		} else if first.HasSwitched() {
			switched()
		}
	}
}
