package rpc

import (
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
)

// rotating is the credentials of one holder over time.
type rotating struct {
	atomic.Pointer[pki.Credentials]
	id layout.Identity
}

// take gives the holder a certificate from the first of the authorities that it then trusts.
func (h *rotating) take(t *testing.T, trusted ...*pki.Authority) {
	pair, _ := trusted[0].Issue(h.id)
	var roots []byte
	for _, a := range trusted {
		roots = append(roots, a.Certificate()...)
	}
	next, err := pki.ParseCredentials(pair, roots)
	if err != nil {
		t.Fatal(err)
	}
	if last := h.Swap(next); last != nil {
		last.Supersede(next)
	}
}

// rotatingPair returns a server and a caller that both have certificates from the rig's authority, and trust the next too.
func rotatingPair(t *testing.T) (r *rig, next *pki.Authority, server, caller *rotating) {
	r, next, server, caller = newRig(t), newAuthority(t, 2), &rotating{id: serverID}, &rotating{id: peerID}
	r.enrol(peerID)
	server.take(t, r.authority, next)
	caller.take(t, r.authority, next)
	r.server.Credentials = server.Load
	return r, next, server, caller
}

func TestADroppedAuthorityEndsItsConnections(t *testing.T) {
	for _, dropper := range []string{"server", "caller"} {
		r, next, server, caller := rotatingPair(t)
		c := r.client(caller.Load)
		held := r.startHold(c)
		map[string]*rotating{"server": server, "caller": caller}[dropper].take(t, next)
		if err := <-held; err == nil {
			t.Errorf("the %s dropped the authority, and a call in progress was answered", dropper)
		}
		if err := r.echo(c, "after"); err == nil {
			t.Errorf("the %s dropped the authority, and a new call was answered", dropper)
		}
	}
}

func TestASwitchOfAuthorityFailsNoCall(t *testing.T) {
	r, next, server, caller := rotatingPair(t)
	c := r.client(caller.Load)
	held := r.startHold(c)
	first := c.link(destination{"server", commonLane, 0})
	server.take(t, next, r.authority)
	caller.take(t, next, r.authority)
	for c.link(first.to) == first {
		if err := r.echo(c, "during"); err != nil {
			t.Fatal(err)
		}
	}
	if close(r.release); <-held != nil {
		t.Error("the switch ended a call in progress")
	}
	server.take(t, next)
	caller.take(t, next)
	for range 100 {
		if err := r.echo(c, "after"); err != nil {
			t.Fatal(err)
		}
	}
}
