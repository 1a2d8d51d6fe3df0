package cli_test

import (
	"fmt"
	"os"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

func TestSharedLookupServersStopOneLogAndOutliveARecovery(t *testing.T) {
	d := startRecoveryDrill(t, "--lookup-servers=1")
	d.says(2, `no shared lookup server called "lookup-1.new"`, "lookup-servers", "stop", "new", "lookup-1.new")
	d.run(0, "lookup-servers", "stop", "new")
	c, err := local.Open(d.dir)
	d.must(err)
	defer c.Close()
	c.Program = "keyferry"
	d.must(c.Kill("lookup-1"))
	d.says(3, "did not confirm", "lookup-servers", "start", "new")
	d.must(c.Start(t.Context(), "lookup-1"))
	d.must(c.WaitReady(t.Context(), "lookup-1.old"))
	d.says(3, "lookup-1.new is stopped by the operator", "status")
	d.says(0, "imported key 1", "lookup", "--device=reader", "account-1")
	d.run(0, "lookup-servers", "start", "new")
	d.must(c.WaitReady(t.Context()))

	pid := c.PID("lookup-1")
	d.destroy("old-seq")
	d.run(0, "recover")
	d.says(0, "imported key 1", "lookup", "--device=reader", "account-1")
	d.eventually("no such file", func() string { _, err := os.Stat(d.path("nodes/lookup-1/data/logs/old")); return fmt.Sprint(err) })
	if c.PID("lookup-1") != pid {
		t.Error("the recovery restarted the lookup server")
	}
}
