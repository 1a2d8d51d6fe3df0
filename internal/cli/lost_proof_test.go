package cli_test

import (
	"os"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

func TestTheProofOfALossVerifiesForAnAppThatKnowsOnlyTheLostLog(t *testing.T) {
	d := startRecoveryDrill(t)
	d.moveAndSeal()
	d.kill("old-")
	spec, err := deploy.ReadSpec(d.path("local.toml"))
	d.must(err)
	old := spec.Logs[0]
	old.Sealed, old.Sequencers, old.Cells, old.Movers, old.Witnesses = true, nil, nil, nil, nil
	d.must(deploy.Init(d.dir, spec, deploy.Options{AskNodes: true, Lost: []string{"old"}}))
	public, err := deploy.ReadPublic(d.path(deploy.PublicFile))
	d.must(err)
	first, err := kt.ParseConfiguration(public.Logs[0].Configuration)
	d.must(err)
	loss, err := receipt.Trust{Configs: []*kt.Configuration{first}}.VerifyLoss(os.DirFS(deploy.ReceiptFolder(d.dir, "old")))
	if err != nil || loss.Log != first.Hash() {
		t.Errorf("got %+v: %v", loss, err)
	}
}
