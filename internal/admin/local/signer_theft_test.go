package local_test

import (
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

// recoverFromTheft has a thief write to a log in a service, and then destroy the service. The log is recovered into another.
func recoverFromTheft(t *testing.T, program string, startService func() keyService, suite kt.Suite) {
	c, shape := startCustody(t, program, startService())
	robbed := c.addLog(shape, suite)
	c.move("old", func() {})
	c.command(program, "update", "--device=alice", "alice", "genuine")
	c.command(program, "erase", "idle-0")
	trusted := c.report().Log(robbed).TreeSize
	c.command(program, "update", "--device=thief", "alice", "forged")
	c.says("forged", "lookup", "--device=victim", "alice")
	c.service.destroy()
	for _, folder := range slices.Collect(maps.Keys(c.signers)) {
		c.killSigner(folder)
	}

	for _, kind := range []string{"authority", "token-key"} {
		for _, step := range []deploy.Step{deploy.Add, deploy.Switch, deploy.Drop} {
			c.eventually("a step of the rotation is taken", func() bool {
				return exec.CommandContext(t.Context(), program, "rotate", kind, string(step), "--dir", c.Dir).Run() == nil
			})
		}
	}
	c.service, shape.Logs, shape.NewSuite, shape.NewSigner = startService(), 3, suite, socketName
	target := shape.Spec().Logs[2]
	c.startSigner(c.Dir, layout.Operator)
	c.must(c.Change(func(s *deploy.Spec) { s.Logs = append(s.Logs, target) }))
	c.killSigner(c.Dir)
	c.startSigners(target.Name)
	c.command(program, "recover", "--stolen", fmt.Sprintf("--head=%s=%d", robbed, trusted), "--to", target.Name)
	must(c.Reload())

	for _, device := range []string{"--device=sleeper", "--device=victim"} {
		c.says("a signing key was stolen", "monitor", device)
	}
	for _, device := range []string{"--device=victim", "--device=newcomer"} {
		c.says("genuine", "lookup", "--allow-reverted", device, "alice")
		c.says("was erased", "lookup", device, "idle-0")
		c.says(`"key"`, "lookup", device, "idle-299")
	}
	c.command(program, "update", "--device=sleeper", "sleeper", "another key")
	c.says("another key", "lookup", "--device=victim", "sleeper")
}

// says fails the test unless a command prints a text, whatever its exit code.
func (c *custody) says(text string, args ...string) {
	c.Helper()
	if out, err := exec.CommandContext(c.Context(), c.program, append(args, "--dir", c.Dir)...).CombinedOutput(); !strings.Contains(string(out), text) {
		c.Errorf("%q does not say %q (%v):\n%s", args, text, err, out)
	}
}
