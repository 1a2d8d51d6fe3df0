package client_test

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// addVersionsTogether gives Alice versions 1 to 8 in one entry. It returns the commitment to version 5, which
// a search for version 6 sends and does not prove, and that commitment with a bit flipped.
func addVersionsTogether(d *directory) (sent, altered []byte) {
	l, request := d.logs[0], kt.SearchRequest{Label: []byte("alice"), Version: kt.Some[kt.Version](5)}
	d.set("alice", "first")
	for range 8 {
		l.Put(request.Label, user("key"))
	}
	l.Commit(time.Second)
	verifier, err := kt.NewVerifier(l.Config, memo)
	check(d.t, err)
	response, _, _ := l.Answer("search", request.Encode(), false)
	found, err := verifier.Search(kt.Basis{AnyAge: true}, request, response, false)
	check(d.t, err)
	flipped := found.Commitment
	flipped[0] ^= 1
	return found.Commitment[:], flipped[:]
}

func TestAnAlteredStepOfALookupStopsNoMonitoring(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		sent, altered := addVersionsTogether(d)
		honest, p := d.phone(), d.phone()
		p.network = tamper(func(request *api.Request, result *api.BatchResult) {
			if search, _ := kt.ParseSearchRequest(request.Body); search.Version.Value == 6 {
				result.Body = bytes.ReplaceAll(result.Body, sent, altered)
			}
		})
		for _, device := range []*phone{honest, p} {
			check(t, second(device.LookupVersion(ctx, 0, []byte("alice"), 6)))
		}
		if !bytes.Equal(p.Export(), honest.Export()) {
			t.Error("the altered answer has left another state")
		}
		d.sleep(20)
		p.monitor()
	})
}

func TestAStateWithAnAlteredStepIsMended(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		addVersionsTogether(d)
		p := d.spoiled("altered-step")
		d.sleep(20)
		p.monitor()
	})
}

func TestAnAlteredStepThatIsThenErasedStopsNoMonitoring(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		addVersionsTogether(d)
		p, honest := d.spoiled("altered-step"), d.phone()
		check(t, second(honest.LookupVersion(ctx, 0, []byte("alice"), 6)))
		d.erase("alice")
		d.sleep(20)
		if c := p.monitor("").Changes[0]; c.Caveat != client.CaveatUnread || string(c.Label) != "alice" || c.Version != 6 {
			t.Errorf("got %+v, want a caveat about version 6", c)
		}
		p.monitor()
		honest.monitor()
	})
}

func TestOnlyAnErasureEndsAWatchWhoseProofsFail(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		sent, altered := addVersionsTogether(d)
		p := d.phone()
		p.network = tamper(func(request *api.Request, result *api.BatchResult) {
			result.Body = bytes.ReplaceAll(result.Body, sent, altered)
			if search, _ := kt.ParseSearchRequest(request.Body); request.Op == api.OpSearch && search.Version.Value == 5 {
				*result = api.BatchResult{Err: api.Errorf(api.NotFound, "no such version")}
			}
		})
		check(d.t, second(p.LookupVersion(ctx, 0, []byte("alice"), 6)))
		d.sleep(20)
		p.alarmed(client.LieProof)
		p.network = nil
		p.monitor()
	})
}
