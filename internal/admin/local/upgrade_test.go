package local_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var (
	testUpgrade = flag.Bool("upgrade", false, "roll another build through a cluster under load")
	upgradeFrom = flag.String("from", "", "the last release's `program`, to upgrade to this tree; by default this tree is upgraded to an imagined next release")
)

// nextRelease makes every change to the calls that internal/transport/protocol/README.md allows, and makes it to every call:
// a further field in each request and answer, a new call that is tried first, and a newer protocol on offer.
var nextRelease = map[string][]string{
	"method.go": {
		`return wire.Append(out, m), nil`, `return append(wire.Append(out, m), "a field that is new"...), nil`,
		`return json.Marshal(v)`, `text, err := json.Marshal(v)
			if len(text) > 2 && text[0] == '{' {
				text = append([]byte("{\"new\":[1],"), text[1:]...)
			}
			return text, err`,
		`answer, err := net.Call(ctx, node, m.Name, request, limit)`, `added := Method[Q, A]{Name: m.Name + "-next"}
			answer, err := net.Call(ctx, node, added.Name, request, limit)
			if added.Unknown(err) {
				answer, err = net.Call(ctx, node, m.Name, request, limit)
			}`,
		`mux.routes.Store(m.Name, route{`, `defer func() { r, _ := mux.routes.Load(m.Name); mux.routes.Store(m.Name+"-next", r) }()
			mux.routes.Store(m.Name, route{`,
	},
	"stream.go": {`[]string{protocolName, unsharedProtocol}`, `[]string{"keyferry-rpc/next", protocolName}`},
}

// build compiles keyferry with some replacements in the files of package rpc.
func build(t *testing.T, changes map[string][]string) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for name, pairs := range changes {
		path := must(filepath.Abs(filepath.Join("../../transport/rpc", name)))
		text := string(must(os.ReadFile(path)))
		for pair := range slices.Chunk(pairs, 2) {
			if strings.Count(text, pair[0]) != 1 {
				t.Fatalf("%s no longer has %q exactly once", name, pair[0])
			}
			text = strings.Replace(text, pair[0], pair[1], 1)
		}
		replaced[path] = filepath.Join(dir, name)
		must(0, os.WriteFile(replaced[path], []byte(text), 0o600))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "keyferry")
	must(0, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	execute(t, "go", "build", "-overlay", overlay, "-o", program, "keyferry.example/keyferry/cmd/keyferry")
	return program
}

func execute(t *testing.T, program string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
}

// TestRollingUpgrade replaces every node, and then puts the earlier build back, in the middle of a move and after the seal.
// No phone may see an error, with the patience that it has by default. Some calls are made only as a node starts,
// so it takes both orders to start each build's servers beside each build's sequencers.
func TestRollingUpgrade(t *testing.T) {
	if !*testUpgrade {
		t.Skip("run it with make test-upgrade")
	}
	earlier, later := *upgradeFrom, build(t, nil)
	if earlier == "" {
		earlier, later = later, build(t, nextRelease)
	}
	r := startWith(t, earlier)
	stop := r.keepBusy(16)
	defer stop()
	sequencersFirst, sequencersLast := r.orders()

	op := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(op.Start(t.Context(), "old", operator.Pace{Rate: 40}))
	r.roll(later, earlier, sequencersLast)
	r.roll(earlier, later, sequencersLast)
	r.roll(later, earlier, sequencersFirst)
	r.operate(later)
	moved := must(op.Progress(t.Context(), "old")).Moved
	for began := time.Now(); must(op.Progress(t.Context(), "old")).Moved < moved+200; time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			t.Fatal("the move has not gone on after the upgrade")
		}
	}
	r.roll(earlier, later, sequencersFirst)
	if p := must(op.Progress(t.Context(), "old")); p.Moved == 0 || p.Done {
		t.Errorf("the rolls ended with %d of %d labels moved, which is not the middle of a move", p.Moved, p.Total)
	}
	r.roll(later, earlier, sequencersLast)
	r.must(op.Start(t.Context(), "old", operator.Pace{Rate: operator.DefaultRate}))
	must(op.Await(t.Context(), "old", func(operator.Progress) {}))
	stop()

	// The later build ends the log, and the earlier one must serve what that leaves.
	r.command(later, "migrate", "seal", "--now")
	r.command(later, "erase", "erased-after-the-seal")
	r.command(later, "monitor", "--device=closer")
	r.roll(earlier, later, sequencersFirst)
	record := []string{"receipt", "record", "--override=a test cannot wait for the window"}
	for _, args := range [][]string{{"cohort", "freeze"}, record, {"receipt", "verify"}, {"retire"}} {
		r.command(earlier, args...)
	}

	// The later build must also run what the earlier one has retired.
	r.roll(later, earlier, sequencersLast)
	r.command(later, "update", "--device=newcomer", "signed-up-after-the-upgrade", "key")
	r.shareLookups(later)

	phone := r.phone()
	for _, label := range erased {
		if found, err := phone.Lookup(t.Context(), []byte(label)); err != nil || !found.Erased {
			t.Errorf("%s is %q (%v)", label, found.Value, err)
		}
	}
	for i := range idleAccounts {
		found, err := phone.Lookup(t.Context(), fmt.Append(nil, "idle-", i))
		if err != nil || string(found.Value) != "key" || found.Log.Index != 1 {
			t.Fatalf("after the move, account %d is %q in log %d (%v)", i, found.Value, found.Log.Index, err)
		}
	}
}

