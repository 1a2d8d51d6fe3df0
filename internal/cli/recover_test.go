package cli_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// These are the drills of a recovery, one for each cause. They run real nodes, the real command, and
// phones that start from public.json. Each ends by checking what every phone is told, that it is told
// nothing else, and that it can look up and update.

const drillAccounts = 200

type recoveryDrill struct {
	*testing.T
	dir    string
	bundle []byte              // as the app shipped it before anything went wrong
	seen   map[kt.Hash]kt.Size // the greatest head of each log that any phone has had
}

func startRecoveryDrill(t *testing.T, flags ...string) *recoveryDrill {
	t.Parallel()
	work := t.TempDir()
	t.Cleanup(func() { stopClusters(t, work, "cluster") })
	d := &recoveryDrill{T: t, dir: filepath.Join(work, "cluster"), seen: map[kt.Hash]kt.Size{}}
	d.run(0, append([]string{"up", "--sequencers=1", "--cells=1", "--replicas=2", "--partition-bits=4", "--period=100ms", "--lease=500ms"}, flags...)...)
	var accounts bytes.Buffer
	for i := range drillAccounts {
		fmt.Fprintf(&accounts, "{\"label\": \"account-%d\", \"value\": %q}\n", i, base64.StdEncoding.EncodeToString(fmt.Append(nil, "imported key ", i)))
	}
	d.must(os.WriteFile(d.path("accounts"), accounts.Bytes(), 0o600))
	d.run(0, "import", d.path("accounts"))
	d.bundle = d.read(deploy.PublicFile)
	return d
}

func (d *recoveryDrill) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *recoveryDrill) path(name string) string { return filepath.Join(d.dir, name) }

func (d *recoveryDrill) read(name string) []byte {
	d.Helper()
	content, err := os.ReadFile(d.path(name))
	d.must(err)
	return content
}

func (d *recoveryDrill) exec(code int, args ...string) string {
	d.Helper()
	cmd := exec.CommandContext(d.Context(), "keyferry", args...)
	cmd.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		d.Fatalf("keyferry %v: exit code %d, want %d\n%s", args, cmd.ProcessState.ExitCode(), code, out)
	}
	return string(out)
}

func (d *recoveryDrill) run(code int, args ...string) string {
	d.Helper()
	return d.exec(code, append(args, "--dir", d.dir)...)
}

func (d *recoveryDrill) says(code int, why string, args ...string) {
	d.Helper()
	if out := d.run(code, args...); !strings.Contains(out, why) {
		d.Fatalf("keyferry %v does not say %q:\n%s", args, why, out)
	}
}

// each calls a function with the cluster and the name of each node that has a prefix.
func (d *recoveryDrill) each(prefix string, do func(c *local.Cluster, node string) error) {
	d.Helper()
	c, err := local.Open(d.dir)
	d.must(err)
	defer c.Close()
	for _, n := range c.Layout().NodesAndInstances() {
		if strings.HasPrefix(n.Name, prefix) {
			d.must(do(c, n.Name))
		}
	}
}

func (d *recoveryDrill) kill(prefix string) { d.each(prefix, (*local.Cluster).Kill) }

func (d *recoveryDrill) destroy(prefix string) {
	d.kill(prefix)
	d.each(prefix, (*local.Cluster).Wipe)
}

func (d *recoveryDrill) data(node string) string { return deploy.Data(deploy.NodeFolder(d.dir, node)) }

// backUp stops the cluster, copies the old log's data, and starts it again.
func (d *recoveryDrill) backUp() {
	d.run(0, "down")
	d.each("old-", func(_ *local.Cluster, node string) error {
		return os.CopyFS(d.path("backup/"+node), os.DirFS(d.data(node)))
	})
	d.run(0, "up")
}

