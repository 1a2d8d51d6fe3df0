package simtest

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/archive"
)

// checkpoint returns a function that takes some logs and the operator's files back to now, so that each kill meets a first run.
func (r *rescue) checkpoint(logs ...string) (back func()) {
	var backups []backup
	for _, log := range logs {
		backups = append(backups, r.backUp(log))
	}
	cluster, shipped, state, published := r.Layout, r.shipped, r.state.Snapshot(), r.t.TempDir()
	r.need(os.MkdirAll(r.archive, 0o755))
	r.need(os.CopyFS(published, os.DirFS(r.archive)))
	return func() {
		r.Layout, r.shipped = cluster, shipped
		r.state.Restore(state)
		r.need(os.RemoveAll(r.archive))
		r.need(os.CopyFS(r.archive, os.DirFS(published)))
		r.stop(logs...)
		for _, b := range slices.Backward(backups) {
			r.rewind(b)
		}
	}
}

// killAtEachPut calls repeat after each kill. The last run is a whole one.
func (r *rescue) killAtEachPut(least int, command func(context.Context, rpc.Network) error, repeat func()) {
	r.t.Helper()
	kills, err := r.KillAtEachWrite([]string{protocol.Put.Name}, command, func(err error) {
		if err == nil {
			r.t.Fatal("the command was killed, and reported success")
		}
		repeat()
	})
	if kills < least || err != nil {
		r.t.Fatalf("the command ended with %v after %d kills", err, kills)
	}
}

// One log has retired, the next is sealed, and the third is half way through its move.
func TestAnErasureIsKilledAtEachWrite(t *testing.T) {
	r := startRescue(t, 1)
	r.migrate("old", operator.Pace{})
	r.retire("old")
	labels := []string{"ann", "cy", "di", "ed", "flo", "gus"}
	for _, label := range append(labels, "bob") {
		r.set(label, secretOf(label))
	}
	r.addLog()
	r.migrate("new", operator.Pace{})
	last := r.addLog()
	r.moveShare("third", 50)
	back := r.checkpoint("new", "third", last)
	r.killAtEachPut(5, func(ctx context.Context, net rpc.Network) error {
		o := r.operator
		o.Net = net
		return second(o.Erase(ctx, asBytes(labels)...))
	}, func() {
		r.mustErase(labels...)
		r.checkWithheld(labels...)
		missed, err := r.operator.Read(ctx, "third", protocol.ErasuresLabel(r.Layout.Log("old").ID(), 0))
		if r.need(err); !slices.Equal(missed, protocol.MissedErasures) {
			t.Errorf("the retired log is left the word %x", missed)
		}
		r.moveAll("third")
		for _, label := range labels {
			r.expect(label, "erased")
		}
		r.expect("bob", secretOf("bob"))
		back()
	})
}

// interrupted is a recovery with every kind of write: records of the chain and of erasures, copies, doubts, a tree and the notice.
type interrupted struct {
	*rescue
	sealed, chosen, latest backup
	back                   func()
}

func startInterrupted(t *testing.T) *interrupted {
	r := &interrupted{rescue: startRescue(t, 1)}
	r.sealed = r.sealWithSecrets()
	r.set("cy", "first")
	r.chosen = r.backUp("new")
	r.erase("alice")
	r.set("cy", "second")
	r.latest = r.kill("new")
	r.addLog()
	r.back = r.checkpoint("third")
	return r
}

// run is steps 5 to 7 in one, as in a local cluster.
func (r *interrupted) run(ctx context.Context, net rpc.Network) error {
	job := trusting(r.job("third", r.latest), r.chosen)
	job.Net, job.SaveEvery = net, 1
	return fillAndPublish(ctx, job)
}

func fillAndPublish(ctx context.Context, job *recovery.Recovery) error {
	outcome, err := job.Fill(ctx)
	if err == nil {
		err = outcome.Notice.Sign(holderKey)
	}
	if err == nil {
		_, err = job.Publish(ctx, outcome.Notice)
	}
	return err
}

func (r *interrupted) published() (names []string) {
	r.need(fs.WalkDir(os.DirFS(r.archive), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

// repeat checks that nothing looks finished, and that one more run leaves what a whole one does.
func (r *interrupted) repeat() {
	r.t.Helper()
	if slices.Contains(r.published(), archive.NoticeName) {
		r.t.Fatal("a run that did not end has published its notice")
	}
	r.need(r.run(ctx, r.operator.Net))
	outcome := r.fill(r.job("third"))
	if got := fmt.Sprint(outcome.Copied, outcome.Erased, outcome.Moved, outcome.Diverged, outcome.Notice.Diverged, outcome.Abandoned); got != "3 1 0 0 false [new]" {
		r.t.Errorf("the repeat came to %s", got)
	}
	r.publish("third")
	r.expect("alice", "erased")
	r.expect("bob", secretOf("bob"))
	if answer, err := r.device().Lookup(ctx, []byte("cy")); err != nil || string(answer.Value) != "first" || !answer.Reverted {
		r.t.Errorf("the label that is taken back is %+v, %v", answer, err)
	}
	r.checkOnlyAliceIsErased(r.sealed)
	r.back()
}

func TestARecoveryIsKilledAtEachWriteToTheLog(t *testing.T) {
	r := startInterrupted(t)
	r.killAtEachPut(8, r.run, r.repeat)
}

func TestARecoveryLosesPowerAtEachWriteOfItsProgress(t *testing.T) {
	r := startInterrupted(t)
	for n := 0; ; n++ {
		r.state.FailFrom(sim.Write|sim.Sync, n)
		err, struck := r.run(ctx, r.operator.Net), r.state.Struck()
		if r.state.Mend(); struck != (err != nil) || !struck && n == 0 {
			t.Fatalf("operation %d: it failed: %v, and the run gave %v", n, struck, err)
		} else if !struck {
			return
		}
		r.state.PowerCut()
		r.repeat()
	}
}

func TestARecoveryFailsAtEachFileOfTheArchive(t *testing.T) {
	r := startInterrupted(t)
	r.need(r.run(ctx, r.operator.Net))
	whole := r.published()
	for _, name := range whole {
		r.back()
		obstacle := filepath.Join(r.archive, name+".part")
		r.need(os.MkdirAll(filepath.Join(obstacle, "obstacle"), 0o755))
		if r.run(ctx, r.operator.Net) == nil || slices.Contains(r.published(), archive.NoticeName) {
			t.Errorf("without %s it looks finished", name)
		}
		r.need(os.RemoveAll(obstacle))
		if r.need(r.run(ctx, r.operator.Net)); !slices.Equal(r.published(), whole) {
			t.Errorf("after a failure at %s the repeat left %q, want %q", name, r.published(), whole)
		}
	}
}
