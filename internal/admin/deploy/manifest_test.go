package deploy

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
)

// Release 0.6.1 reads the first two formats, and drops each field that it does not know when it makes a revision.
func TestAManifestWithWhatAnEarlierReleaseWouldDropHasTheThirdFormat(t *testing.T) {
	of := func(log layout.Log) *layout.Cluster { return &layout.Cluster{Logs: []*layout.Log{&log}} }
	for name, m := range map[string]*manifest{
		"a signer":         {Layout: of(layout.Log{}), Signers: map[string]string{"old": "/run/old.sock"}},
		"former witnesses": {Layout: of(layout.Log{FormerWitnesses: [][]string{{"w"}}})},
		"former servers":   {Layout: of(layout.Log{FormerServers: []string{"s"}})},
	} {
		if text := string(encode(m)); !strings.Contains(text, `"keyferry cluster 3"`) {
			t.Errorf("with %s: %s", name, text)
		}
	}
}
