package token

import (
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestOnlyAClaimsExactNameCounts(t *testing.T) {
	m, v := newPair()
	verify := func(claims string) (*Pass, error) {
		encode := base64.RawURLEncoding.EncodeToString
		signed := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode(fmt.Appendf(nil, `{"iss":"accounts",%s}`, claims))
		return v.Verify([]byte(signed+"."+encode(must(jwt.SigningMethodEdDSA.Sign(signed, m.private)))), time.Now())
	}
	current := fmt.Sprintf(`"aud":"keyferry","exp":%d,`, time.Now().Add(time.Hour).Unix())
	pass, err := verify(current + `"scope":"owner","label":"bWU","lookup_labels":[],"Label":"Ym9i","Lookup_Labels":["Ym9i"],"loo\u212aup_labels":["Ym9i"],"Rate":"gold"`)
	if err != nil || string(pass.Label) != "me" || pass.Lookups.Allow([]byte("bob")) {
		t.Errorf("got %+v, %v", pass, err)
	}
	if pass, err := verify(current + `"scope":"lookup","Scope":"owner","\u017fcp":"owner","label":"Ym9i"`); err != nil || pass.Owner {
		t.Errorf("got %+v, %v", pass, err)
	}
	for _, claims := range []string{`"aud":"other","Aud":"keyferry","exp":9999999999,`, `"aud":"keyferry","exp":1000,"Exp":9999999999,`, current + `"nbf":9999999990,"NBF":1,`} {
		if _, err := verify(claims + `"scope":"lookup"`); err == nil {
			t.Errorf("%s was accepted", claims)
		}
	}
}
