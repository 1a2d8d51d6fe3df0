package cli_test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/signer/signertest"
)

// Each command is given a signer that takes the call and never answers. One that ignored the signal would report its time limit.
func TestASignalEndsACommandWhoseSignerHangs(t *testing.T) {
	addLog := func(d *recoveryDrill, socket string) {
		c, err := local.Prepare(d.dir, local.Shape{Logs: 1})
		d.must(err)
		c.Close()
		file := filepath.Join(d.dir, "local.toml")
		spec, err := deploy.ReadSpec(file)
		d.must(err)
		spec.Logs = append(spec.Logs, local.Shape{Logs: 2, NewSigner: socket}.Spec().Logs[1])
		d.must(deploy.WriteSpec(file, spec))
	}
	for name, prepare := range map[string]func(d *recoveryDrill, socket string) []string{
		"init": func(d *recoveryDrill, socket string) []string {
			file := filepath.Join(d.TempDir(), "cluster.toml")
			d.must(os.WriteFile(file, []byte(strings.Replace(oneLogWithASigner, "SOCKET", socket, 1)), 0o600))
			return []string{"init", "--trial", file}
		},
		"the first up": func(_ *recoveryDrill, socket string) []string { return []string{"up", "--new-signer", socket} },
		"a later up":   func(d *recoveryDrill, socket string) []string { addLog(d, socket); return []string{"up"} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, socket := &recoveryDrill{T: t, dir: t.TempDir()}, signertest.Socket(t)
			listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socket})
			d.must(err)
			defer listener.Close()
			var said bytes.Buffer
			cmd := exec.CommandContext(t.Context(), "keyferry", append(prepare(d, socket), "--dir", d.dir)...)
			cmd.Stderr = &said
			d.must(cmd.Start())
			d.must(listener.SetDeadline(time.Now().Add(time.Minute)))
			if call, err := listener.Accept(); err == nil {
				defer call.Close()
			}
			_ = cmd.Process.Signal(syscall.SIGTERM)
			if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != 1 || !strings.Contains(said.String(), "keyferry: interrupted") {
				t.Errorf("it ended with %v, and said:\n%s", cmd.ProcessState, &said)
			}
		})
	}
}

const oneLogWithASigner = `[[log]]
name = "old"
signer = "SOCKET"
sequencers = [{name = "seq", address = "127.0.0.1:1"}]
[[log.cell]]
name = "a"
replicas = [{name = "a-1", address = "127.0.0.1:2", public = "127.0.0.1:3"}]
`
