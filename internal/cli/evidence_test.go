package cli_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/cli"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestAWitnessesEvidenceIsCheckedOffline(t *testing.T) {
	honest := kttest.New(kt.Ed25519, 1, time.Hour)
	honest.Advance(3, time.Second)
	forked := honest.Fork()
	forked.Put([]byte("alice"), []byte("forged"))
	held := honest.Commit(time.Second)

	for log, want := range map[*kttest.Log]int{honest: 1, forked: 4} {
		log.Advance(2, time.Second)
		answer, _, err := log.Answer(string(api.OpConsistency), kt.ConsistencyRequest{Size: held.Size}.Encode(), false)
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "evidence")
		os.WriteFile(path, client.RefutationEvidence(honest.Config, held, answer), 0o600)
		if got := cli.Main([]string{"evidence", path}); got != want {
			t.Errorf("exit code %d, want %d", got, want)
		}
	}
}
