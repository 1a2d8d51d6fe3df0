package local_test

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
	"keyferry.example/keyferry/pipeline"
)

// addNewLog gives a running cluster its second log.
func (r *rig) addNewLog() {
	r.must(r.Change(func(s *deploy.Spec) {
		next := local.Shape{Sequencers: 1, Cells: 1, Cores: 2, PartitionBits: 2, Period: 100 * time.Millisecond, IdleLease: 500 * time.Millisecond}
		s.Logs[0].Movers, s.Logs = replicas("mover"), append(s.Logs, next.Spec().Logs[1])
	}))
	r.settle()
}

// shippedApp starts from the cluster's public.json, and so uses the URLs that phones are given.
func (r *rig) shippedApp() *client.Client {
	o := must(client.ParseBundle(must(os.ReadFile(filepath.Join(r.Dir, deploy.PublicFile))))).Options
	o.Storage, o.Tokens, o.ReadPatience, o.WritePatience = client.NoStorage, r.ClientOptions().Tokens, time.Minute, time.Minute
	return must(client.New(o))
}

func (r *rig) readyz(server, path string) bool {
	response := must(http.Get("http://" + r.Node(server).Metrics + "/readyz" + path)) //nolint:bodyclose // on the next line
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestASharedServerFollowsTheChainWithNoRestart(t *testing.T) {
	r, ctx, mirror := up(t, local.Shape{Cells: 1}), t.Context(), t.TempDir()
	r.must(r.Change(func(s *deploy.Spec) { s.Lookups = []*deploy.NodeSpec{{Name: "lookup-1", Cores: 2, MirrorData: mirror}} }))
	r.settle()
	pid, sleeper := r.PID("lookup-1"), r.shippedApp()
	oldFolders := []string{r.Data("lookup-1.old"), filepath.Join(mirror, "lookup-1.old")}
	must(sleeper.Lookup(ctx, []byte("alice")))

	mover := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	retirer := retire.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout, Key: must(r.OperatorKey()), Trial: true}
	device := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	r.underLoad(func() {
		r.addNewLog()
		r.must(mover.Start(ctx, "old", operator.Pace{}))
		_, err := mover.Await(ctx, "old", func(operator.Progress) {})
		r.must(err)
		must(retirer.Enrol(ctx, "old", "phones", retire.Keys([]receipt.DeviceKey{receipt.DeviceKey(device.Public().(ed25519.PublicKey))})))
		must(mover.Seal(ctx, "old"))
	})
	r.must(retirer.Freeze(ctx, "old"))
	must(r.alice.Monitor(ctx))
	must(r.alice.Attest(ctx, device))
	must(retirer.Record(ctx, "old", t.TempDir()))
	r.must(retirer.Retire(ctx, "old", filepath.Join(r.Dir, deploy.ArchiveDir)))
	if !exists(oldFolders[0]) || !exists(oldFolders[1]) {
		t.Fatal("the old log's folders went before the cluster file let the log go")
	}

	// The second folder stands for a disk that the operator also keeps a replica's backup on.
	backup := filepath.Join(oldFolders[1], "backups", "log-tree")
	archive := filepath.Join(oldFolders[1], "tree-2027.tar")
	r.must(durable.Save(backup, nil))
	r.must(durable.Save(archive, nil))

	oldKey := string(must(must(deploy.ReadKeys(t.Context(), r.Dir, "old")).VRF.MarshalText()))
	r.underLoad(func() {
		r.change(func(l *deploy.LogSpec) {
			l.Sealed, l.Sequencers, l.Cells, l.Movers, l.Witnesses = true, nil, nil, nil, nil
		})
		r.eventually("the retired log's files are deleted", func() bool {
			left, _ := os.ReadDir(oldFolders[1])
			return !exists(oldFolders[0]) && len(left) <= 2
		})
		r.update()
	})
	if !exists(backup) || !exists(archive) {
		t.Error("the server deleted a file that it had not written")
	}
	if strings.Contains(string(must(os.ReadFile(filepath.Join(deploy.NodeFolder(r.Dir, "lookup-1"), "config/keys.json")))), oldKey) {
		t.Error("the bundle still has the retired log's VRF key")
	}
	if found, err := sleeper.Lookup(ctx, []byte("alice")); err != nil || string(found.Value) != fmt.Sprint(r.updates) {
		t.Errorf("a phone that knew only the retired log's URL got %q (%v)", found.Value, err)
	}
	if r.PID("lookup-1") != pid {
		t.Error("the lookup server restarted")
	}
}

