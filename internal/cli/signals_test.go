package cli_test

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

// A node logs as it starts and as it stops, so one that stops in good order has got past both.
func TestANodeOutlivesAHangUpAndItsLogsReader(t *testing.T) {
	for name, spoil := range map[string]func(reader, writer *os.File){
		"has gone": func(reader, _ *os.File) { reader.Close() },
		"has stopped": func(_, writer *os.File) {
			_ = writer.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = writer.Write(bytes.Repeat([]byte("x"), 1<<20)) // fills the pipe
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, err := local.Prepare(t.TempDir(), local.Shape{Cells: 1, Sequencers: 1})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			reader, writer, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer reader.Close()
			spoil(reader, writer)
			mover := c.Layout().Logs[0].Movers[0].Name
			node := exec.CommandContext(t.Context(), "keyferry", "node", "--dir", deploy.NodeFolder(c.Dir, mover))
			node.Stderr = writer
			if err := node.Start(); err != nil {
				t.Fatal(err)
			}
			writer.Close()
			for began := time.Now(); c.PID(mover) == 0 && time.Since(began) < time.Minute; {
				time.Sleep(10 * time.Millisecond)
			}
			_ = node.Process.Signal(syscall.SIGHUP)
			_ = node.Process.Signal(syscall.SIGTERM)
			hung := time.AfterFunc(time.Minute, func() { _ = node.Process.Kill() })
			defer hung.Stop()
			if err := node.Wait(); err != nil {
				t.Errorf("the node ended with %v", err)
			}
		})
	}
}