// sharingFile writes a copy of the cluster file that has two shared lookup servers too.
func (r *rig) sharingFile() string {
	spec, path := must(deploy.ReadSpec(filepath.Join(r.Dir, "cluster.toml"))), filepath.Join(r.Dir, "sharing.toml")
	spec.Lookups = replicas("lookup-1", "lookup-2")
	for _, n := range spec.Lookups {
		n.Address, n.Public = must(local.ReserveAddress(r.TempDir())), must(local.ReserveAddress(r.TempDir()))
	}
	r.must(deploy.WriteSpec(path, spec))
	return path
}

// shareLookups replaces each log's own lookup servers as internal/node/README.md says, while a phone looks up.
func (r *rig) shareLookups(program string) {
	r.alice = r.phone()
	r.update()
	path, own := r.sharingFile(), layout.Names(slices.Concat(r.Layout().Logs[0].Lookups, r.Layout().Logs[1].Lookups))
	r.underLoad(func() {
		r.command(program, "init", path)
		r.settle()
		spec := must(deploy.ReadSpec(path))
		spec.Logs[0].Lookups, spec.Logs[1].Lookups = nil, nil
		r.must(deploy.WriteSpec(path, spec))
		r.command(program, "init", path)
		r.settle()
		r.must(r.Stop(r.Context(), own...))
		r.update()
	})
	r.command(program, "status")
}

var erased = []string{"erased-in-the-move", "erased-after-the-seal", "erased-while-absent"}

// operate does what an operator does after an upgrade, so that every role holds something that a program wrote.
func (r *rig) operate(program string) {
	r.command(program, "init", filepath.Join(r.Dir, "cluster.toml"))
	recoveryKey := must(exec.CommandContext(r.Context(), program, "notice", "keygen", filepath.Join(r.Dir, "recovery.key")).Output())
	r.command(program, "notice", "trust", "--threshold=1", string(recoveryKey))
	for _, label := range erased[:2] {
		r.command(program, "update", "--device=leaver", label, "key")
	}
	r.command(program, "erase", erased[0])
	r.command(program, "erase", erased[2], "--including-unknown")
	roster := must(exec.CommandContext(r.Context(), program, "cohort", "key", "--device=closer", "--dir", r.Dir).Output())
	r.must(os.WriteFile(filepath.Join(r.Dir, "roster"), roster, 0o600))
	r.command(program, "cohort", "enrol", "phones", filepath.Join(r.Dir, "roster"))
}

func (r *rig) command(program string, args ...string) {
	r.Helper()
	execute(r.T, program, append(args, "--dir", r.Dir)...)
}

// idleAccounts keep the move going for ten minutes, which outlasts the rolls.
const idleAccounts = 24_000

// startWith has a program make a deployment with every role, run it and import some accounts.
func startWith(t *testing.T, program string) *rig {
	shape := local.Shape{Witnesses: 3, Followers: 1, Replicas: 2, Lookups: 2, Unshared: true, PartitionBits: 4, Cores: 2, Period: 200 * time.Millisecond, IdleLease: 6 * time.Second, TokenRate: 1e6, Audited: true, ClosingAuditor: true}
	r := deployWith(t, program, shape)
	dir := r.Dir
	var accounts []byte
	for i := range idleAccounts {
		accounts = fmt.Appendf(accounts, `{"label": "idle-%d", "value_hex": "%x"}`+"\n", i, "key")
	}
	r.must(os.WriteFile(filepath.Join(dir, "accounts.jsonl"), accounts, 0o600))
	execute(t, program, "import", "--dir", dir, filepath.Join(dir, "accounts.jsonl"))
	return r
}

