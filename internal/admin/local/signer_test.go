package local_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/signer/signertest"
	"keyferry.example/keyferry/kt"
)

// keyService is a real one.
type keyService interface {
	// signer returns the command line of a signer that may do what a role needs, less its --socket.
	signer(layout.Role) []string
	// checkHeld fails the test if a name's keys could leave the service.
	checkHeld(name string)
	destroy()
}

// custody is a cluster in which each node that needs a signer has its own.
type custody struct {
	*rig
	program string
	service keyService
	signers map[string]func() // what kills each, by folder
}

const socketName = "s"

// startCustody starts a log with its keys in files, 300 idle accounts and a phone that sleeps.
func startCustody(t *testing.T, program string, service keyService) (*custody, local.Shape) {
	shape := local.Shape{Logs: 1, Witnesses: 3, Lookups: 1, PartitionBits: 2, Cores: 2, Period: 200 * time.Millisecond, IdleLease: 2 * time.Second, TokenRate: 1e6, Program: program}
	c := &custody{&rig{T: t, Cluster: must(local.Up(t.Context(), filepath.Dir(signertest.Socket(t)), shape))}, program, service, map[string]func(){}}
	t.Cleanup(c.close)
	var accounts []byte
	for i := range 300 {
		accounts = fmt.Appendf(accounts, `{"label": "idle-%d", "value_hex": "%x"}`+"\n", i, "key")
	}
	c.must(os.WriteFile(filepath.Join(c.Dir, "accounts.jsonl"), accounts, 0o600))
	c.command(program, "import", filepath.Join(c.Dir, "accounts.jsonl"))
	c.command(program, "update", "--device=sleeper", "sleeper", "key")
	return c, shape
}

// moveIntoService moves from files into a service, through a log there for each suite, and then recovers from the loss of the service.
func moveIntoService(t *testing.T, program string, service keyService, suites ...kt.Suite) {
	c, shape := startCustody(t, program, service)
	stop := c.keepBusy(4)
	defer stop()
	last, recovery := "old", []string{"recover"}
	for _, suite := range suites {
		from := last
		last = c.addLog(shape, suite)
		c.move(from, func() {
			if from == "old" {
				c.failOver(last)
				c.loseSigner(last)
			} else {
				c.loseSigner(from)
				recovery = append(recovery, "--lost", from) // its replicas will be unable to start
			}
		})
	}
	stop()
	c.command(program, "monitor", "--device=sleeper")
	c.command(program, "erase", "idle-0")
	c.searchDisks()

	service.destroy()
	c.eventually("status shows the outage", func() bool { return strings.Contains(c.report().Log(last).Outage, "signer") })
	c.command(program, "lookup", "--device=sleeper", "idle-1")
	c.command(program, append(recovery, "--to", c.NextLog())...)
	must(c.Reload())
	c.command(program, "update", "--device=sleeper", "sleeper", "another key")
	c.command(program, "monitor", "--device=sleeper")
	for i := 0; i < 300; i += 30 {
		var found struct {
			Log   string
			Value []byte
		}
		must(0, json.Unmarshal(must(exec.CommandContext(t.Context(), program, "lookup", "--dir", c.Dir, "--device=newcomer", "--json", fmt.Sprint("idle-", i)).Output()), &found))
		if want := map[bool]string{false: "key"}[i == 0]; string(found.Value) != want || found.Log != c.Layout().Logs[len(suites)+1].Name {
			t.Errorf("after the recovery, account %d is %q in log %q", i, found.Value, found.Log)
		}
	}
	if census := c.report().Logs[len(suites)+1].Census; census.Labels != 305 {
		t.Errorf("the recovered log has %d labels", census.Labels)
	}
}

func (c *custody) report() *status.Report { return status.Collect(c.Context(), c.Net(), c.Layout()) }

func (c *custody) startSigner(folder string, role layout.Role) {
	if c.signers[folder] == nil {
		socket := filepath.Join(folder, socketName)
		c.signers[folder] = background(c.T, append(c.service.signer(role), "--socket", socket)...)
		signertest.Await(c.T, socket)
	}
}

func (c *custody) killSigner(folder string) {
	c.signers[folder]()
	delete(c.signers, folder)
}

// background runs a program until the test ends, or kill is called.
func background(t *testing.T, args ...string) (kill func()) {
	var output bytes.Buffer
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = &output, &output
	must(0, cmd.Start())
	kill = func() {
		cmd.Process.Kill()
		if cmd.Wait(); t.Failed() && output.Len() > 0 {
			t.Logf("%s said:\n%s", args[0], output.Bytes()[max(output.Len()-2000, 0):])
		}
	}
	t.Cleanup(kill)
	return kill
}

// addLog has a signer in the operator's folder only while it makes the keys.
func (c *custody) addLog(shape local.Shape, suite kt.Suite) (name string) {
	shape.Logs, shape.NewSuite, shape.NewSigner = len(c.Layout().Logs)+1, suite, socketName
	logs := shape.Spec().Logs[shape.Logs-2:]
	c.startSigner(c.Dir, layout.Operator)
	c.must(c.Change(func(s *deploy.Spec) {
		s.Logs[len(s.Logs)-1].Movers, s.Logs = logs[0].Movers, append(s.Logs, logs[1])
	}))
	c.killSigner(c.Dir)
	c.startSigners(logs[1].Name)
	c.settle()
	return logs[1].Name
}

