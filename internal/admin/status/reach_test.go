package status_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/status"
)

func TestReplicasThatCannotReachThePreviousLogHoldUpAMove(t *testing.T) {
	c, err := local.Up(t.Context(), t.TempDir(), local.Shape{Sequencers: 1, Cells: 1, PartitionBits: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	defer c.Down(context.Background())
	err = c.Change(func(spec *deploy.Spec) { // a cut between two nodes needs two regions
		for _, m := range spec.Members() {
			m.Region = "here"
		}
		spec.Logs[0].Cells[0].Replicas[0].Region = "there"
	})
	if err := errors.Join(err, c.Kill("new-a-1"), c.Start(t.Context(), "new-a-1"), c.WaitReady(t.Context()), c.Cut("new-a-1", local.Cut{Region: "there"})); err != nil {
		t.Fatal(err)
	}
	from, to := c.Layout().Logs[0], c.Layout().Logs[1]
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if obstacle := status.Collect(t.Context(), c.Net(), c.Layout()).Obstacle(from, to); strings.Contains(obstacle, "cannot reach") {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the obstacle is %q", obstacle)
		}
	}
}
