package simtest

import (
	"os"
	"testing"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/kt/archive"
)

func TestACancelledRecoveryLeavesTheArchiveWhole(t *testing.T) {
	const symptom = "the archive no longer leads to the end that phones were told"
	knownbug.Expect(t, symptom)
	r := startRescue(t, 1)
	earlier, later := r.supersede("first", "second")
	told := r.recover(r.job("new", later)).Ends[0]
	prove := func() error {
		return archive.Ended(archive.FS(os.DirFS(r.archive)), told.Log, told.Size, told.Root).Prove(ctx, told.Size, told.Root)
	}
	r.need(prove())
	to := r.addLog()
	r.kill("new")
	job := r.job(to, earlier)
	job.Lost, job.Heads["old"] = []string{"new"}, recovery.Head{Size: earlier.head.Size, Root: earlier.head.Root}
	r.fill(job)
	r.need(second(r.job(to).Cancel(ctx)))
	if err := prove(); err != nil {
		t.Fatal(symptom, ": ", err)
	}
}