// restore stops the cluster, and gives some nodes their backups. What they had goes in the folder "replaced".
func (d *recoveryDrill) restore(nodes ...string) {
	d.run(0, "down")
	d.must(os.Mkdir(d.path("replaced"), 0o700))
	for _, node := range nodes {
		d.must(os.Rename(d.data(node), d.path("replaced/"+node)))
		d.must(os.CopyFS(d.data(node), os.DirFS(d.path("backup/"+node))))
	}
}

// drillPhone is a device that owns one label. Its app restarts for every step, so all that it knows is saved.
type drillPhone struct {
	d           *recoveryDrill
	name, label string
	bundle      []byte
}

func (d *recoveryDrill) phone(name, label string) *drillPhone {
	return &drillPhone{d, name, label, d.bundle}
}

func (p *drillPhone) use(step func(ctx context.Context, c *client.Client) error) {
	p.d.Helper()
	folder, err := deploy.Open(p.d.dir)
	p.d.must(err)
	defer folder.Close()
	state, err := client.OpenFile(p.d.path(p.name + ".state"))
	p.d.must(err)
	defer state.Close()
	bundle, err := client.ParseBundle(p.bundle)
	p.d.must(err)
	o := bundle.Options
	o.Storage, o.Tokens, o.ReadPatience = state, folder.ClientOptions().Tokens, 30*time.Second
	c, err := client.New(o)
	p.d.must(err)
	if err := step(p.d.Context(), c); err != nil {
		p.d.Fatalf("%s: %v", p.name, err)
	}
	for _, head := range c.Heads() {
		p.d.awaitReplicas(folder, head)
		p.d.seen[head.Log.ID] = max(p.d.seen[head.Log.ID], head.Size)
	}
}

// awaitReplicas waits until every running replica has a head, so that killing the sequencers cannot lose it.
func (d *recoveryDrill) awaitReplicas(folder *deploy.Folder, head client.Head) {
	for _, log := range folder.Layout().Logs {
		for replicas := log.Replicas(); log.ID() == head.Log.ID && len(replicas) > 0; {
			state, err := protocol.ReplicaStatus.Call(d.Context(), folder.Net(), replicas[0].Name, &rpc.None{}, time.Minute)
			if err != nil || state.Head.Size >= head.Size {
				replicas = replicas[1:]
			}
		}
	}
}

func (p *drillPhone) update(value string) *drillPhone {
	p.d.Helper()
	p.use(func(ctx context.Context, c *client.Client) error {
		current, err := c.Own(ctx, []byte(p.label))
		if err == nil {
			_, err = c.Replace(ctx, current, []byte(value))
		}
		return err
	})
	return p
}

// lookUp asks again if the answer is older than what another phone has seen, as a read may be.
func (p *drillPhone) lookUp(label string) (answer client.Answer) {
	p.d.Helper()
	p.use(func(ctx context.Context, c *client.Client) (err error) {
		for err == nil && answer.Size < max(p.d.seen[answer.Log.ID], 1) {
			answer, err = apptest.DespiteFlag(c.Lookup(ctx, []byte(label)))
		}
		return err
	})
	return answer
}

func (p *drillPhone) sees(label, want string) *drillPhone {
	p.d.Helper()
	answer := p.lookUp(label)
	got := cmp.Or(string(answer.Value), "nothing")
	if answer.Erased {
		got = "erased"
	}
	if answer.Reverted {
		got += ", reverted"
	}
	if got != want {
		p.d.Fatalf("%s sees %s as %q, want %q", p.name, label, got, want)
	}
	return p
}

var caveatNames = map[client.Caveat]string{
	client.CaveatRecovered: "recovered", client.CaveatStolen: "stolen", client.CaveatLost: "lost",
	client.CaveatUnproven: "unproven", client.CaveatRefilled: "refilled", client.CaveatReverted: "reverted ",
}

