package cli_test

import (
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
	d.eventually("no longer serving a log", func() string { text, _ := os.ReadFile(c.LogFile("lookup-1")); return string(text) })
	if c.PID("lookup-1") != pid {
		t.Error("the recovery restarted the lookup server")
	}

	// The server's copy may have entries that the recovery lost. A start makes sure that it has judged those files.
	d.must(c.Kill("lookup-1"))
	d.must(c.Start(t.Context(), "lookup-1"))
	d.must(c.WaitReady(t.Context(), "lookup-1.new"))
	if _, err := os.Stat(d.path("nodes/lookup-1/data/logs/old/log-tree")); err != nil {
		t.Errorf("the server has not kept its copy of the log that the recovery left: %v", err)
	}
}