// deployWith has a program make a deployment, and runs it.
func deployWith(t *testing.T, program string, shape local.Shape) *rig {
	spec, draft := shape.Spec(), must(local.Prepare(t.TempDir(), shape)) // for its free ports
	defer draft.Close()
	for _, m := range spec.Members() {
		n := draft.Node(m.Name)
		m.Address, m.Public, m.Metrics = n.Address, n.Public, n.Metrics
	}
	dir := t.TempDir()
	must(0, deploy.AppointAuditors(dir, spec, deploy.Options{}))
	must(0, deploy.WriteSpec(filepath.Join(dir, "cluster.toml"), spec))
	execute(t, program, "init", "--dir", dir, filepath.Join(dir, "cluster.toml"))
	r := &rig{T: t, Cluster: &local.Cluster{Folder: must(deploy.Open(dir)), Program: program}}
	t.Cleanup(r.close)
	r.must(r.Start(t.Context()))
	r.must(r.WaitReady(t.Context()))
	return r
}

// orders returns every node's name, with each log's sequencers before its other nodes, and in the order that the manual advises.
func (r *rig) orders() (sequencersFirst, sequencersLast []string) {
	var sequencers, others []string
	for _, n := range r.Layout().Nodes() {
		if n.Role == layout.Sequencer {
			sequencers = append(sequencers, n.Name)
		} else {
			others = append(others, n.Name)
		}
	}
	return layout.Names(r.Layout().Nodes()), append(others, sequencers...)
}

// roll restarts each node with a program. A log's first sequencer and replica also lose their disks, and so
// copy from the other build, whose commands must go on working too.
func (r *rig) roll(program, other string, order []string) {
	r.Program = program
	version := string(must(exec.CommandContext(r.Context(), program, "version").Output()))
	for _, name := range order {
		r.must(r.Stop(r.Context(), name))
		if strings.HasSuffix(name, "-seq-1") || strings.HasSuffix(name, "-a-1") {
			r.must(r.Wipe(name))
		}
		r.must(r.Start(r.Context(), name))
		r.must(r.WaitReady(r.Context(), name))
		if usage := must(deploy.Vitals.Call(r.Context(), r.Net(), name, &rpc.None{}, time.Minute)); !strings.Contains(version, "keyferry "+usage.Release+"\n") {
			r.Errorf("%s reports the release %q, and its program %s", name, usage.Release, version)
		}
		execute(r.T, other, "status", "--dir", r.Dir)
		execute(r.T, program, "status", "--dir", r.Dir)
	}
}

// keepBusy has each of some owners change its key over and over, monitor it, and look each new one up.
func (r *rig) keepBusy(owners int) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var phones sync.WaitGroup
	updates, monitors, lookups := make([][]time.Duration, owners), make([][]time.Duration, owners), make([][]time.Duration, owners)
	for i := range owners {
		owner, label := must(client.New(r.ClientOptions())), fmt.Append(nil, "busy-", i)
		phones.Go(func() {
			var last client.Answer
			for n := 0; ctx.Err() == nil; n++ {
				value, began := fmt.Append(nil, n), time.Now()
				saved, err := apptest.Save(r.Context(), owner, label, value)
				if err != nil || n > 0 && saved.Log.Index == last.Log.Index && saved.Version != last.Version+1 {
					r.Errorf("update %d of %s followed version %d with %d (%v)", n, label, last.Version, saved.Version, err)
					return
				}
				last, updates[i] = saved, append(updates[i], time.Since(began))
				began = time.Now()
				if report, err := owner.Monitor(r.Context()); err != nil || len(report.Changes) > 0 {
					r.Errorf("after update %d of %s, its owner was told of %v (%v)", n, label, report.Changes, err)
					return
				}
				monitors[i] = append(monitors[i], time.Since(began))
				for range 20 {
					began = time.Now()
					found, err := owner.Clone().Lookup(r.Context(), label)
					if err != nil || string(found.Value) != string(value) {
						r.Errorf("%s is %q, and a lookup gave %q (%v)", label, value, found.Value, err)
						return
					}
					lookups[i] = append(lookups[i], time.Since(began))
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		cancel()
		phones.Wait()
		r.summarise("updates", slices.Concat(updates...))
		r.summarise("monitors", slices.Concat(monitors...))
		r.summarise("lookups", slices.Concat(lookups...))
	})
}

func (r *rig) summarise(what string, times []time.Duration) {
	if len(times) == 0 {
		r.Errorf("there were no %s", what)
		return
	}
	slices.Sort(times)
	r.Logf("%d %s: median %v, 99th percentile %v, slowest %v", len(times), what, times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
}