// isTold monitors, and checks all that the user is shown.
func (p *drillPhone) isTold(want ...string) *drillPhone {
	p.d.Helper()
	p.use(func(ctx context.Context, c *client.Client) error {
		report, err := c.Monitor(ctx)
		var got []string
		for _, change := range report.Changes {
			got = append(got, cmp.Or(caveatNames[change.Caveat], string(change.Caveat), "changed ")+string(change.Label))
		}
		slices.Sort(got)
		if err != nil || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			return fmt.Errorf("told %q, want %q: %w", got, want, err)
		}
		if slices.Contains(want, "lost") && len(c.LostHeads()) == 0 {
			return fmt.Errorf("it kept no evidence of %q", want)
		}
		return c.Acknowledge(ctx, report)
	})
	return p
}

// carryOn checks that each phone can update, is seen by a new one, and has nothing more to be told.
func (d *recoveryDrill) carryOn(phones ...*drillPhone) {
	d.Helper()
	newcomer := d.phone("newcomer", "")
	for _, p := range phones {
		p.update(p.name + " again").isTold()
		newcomer.sees(p.label, p.name+" again")
	}
	newcomer.use(func(ctx context.Context, c *client.Client) error {
		var labels [][]byte
		for i := range drillAccounts {
			labels = append(labels, fmt.Append(nil, "account-", i))
		}
		results, err := c.Sync(ctx, labels)
		for i, result := range results {
			if want := fmt.Sprint("imported key ", i); err == nil && string(result.Value) != want {
				return fmt.Errorf("%s is %q, want %q", result.Label, result.Value, want)
			}
		}
		return err
	})
}

// moveHalf returns the owners of a label that has stayed and of one that has moved. Each has the value "1".
func (d *recoveryDrill) moveHalf() (stayer, mover *drillPhone) {
	var owners []*drillPhone
	for i := range 24 {
		owners = append(owners, d.phone(fmt.Sprint("owner", i), fmt.Sprint("owner", i)).update("1"))
	}
	d.run(0, "migrate", "start", "--percent=50")
	d.run(0, "migrate", "wait")
	in := func(log int) *drillPhone {
		return owners[slices.IndexFunc(owners, func(p *drillPhone) bool { return d.phone("scout", "").lookUp(p.label).Log.Index == log })]
	}
	return in(0), in(1)
}

// givingUpLaterHeads requires a recovery to be refused for ending before its witnesses, and adds the flag that the refusal offers.
func (d *recoveryDrill) givingUpLaterHeads(args ...string) []string {
	d.Helper()
	_, head, offered := strings.Cut(d.run(1, args...), "To give those updates up, say --head ")
	if !offered {
		d.Fatalf("keyferry %v offers no head", args)
	}
	return append(args, "--head="+strings.Fields(head)[0])
}

func TestRecoverFromAHaltedLog(t *testing.T) {
	d := startRecoveryDrill(t)
	sleeper := d.phone("sleeper", "sam").update("1").sees("alice", "nothing")
	alice, leaver := d.phone("alice", "alice").update("1"), d.phone("leaver", "leaver").update("1")
	d.backUp()
	alice.update("2")
	joiner := d.phone("joiner", "joe").update("1")
	contact := d.phone("contact", "carol").sees("alice", "2").sees("joe", "1").sees("sam", "1")
	bystander := d.phone("bystander", "bob").sees("sam", "1")
	d.run(0, "erase", "leaver")
	d.says(1, "is working", "recover")

	d.restore("old-seq-1", "old-a-1", "old-a-2") // the witness knows better
	d.says(1, "has halted", "up")
	d.says(1, "no sound copy", "recover", "--head=old=999999")
	d.says(1, "no sound copy", "recover", "--head=old=2:"+strings.Repeat("ab", 32))
	d.says(1, "no sound copy", "recover", "--copy=old="+d.data("old-a-1"))
	d.says(1, "did not sign", "recover", "--copy=old="+d.data("old-a-1"), "--copy=old="+d.copyOfNew())
	d.run(0, d.givingUpLaterHeads("recover")...)
	d.run(0, "recover")

	sleeper.isTold("recovered")
	alice.isTold("recovered", "lost", "reverted alice")
	joiner.isTold("recovered", "lost", "reverted joe")
	leaver.isTold("recovered", "changed leaver").sees("leaver", "erased")
	contact.sees("alice", "1, reverted").sees("sam", "1").isTold("recovered", "lost", "reverted alice", "reverted joe").sees("alice", "1, reverted")
	bystander.isTold("recovered", "lost")
	d.carryOn(sleeper, alice, joiner, contact, bystander)

	d.run(0, "down")
	d.run(0, "up")
	d.says(0, "in the new log", "lookup", "--device=cli", "alice")
	d.run(0, "erase", "joe")
}

