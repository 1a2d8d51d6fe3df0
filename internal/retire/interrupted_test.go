package retire_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/receipt"
)

func filesIn(dir string) (names []string) {
	fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// failAtEachFile has a step fail at each file that it leaves, in a new cluster each. The repeat must leave them all.
func failAtEachFile(t *testing.T, start func() *cluster, step func(*cluster, string) error, done func(*cluster, string) bool) {
	whole, c := t.TempDir(), start()
	c.must(step(c, whole))
	for _, name := range filesIn(whole) {
		dir, c := t.TempDir(), start()
		c.must(os.MkdirAll(filepath.Join(dir, name, "obstacle"), 0o755))
		if step(c, dir) == nil || done(c, dir) {
			t.Errorf("without %s it looks finished", name)
		}
		c.must(errors.Join(os.RemoveAll(filepath.Join(dir, name)), step(c, dir)))
		if !done(c, dir) || !slices.Equal(filesIn(dir), filesIn(whole)) {
			t.Errorf("after a failure at %s the repeat left %q", name, filesIn(dir))
		}
	}
}

func TestAnInterruptedRecordIsFinishedByItsRepeat(t *testing.T) {
	failAtEachFile(t, func() *cluster {
		c := newCluster(t, 1, "old", "new")
		c.seal("old")
		c.must(errors.Join(c.enrol("phones", 2), c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost"), c.send(c.statement("phones", 0))))
		return c
	}, func(c *cluster, dir string) error {
		_, err := c.Record(c.ctx, "old", dir)
		return err
	}, func(c *cluster, dir string) bool {
		_, err := receipt.Verify(os.DirFS(dir), c.configs(), nil)
		return err == nil
	})
}

func TestALogHasRetiredOnlyOnceItsWholeArchiveIsWritten(t *testing.T) {
	failAtEachFile(t, func() *cluster { return partlyClosed(t, "old", "new") },
		func(c *cluster, dir string) error { return c.Retire(c.ctx, "old", dir) },
		func(c *cluster, _ string) bool {
			status, err := c.Status(c.ctx, "old")
			c.must(err)
			return status.Retired
		})
}

func TestEachCommandOfARetirementIsKilledAtEachWrite(t *testing.T) {
	c, dir := newCluster(t, 1, "old", "new"), t.TempDir()
	c.seal("old")
	writes := []string{protocol.Upload.Name, protocol.Enrol.Name, protocol.Except.Name, protocol.Freeze.Name, protocol.Draft.Name, protocol.Put.Name}
	killAndRepeat := func(name string, command func(context.Context, retire.Operator) error, done func(*retire.Status) bool) {
		looksDone := func() bool {
			status, err := c.Status(c.ctx, "old")
			c.must(err)
			return done(status)
		}
		var looked []bool
		kills, err := c.world.KillAtEachWrite(writes, func(ctx context.Context, net rpc.Network) error {
			o := c.Operator
			o.Net = net
			return command(ctx, o)
		}, func(err error) {
			if looked = append(looked, looksDone()); err == nil {
				t.Errorf("%s was killed, and reported success", name)
			}
		})
		if err != nil || kills == 0 || !looksDone() || slices.Contains(looked[:kills-1], true) {
			t.Fatalf("%s ended with %v. After each kill, it looked done: %v", name, err, looked)
		}
	}
	killAndRepeat("enrol", func(ctx context.Context, o retire.Operator) error {
		_, err := o.Enrol(ctx, "old", "phones", retire.Keys(roster("phones", 2)))
		return err
	}, func(s *retire.Status) bool { return len(s.Cohorts) == 1 && s.Cohorts[0].Devices == 2 })
	killAndRepeat("except", func(ctx context.Context, o retire.Operator) error { return o.Except(ctx, "old", "phones", "lost") },
		func(s *retire.Status) bool { return s.Cohorts[0].Exception == "lost" })
	killAndRepeat("freeze", func(ctx context.Context, o retire.Operator) error { return o.FreezeExactly(ctx, "old", 1) },
		func(s *retire.Status) bool { return s.Frozen })
	c.must(c.send(c.statement("phones", 0)))
	killAndRepeat("record", func(ctx context.Context, o retire.Operator) error {
		_, err := o.Record(ctx, "old", dir)
		return err
	}, func(s *retire.Status) bool { return s.Recorded })
	if recorded, err := receipt.Verify(os.DirFS(dir), c.configs(), nil); err != nil || recorded.Closed(0) != 1 {
		t.Errorf("the folder gave %v", err)
	}
	killAndRepeat("retire", func(ctx context.Context, o retire.Operator) error { return o.Retire(ctx, "old", t.TempDir()) },
		func(s *retire.Status) bool { return s.Retired })
}
