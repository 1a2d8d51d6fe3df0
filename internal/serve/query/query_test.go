package query

import (
	"slices"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestRequestsAreCheckedBeforeAnyWork(t *testing.T) {
	var (
		alice, reserved = []byte("alice"), chain.TopicSuccessor.Label(kt.Hash{})
		owner, reader   = Grant{Label: alice, Owner: true}, Grant{}
		user            = func(n int) []byte { return chain.Value{Bytes: make([]byte, n)}.Encode() }
		update          = func(label []byte, values ...[]byte) api.Request {
			return api.Request{Op: api.OpUpdate, Body: kt.UpdateRequest{Label: label, Values: values}.Encode()}
		}
		recap = func(label []byte, values ...[]byte) api.Request {
			return api.Request{Op: api.OpOwnerRecap, Body: update(label, values...).Body}
		}
		monitor = func(label []byte) api.Request {
			return api.Request{Op: api.OpOwnerMonitor, Body: kt.OwnerMonitorRequest{Label: label}.Encode()}
		}
	)
	for name, c := range map[string]struct {
		request api.Request
		grant   Grant
		want    api.Code
	}{
		"a recap of another's label":  {recap(alice), reader, api.Forbidden},
		"a recap with a value":        {recap(alice, user(1)), owner, api.Invalid},
		"the largest value":           {update(alice, user(api.MaxValue)), owner, ""},
		"a larger one":                {update(alice, user(api.MaxValue+1)), owner, api.TooLarge},
		"too many values":             {update(alice, slices.Repeat([][]byte{user(1)}, api.MaxUpdateValues+1)...), owner, api.TooLarge},
		"a tombstone":                 {update(alice, chain.Value{Kind: chain.KindTombstone}.Encode()), owner, api.Invalid},
		"a mark of erasure":           {update(alice, chain.Value{Kind: chain.KindErased}.Encode()), owner, api.Invalid},
		"no envelope":                 {update(alice, nil), owner, api.Invalid},
		"another's label":             {update([]byte("bob"), user(1)), owner, api.Forbidden},
		"a lookup token":              {update(alice, user(1)), reader, api.Forbidden},
		"the same on the empty label": {update(nil, user(1)), reader, api.Forbidden},
		"a reserved label":            {update(reserved, user(1)), Grant{Label: reserved, Owner: true}, api.Forbidden},
		"news of another's label":     {update(alice), reader, api.Forbidden},
		"monitoring another's label":  {monitor(alice), reader, api.Forbidden},
		"monitoring a reserved one":   {monitor(reserved), reader, ""},
		"a record of the registrar":   {monitor([]byte(protocol.RegistrarPrefix + "roster")), reader, api.Forbidden},
		"a malformed body":            {api.Request{Op: api.OpSearch, Body: []byte{9}}, reader, api.Invalid},
		"an unknown operation":        {api.Request{Op: "drop"}, reader, api.Invalid},
	} {
		err := new(Query).Parse(&c.request, &c.grant, new(epoch.PlacementKey))
		if c.want == "" && err != nil || c.want != "" && !api.Is(err, c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestTheSearchThatEndsAnUpdateGoesBehindLookups(t *testing.T) {
	for ends, want := range map[bool]admission.Class{false: admission.Lookup, true: admission.Update} {
		q := Query{Request: &api.Request{Op: api.OpSearch, ThenSearch: ends}}
		if got := q.Class(); got != want {
			t.Errorf("ending an update: %t: its class is %v, not %v", ends, got, want)
		}
	}
}

// A live log would save the update, and then refuse to prove it at a final head.
func TestAnUpdateCannotBePartOfAClosing(t *testing.T) {
	for want, values := range map[api.Code][][]byte{"": nil, api.Invalid: {chain.Value{Bytes: []byte("keys")}.Encode()}} {
		update := kt.UpdateRequest{Label: []byte("alice"), Values: values}
		request := api.Request{Op: api.OpUpdate, Body: update.Encode(), Closing: true}
		err := new(Query).Parse(&request, &Grant{Label: update.Label, Owner: true}, new(epoch.PlacementKey))
		if (err == nil) != (want == "") || err != nil && !api.Is(err, want) {
			t.Errorf("with %d values, got %v and want %q", len(values), err, want)
		}
	}
}