// copyOfNew returns a stopped replica's data that belongs to another log than the old one.
func (d *recoveryDrill) copyOfNew() string {
	d.kill("new-a-2")
	d.must(os.CopyFS(d.path("foreign"), os.DirFS(d.data("new-a-2"))))
	return d.path("foreign")
}

func TestANamedCopyOnWhichANodeRunsIsRefused(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("old-")
	d.says(1, "is in use by process", "recover", "--copy=old="+d.data("old-a-1"), "--copy=old="+d.data("old-a-2"), "--copy=old="+d.data("new-a-1"))
}

func TestStatusSaysThatARecoveryHasLeftALog(t *testing.T) {
	d, earlier := startRecoveryDrill(t), &recoveryDrill{T: t, dir: t.TempDir()}
	d.must(os.CopyFS(earlier.path("config"), os.DirFS(d.path("config"))))
	d.kill("old-")
	d.run(0, "recover")
	earlier.says(3, "a recovery has left it", "status")
	earlier.statusSaysOnly("Start none of its nodes.", "start the node again")
}

func TestRecoverFromAFork(t *testing.T) {
	d := startRecoveryDrill(t, "--audited")
	d.backUp()
	kept := d.phone("kept", "kim").update("1")
	head := kept.lookUp("kim").Head
	d.restore("old-seq-1", "old-a-1", "old-a-2", "old-witness-1")
	d.run(0, "up", "--vouch")
	clear(d.seen)
	stray := d.phone("stray", "sue").update("1")
	d.kill("old-")

	args := []string{"recover"}
	for _, node := range []string{"old-a-1", "old-a-2"} {
		args = append(args, "--copy=old="+d.data(node), "--copy=old="+d.path("replaced/"+node))
	}
	d.says(1, "has forked", args...)
	d.run(0, append(args, fmt.Sprintf("--head=old=%d:%x", head.Size, head.Root))...)
	d.carryOn(kept.isTold("recovered"), stray.isTold("recovered", "lost", "reverted sue"))
}

// The new log has copies that are later than the chosen head, so even a phone that lost nothing compares.
func TestRecoverAtAHeadFromBeforeTheMove(t *testing.T) {
	d := startRecoveryDrill(t)
	alice := d.phone("alice", "alice").update("1")
	contact := d.phone("contact", "carol")
	head := contact.lookUp("alice").Head
	alice.update("2")
	d.run(0, "migrate", "start")
	d.run(0, "migrate", "wait")
	d.kill("old-")
	d.says(0, `"diverged":1,`, "recover", "--json", fmt.Sprint("--head=old=", head.Size))
	d.carryOn(alice.isTold("recovered", "lost"), contact.isTold("recovered", "reverted alice").sees("alice", "2, reverted"))
}

func TestRecoverFromLostSequencersMidMove(t *testing.T) {
	d := startRecoveryDrill(t)
	sleeper := d.phone("sleeper", "sam").update("1")
	stayer, mover := d.moveHalf()
	mover.update("2")
	contact := d.phone("contact", "carol").sees(stayer.label, "1").sees(mover.label, "2")
	d.destroy("old-seq")
	d.run(0, "recover")

	for _, p := range []*drillPhone{sleeper, stayer, mover, contact} {
		p.isTold("recovered").sees(stayer.label, "1").sees(mover.label, "2")
	}
	d.carryOn(sleeper, stayer, mover, contact)
}