func TestOneLogsTroubleLeavesASharedServersOtherLogAlone(t *testing.T) {
	r, ctx := up(t, local.Shape{Cells: 1, Lookups: 2}), t.Context()
	r.addNewLog()
	piped := pipeline.New(pipeline.Options{Roots: r.Credentials().Roots(), Timeout: time.Minute})
	defer piped.Close()
	head := func(instance string) error {
		_, err := piped.RoundTrip(ctx, r.Node(instance).URL(), &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
		return err
	}
	started := must(r.vitals("lookup-1.old")).Started
	expectOnlyOld := func(trouble string) {
		t.Helper()
		r.eventually("the new log is not ready after "+trouble, func() bool { return !r.readyz("lookup-1", "/new") })
		for range 20 { // a refusal must not cost the other log its pipeline
			if err := head("lookup-1.new"); !api.Is(err, api.Unavailable) {
				t.Fatalf("after %s, the new log answered %v", trouble, err)
			}
			if err := head("lookup-1.old"); err != nil {
				t.Fatalf("after %s, the old log answered %v", trouble, err)
			}
		}
		r.update()
	}

	r.must(r.Wipe("lookup-1.new"))
	r.must(os.WriteFile(filepath.Join(r.Data("lookup-1.new"), "lock"), nil, 0o600)) // where a folder must be
	r.must(r.Start(ctx))
	r.eventually("the instance says why it failed", func() bool { return strings.Contains(must(r.vitals("lookup-1.new")).Idle, "not a directory") })
	expectOnlyOld("a failure")
	r.eventually("the server stands back for its peer, which has both logs", func() bool { return !r.readyz("lookup-1", "") && r.readyz("lookup-1", "/old") })
	r.must(os.Remove(filepath.Join(r.Data("lookup-1.new"), "lock")))
	r.must(r.WaitReady(ctx))

	r.must(r.Cut("lookup-1", local.Cut{Deaf: true, Mute: true}))
	r.eventually("a server that is cut off leaves service", func() bool { return !r.readyz("lookup-1", "") })
	r.must(r.Cut("lookup-1", local.Cut{}))
	r.must(r.WaitReady(ctx))

	newLog := r.Layout().Logs[1]
	// The instances run on while all the rest of their log is silent.
	silence := func(strike, mend func(string) error) {
		t.Helper()
		rest := layout.Names(slices.Concat(newLog.Sequencers, newLog.Replicas()))
		for _, name := range rest {
			r.must(strike(name))
		}
		r.eventually("the new log's instance has lost its lease", func() bool {
			state, err := protocol.ReplicaStatus.Call(ctx, r.Net(), "lookup-1.new", &rpc.None{}, time.Minute)
			return err == nil && state.Unleased
		})
		r.eventually("the server is in service", func() bool { return r.readyz("lookup-1", "") && r.readyz("lookup-1", "/old") })
		r.must(head("lookup-1.old"))
		r.update()
		for _, name := range rest {
			r.must(mend(name))
		}
		r.must(r.WaitReady(ctx))
	}
	silence(r.Pause, r.Resume)
	silence(func(name string) error { return r.Cut(name, local.Cut{Deaf: true, Mute: true}) }, func(name string) error { return r.Cut(name, local.Cut{}) })

	r.must(r.Stop(ctx, layout.Names(slices.Concat(newLog.Sequencers, newLog.Replicas(), newLog.Lookups))...))
	expectOnlyOld("the whole log's death")
	r.eventually("both servers stay in service", func() bool { return r.readyz("lookup-1", "") && r.readyz("lookup-2", "") })
	if !must(r.vitals("lookup-1.old")).Started.Equal(started) {
		t.Error("the old log's instance restarted")
	}
}

func TestAnInstanceHasOnlyItsOwnLogsRightsThroughARotation(t *testing.T) {
	r, ctx := up(t, local.Shape{Cells: 1, Lookups: 1}), t.Context()
	r.addNewLog()
	for _, step := range []deploy.Step{deploy.Add, deploy.Switch, deploy.Drop} {
		r.must((deploy.Options{AskNodes: true}).RotateAuthority(r.Dir, step))
		r.settle()
	}
	r.must(r.Stop(ctx, "old-seq-1", "old-a-1")) // so that the running instance must show its new certificate
	r.settle()
	r.alice = r.phone()
	r.update()

	bundle := must(deploy.Open(deploy.NodeFolder(r.Dir, "lookup-1")))
	defer bundle.Close()
	_, asOld, err := bundle.OpenInstance("old")
	r.must(err)
	defer asOld.Close()
	lease := func(net rpc.Network, sequencer string) error {
		_, err := protocol.Lease.Call(ctx, net, sequencer, &rpc.None{}, time.Minute)
		return err
	}
	r.eventually("the old log's instance gets a lease there", func() bool { return lease(asOld, "old-seq-1") == nil })
	if err := lease(asOld, "new-seq-1"); !api.Is(err, api.Forbidden) {
		t.Errorf("in the new log it got %v", err)
	}
	if err := lease(bundle.Net(), "old-seq-1"); !api.Is(err, api.Forbidden) {
		t.Errorf("the certificate that phones are shown got %v", err)
	}
}

func TestALogsOwnLookupServersGiveWayToSharedOnes(t *testing.T) {
	r, ctx := up(t, local.Shape{Cells: 1, Lookups: 1, Unshared: true}), t.Context()
	own := r.Node("old-lookup-1")
	r.underLoad(func() {
		r.must(r.Change(func(s *deploy.Spec) { s.Lookups = replicas("lookup-1") }))
		r.settle()
		r.update()
		r.must(r.Stop(ctx, own.Name))
		r.must(r.Change(func(s *deploy.Spec) {
			s.Logs[0].Lookups, s.Lookups = nil, append(s.Lookups, &deploy.NodeSpec{Name: "lookup-2", Cores: 2, Public: own.Public})
		}))
		r.settle()
		r.addNewLog()
	})
	piped := pipeline.New(pipeline.Options{Roots: r.Credentials().Roots()})
	defer piped.Close()
	for _, transport := range []api.Transport{r.ClientOptions().Transport, piped} {
		o := r.ClientOptions()
		o.Transport, o.ReadPatience, o.Locate = transport, time.Minute, func(client.Log) []string { return []string{own.URL()} }
		if found, err := must(client.New(o)).Lookup(ctx, []byte("alice")); err != nil || string(found.Value) != fmt.Sprint(r.updates) {
			t.Errorf("a phone that knows only the replaced server's URL got %q (%v)", found.Value, err)
		}
	}
}
