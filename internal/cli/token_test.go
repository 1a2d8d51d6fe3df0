package cli_test

import (
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func TestATokenReadsEarlierValuesOnlyIfAsked(t *testing.T) {
	d := startRecoveryDrill(t)
	for args, want := range map[string]string{
		"":                   "lookup-latest",
		"alice --life 24h":   "owner lookup-latest",
		"--latest --tickets": "lookup-latest",
		"--history":          "lookup",
	} {
		claims := jwt.MapClaims{}
		_, _, err := jwt.NewParser().ParseUnverified(strings.TrimSpace(d.run(0, strings.Fields("token "+args)...)), claims)
		if d.must(err); claims["scope"] != want {
			t.Errorf("keyferry token %s gave the scope %q", args, claims["scope"])
		}
	}
	d.says(2, "shorter --life", "token", "alice", "--life", "25h")
}