func TestRecoverFromAStolenKey(t *testing.T) {
	d := startRecoveryDrill(t)
	sleeper, alice := d.phone("sleeper", "sam").update("1"), d.phone("alice", "alice").update("1")
	trusted := alice.lookUp("alice").Head
	// The thief is played by the cluster itself. He forges a key, and seals the log into a successor of his own.
	d.run(0, "update", "--device=thief", "alice", "forged")
	d.run(0, "migrate", "start")
	d.run(0, "migrate", "wait")
	d.run(0, "migrate", "seal")
	victim := d.phone("victim", "vic").update("1").sees("alice", "forged").isTold()
	victim.use(func(_ context.Context, c *client.Client) error {
		if c.Logs()[0].History != client.HistoryClosed {
			return fmt.Errorf("it has not closed the old log: %v", c.Logs())
		}
		return nil
	})

	d.says(2, "needs --head", "recover", "--stolen")
	d.says(1, "no head of size", "recover", "--stolen", "--head=old=999999", "--dry-run")
	d.says(1, "already taken over", "recover", "--stolen", "--head=old=999999")
	d.each("old-", func(c *local.Cluster, node string) error { return c.WaitReady(t.Context(), node) })
	d.run(0, "recover", "--stolen", "--to=log3", "--lost=new", fmt.Sprintf("--head=old=%d:%x", trusted.Size, trusted.Root))
	sleeper.isTold("stolen", "refilled")
	alice.isTold("stolen", "refilled")
	victim.sees("alice", "1, reverted").isTold("stolen", "refilled", "lost", "lost", "reverted alice", "reverted vic")
	d.carryOn(sleeper, alice, victim)
}

func TestRecoverFromADeadSuccessor(t *testing.T) {
	for name, whole := range map[string]bool{"with a copy": false, "lost whole": true} {
		t.Run(name, func(t *testing.T) {
			d := startRecoveryDrill(t)
			stayer, mover := d.moveHalf()
			mover.update("current")
			contact := d.phone("contact", "carol").sees(mover.label, "current")
			d.destroy("new-seq")
			if whole {
				d.destroy("new-")
				d.says(1, "--lost", "recover", "--to=log3")
				d.run(0, "recover", "--lost=new")
				d.phone("stranger", "").isTold("refilled")
				stayer.isTold("recovered", "refilled")
				mover.isTold("recovered", "refilled", "lost", "reverted "+mover.label)
				contact.sees(mover.label, "1, reverted").isTold("recovered", "refilled", "lost", "reverted "+mover.label)
			} else {
				d.run(0, "recover", "--to=log3")
				for _, p := range []*drillPhone{stayer, mover, contact} {
					p.isTold("recovered").sees(mover.label, "current")
				}
			}
			d.carryOn(stayer, mover, contact)
		})
	}
}