func (c *custody) startSigners(name string) {
	log := c.Layout().Log(name)
	for _, n := range slices.Concat(log.Sequencers, log.Replicas(), c.Layout().Lookups) {
		c.startSigner(deploy.NodeFolder(c.Dir, n.Name), n.Role)
	}
}

// move has a fault strike in the middle of a move, and then seals the log.
func (c *custody) move(log string, fault func()) {
	op := operator.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}
	c.must(op.Start(c.Context(), log, operator.Pace{Rate: 5}))
	c.eventually("labels move", func() bool { return must(op.Progress(c.Context(), log)).Moved > 0 })
	fault()
	if must(op.Progress(c.Context(), log)).Done {
		c.Error("the move ended before the fault did")
	}
	c.must(op.Start(c.Context(), log, operator.Pace{Rate: operator.DefaultRate}))
	must(op.Await(c.Context(), log, func(operator.Progress) {}))
	c.command(c.program, "migrate", "seal", "--now")
}

func (c *custody) awaitOtherLeader(log, former string) {
	c.eventually("another sequencer leads", func() bool {
		leader, err := c.Leader(c.Context(), log)
		return err == nil && leader != former
	})
}

func (c *custody) failOver(log string) {
	leader := must(c.Leader(c.Context(), log))
	c.must(c.Kill(leader))
	c.awaitOtherLeader(log, leader)
	c.settle()
}

func (c *custody) loseSigner(log string) {
	leader := must(c.Leader(c.Context(), log))
	c.killSigner(deploy.NodeFolder(c.Dir, leader))
	c.awaitOtherLeader(log, leader)
	if said := fmt.Sprint(c.report().Troubles); !strings.Contains(said, leader+" is having trouble with its signer: no answer") {
		c.Errorf("status says %s", said)
	}
	c.startSigner(deploy.NodeFolder(c.Dir, leader), layout.Sequencer)
	c.settle()
}

// searchDisks looks through every file of the cluster for each log's keys. It must find those of the first log, and no others.
func (c *custody) searchDisks() {
	var disks []byte
	c.must(filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // a running node may have removed it
			disks = append(disks, content...)
		}
		return nil
	}))
	c.startSigner(c.Dir, layout.Operator)
	defer c.killSigner(c.Dir)
	for _, log := range c.Layout().Logs {
		keys, inFiles := must(deploy.ReadKeys(c.Context(), c.Dir, log.Name)), log.Predecessor == ""
		found := map[string]bool{"VRF": holds(disks, keys.VRF[:]), "placement": holds(disks, keys.Placement[:]), "signing": holdsSeedOf(disks, log.Config())}
		if !inFiles {
			c.checkRoles(log)
			c.service.checkHeld(keys.Service.Name)
		}
		if log.Config().Suite == kt.Ed25519MLDSA44 {
			key := c.nodeDir(log.Sequencers[0]).ServiceKey(log)
			found["ML-DSA"] = holds(disks, must(key.Service.Unwrap(c.Context(), key.Name, key.PostQuantum)))
		}
		for kind, isThere := range found {
			if isThere != inFiles {
				c.Errorf("that the disks have the %s key of log %s is %v", kind, log.Name, isThere)
			}
		}
	}
}

func (c *custody) nodeDir(n *layout.Node) *deploy.Folder {
	f := must(deploy.Open(deploy.NodeFolder(c.Dir, n.Name)))
	c.Cleanup(f.Close)
	return f
}

// checkRoles shows that a replica's signer cannot sign, and times a sequencer's.
func (c *custody) checkRoles(log *layout.Log) {
	if _, err := c.nodeDir(log.Replicas()[0]).ServiceKey(log).Sign(c.Context(), []byte("message"), time.Minute); err == nil {
		c.Errorf("a replica of log %s can sign", log.Name)
	}
	key, times := c.nodeDir(log.Sequencers[0]).ServiceKey(log), make([]time.Duration, 100)
	for i := range times {
		began := time.Now()
		must(key.Sign(c.Context(), log.Config().HeadMessage(0, kt.Hash{}), time.Minute))
		times[i] = time.Since(began)
	}
	c.summarise("signatures in "+log.Config().Suite.String(), times)
}

// holds looks for a secret bare, in hexadecimal, and at each alignment in base64.
func holds(disks, secret []byte) bool {
	forms := []string{string(secret), hex.EncodeToString(secret)}
	for skip := range 3 {
		forms = append(forms, base64.StdEncoding.EncodeToString(secret[skip:skip+30]))
	}
	return slices.ContainsFunc(forms, func(form string) bool { return bytes.Contains(disks, []byte(form)) })
}

// holdsSeedOf tries everything that is written as a seed is, since no test can know a key that never leaves its service.
func holdsSeedOf(disks []byte, config *kt.Configuration) bool {
	seeds := map[deploy.Secret]bool{}
	for _, text := range regexp.MustCompile(`"[0-9a-f]{64}"`).FindAll(disks, -1) {
		seeds[deploy.Secret(must(hex.DecodeString(string(text[1:65]))))] = true
	}
	for seed := range seeds {
		if bytes.Equal(kt.NewSigningKey(config.Suite, seed).Public(), config.SignatureKey) {
			return true
		}
	}
	return false
}
