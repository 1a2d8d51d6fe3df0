package kt_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/vrf"
)

// answered is a search with its response.
type answered struct {
	request  kt.SearchRequest
	response []byte
	absent   bool
}

// answeredSearches returns a search for each of some labels, which have from no version to three.
func answeredSearches(t testing.TB, suite kt.Suite, labels int) (*user, []answered) {
	log, all := kttest.New(suite, 1, window), make([]answered, labels)
	for i := range all {
		if all[i].request.Label = fmt.Append(nil, "label ", i); i%4 > 0 {
			log.Put(all[i].request.Label, list("a", "b", "c")[:i%4]...)
		}
	}
	log.Advance(3, time.Second)
	u := newUser(log)
	u.Verifier = must(kt.NewVerifier(u.Config(), nil))
	for i := range all {
		var err error
		all[i].response, all[i].absent, err = u.ask("search", all[i].request)
		check(t, err)
	}
	return u, all
}

func claimsIn(u *user, all []answered) (claims []kt.VRFClaim) {
	for _, a := range all {
		claims = u.AppendSearchClaims(claims, a.request, a.response, a.absent)
	}
	return claims
}

func TestPrecheckChangesNoVerdict(t *testing.T) {
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519} {
		u, all := answeredSearches(t, suite, 12)
		for i, honest := range all {
			flipped, misplaced, short := honest, honest, honest
			flipped.response = slices.Clone(honest.response)
			claims := claimsIn(u, []answered{flipped})
			claims[i%len(claims)].Proof[7*i] ^= 1
			misplaced.request, short.response = all[(i+4)%12].request, honest.response[:100]
			all = append(all, flipped, misplaced, short)
		}
		prechecked := u.Precheck(claimsIn(u, all))
		for i, a := range all {
			want, wantErr := u.Search(u.basis(), a.request, a.response, a.absent)
			got, err := prechecked.Search(u.basis(), a.request, a.response, a.absent)
			if !reflect.DeepEqual(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) || (err == nil) != (i < 12) {
				t.Errorf("%v, search %d: %v after a precheck, and %v with none", suite, i, err, wantErr)
			}
		}
	}
}

func TestPrecheckRemembersJustTheValidProofs(t *testing.T) {
	if vrf.Instructions() == "" {
		t.Skip("Precheck does nothing without the vector code")
	}
	u, all := answeredSearches(t, kt.Ed25519, 12)
	claims := claimsIn(u, all)
	claims[3].Version++
	verifier := must(kt.NewVerifier(u.Config(), kt.NewMemo(1<<12)))
	verifier.Precheck(claims)
	for i, c := range claims {
		if verifier.Remembers(c) != (i != 3) {
			t.Errorf("claim %d is remembered: %t", i, verifier.Remembers(c))
		}
	}
}

func BenchmarkSearchesTogether(b *testing.B) {
	u, all := answeredSearches(b, kt.Ed25519, 500)
	for name, claims := range map[string][]kt.VRFClaim{"alone": nil, "prechecked": claimsIn(u, all)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				verifier := u.Precheck(claims)
				for _, a := range all {
					must(verifier.Search(u.basis(), a.request, a.response, a.absent))
				}
			}
		})
	}
}