// The sealed log keeps its erasures and its cohorts in the log after it, which dies.
func TestRecoveryCarriesASealedLogsRecords(t *testing.T) {
	d := startRecoveryDrill(t)
	sleeper := d.phone("sleeper", "sam").update("1")
	d.phone("leaver", "leaver").update("personal")
	d.must(os.WriteFile(d.path("roster"), []byte(d.run(0, "cohort", "key", "--device=cli")), 0o600))
	d.run(0, "cohort", "enrol", "phones", d.path("roster"))
	d.run(0, "migrate", "start")
	d.run(0, "migrate", "wait")
	d.run(0, "migrate", "seal")
	d.run(0, "monitor", "--device=cli")
	d.backUp()
	d.run(0, "erase", "leaver")
	d.must(os.RemoveAll(d.path("erasures"))) // so that only the log's record tells of it
	d.destroy("new-seq")
	d.run(0, "recover", "--to=log3")

	d.restore("old-a-1", "old-a-2")
	d.each("registrar", (*local.Cluster).Wipe)
	d.run(0, "up")
	var unaware map[string]any
	d.must(json.Unmarshal(d.bundle, &unaware))
	delete(unaware, "recovery")
	reader := d.phone("reader", "")
	reader.bundle, _ = json.Marshal(unaware)
	reader.use(func(ctx context.Context, c *client.Client) error {
		if answer, err := c.LookupVersion(ctx, 0, []byte("leaver"), 0); !errors.Is(err, client.ErrErased) {
			return fmt.Errorf("the sealed log shows %q: %w", answer.Value, err)
		}
		return nil
	})
	d.says(0, `"closed":1`, "cohort", "list", "--log=old", "--json")
	d.run(3, "cohort", "freeze", "--log=old") // the backup may lack a cohort, and the registrar's disk is gone
	d.run(0, "cohort", "freeze", "--log=old", "--cohorts=1")
	d.run(0, "receipt", "record", "--log=old")
	d.run(0, "receipt", "verify", "--log=old")
	d.run(0, "retire", "--log=old")
	sleeper.isTold("recovered").sees("leaver", "erased")
	d.carryOn(sleeper)
}

func TestACohortThatABackupLacksIsFrozenAfterARecovery(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "migrate", "start")
	d.run(0, "migrate", "wait")
	d.run(0, "migrate", "seal")
	args := []string{"recover", "--to=log3"}
	d.each("new-a", func(c *local.Cluster, node string) error {
		args = append(args, "--copy=new="+d.path("backup/"+node))
		return errors.Join(c.Stop(t.Context(), node), os.CopyFS(d.path("backup/"+node), os.DirFS(d.data(node))))
	})
	d.run(0, "up")
	d.must(os.WriteFile(d.path("roster"), []byte(d.run(0, "cohort", "key", "--device=cli")), 0o600))
	d.run(0, "cohort", "enrol", "late", d.path("roster"))
	d.kill("new-")
	d.run(0, d.givingUpLaterHeads(args...)...)
	d.eventually("late", func() string {
		said, _ := exec.CommandContext(t.Context(), "keyferry", "cohort", "freeze", "--log=old", "--cohorts=1", "--dir", d.dir).CombinedOutput()
		return string(said)
	})
	d.each("registrar", (*local.Cluster).Kill)
	d.each("registrar", (*local.Cluster).Wipe)
	d.run(0, "up")
	d.says(0, "late", "cohort", "list", "--log=old")
}

func TestAnInterruptedRecoveryGoesOnFromASoundCopy(t *testing.T) {
	d := startRecoveryDrill(t)
	alice := d.phone("alice", "alice").update("1")
	d.kill("old-")
	folder, err := deploy.Open(d.dir)
	d.must(err)
	defer folder.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	op := operator.Operator{Host: host.OS{}, Net: folder.Net(), Layout: folder.Layout}
	job := recovery.Recovery{
		Operator: op, Unwitnessed: true, Target: folder.Layout().Log("new"),
		Copies:     map[string][]recovery.Copy{"old": {{Disk: host.Dir(d.data("old-a-1"))}, {Disk: host.Dir(d.data("old-a-2"))}}},
		ErasureLog: folder.ErasureLog(op), Archive: d.path(deploy.ArchiveDir), State: host.Dir(d.path(deploy.RecoveryDir)), SaveEvery: drillAccounts / 10,
		Progress: func(step string, done, _ uint64) {
			if strings.HasPrefix(step, "copying") && done > drillAccounts/2 {
				interrupt()
			}
		},
	}
	var head recovery.Head
	_, err = job.Preview(ctx, true)
	_, offered, _ := strings.Cut(fmt.Sprint(err), "--head old=")
	_, err = fmt.Sscanf(offered, "%d:", &head.Size)
	d.must(err)
	job.Heads = map[string]recovery.Head{"old": head}
	if _, err := job.Fill(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first attempt ended with %v", err)
	}
	alice.staysPut()

	d.must(os.CopyFS(d.path("damaged"), os.DirFS(d.data("old-a-2"))))
	d.must(os.Remove(d.path("damaged/store")))
	copies := []string{"recover", "--json", "--copy=old=" + d.path("damaged"), "--copy=old=" + d.data("old-a-1")}
	d.says(1, "did not finish", copies...)
	copies = append(copies, "--copy=old="+d.data("old-a-2"))
	d.says(1, "cannot be read", copies...)
	d.says(0, fmt.Sprintf(`"copied":%d,`, drillAccounts+1), slices.Delete(copies, 2, 3)...)
	d.carryOn(alice.isTold("recovered"))
}

