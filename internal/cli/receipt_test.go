package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

func TestAReceiptThatCannotShowItsListIsPrintedButDoesNotVerify(t *testing.T) {
	const release = "../retire/testdata/0.2.0/"
	var configs []*kt.Configuration
	for _, log := range []string{"old", "new"} {
		encoded, _ := os.ReadFile(release + log + ".configuration")
		config, err := kt.ParseConfiguration(encoded)
		if err != nil {
			t.Fatal(err)
		}
		configs = append(configs, config)
	}
	var out strings.Builder
	err := (&app{json: true, out: &out, log: io.Discard}).verify(release+"receipt", receipt.Trust{Configs: configs})
	if err == nil || exitCode(err) != exitError || !strings.Contains(out.String(), `"verified":false`) || !strings.Contains(out.String(), "drawer") {
		t.Errorf("it ended with %v, and printed %s", err, &out)
	}
}