func TestANoticeNeedsTheOfflineKeysOrTheApp(t *testing.T) {
	d := startRecoveryDrill(t)
	earlier := d.phone("earlier", "erin").update("1") // its app ships other keys
	trust := []string{"notice", "trust", "--threshold=2"}
	for _, holder := range []string{"a", "b", "c"} {
		trust = append(trust, strings.TrimSpace(d.exec(0, "notice", "keygen", d.path(holder+".key"))))
	}
	d.exec(1, "notice", "keygen", d.path("a.key"))
	d.says(2, "listed twice", append(trust, trust[3])...)
	d.run(0, trust...)
	d.bundle = d.read(deploy.PublicFile)
	alice := d.phone("alice", "alice").update("1")
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml"))) // so the command takes the nodes to be on other machines
	d.says(1, "old-seq-1 is running", "recover", "--lost=old")
	d.must(os.Rename(d.path("hidden.toml"), d.path("local.toml")))
	for _, nodes := range []string{"old-seq-", "old-a-"} { // the manual leaves the witnesses running
		d.kill(nodes)
	}
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml")))
	defer os.Rename(d.path("hidden.toml"), d.path("local.toml")) // for the nodes to be stopped

	const notice = "recovery/new.notice"
	d.says(3, "0 of the 2 signatures", "recover")
	d.exec(0, "notice", "sign", "--key", d.path("a.key"), d.path(notice))
	d.exec(0, "notice", "sign", "--key", d.path("a.key"), d.path(notice))
	progress, _ := filepath.Glob(d.path("recovery/*.progress"))
	d.must(os.Rename(progress[0], d.path("progress")))
	d.says(1, "partly filled from other heads", "recover", "--head=old=2")
	d.must(os.Rename(d.path("progress"), progress[0]))
	if out := d.run(3, "recover"); !strings.Contains(out, "1 of the 2 signatures") || !strings.Contains(out, "Signatures: 1.") {
		t.Fatalf("recover does not count the one signature:\n%s", out)
	}
	d.must(os.WriteFile(d.path("archive/"+archive.NoticeName), d.read(notice), 0o600))
	alice.staysPut()

	d.exec(0, "notice", "sign", "--key", d.path("c.key"), d.path(notice))
	d.says(3, "for another", "recover") // the command cannot tell a log that is off from one that is cut off
	d.says(2, "no log called", "recover", "--is-off=older")
	d.run(0, "recover", "--is-off=old")
	alice.isTold("recovered")
	earlier.staysPut()
	earlier.bundle = d.read(deploy.PublicFile)
	earlier.isTold("recovered")
	d.carryOn(alice, earlier)
}

// staysPut checks that a phone does not leave the dead log.
func (p *drillPhone) staysPut() {
	p.d.Helper()
	p.use(func(ctx context.Context, c *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		defer cancel()
		before := c.Logs()[0].Log
		if answer, err := c.Lookup(ctx, []byte(p.label)); err == nil || c.Logs()[0].Log != before {
			return fmt.Errorf("it has left for %v, and sees %q", c.Logs()[0].Log, answer.Value)
		}
		return nil
	})
}
