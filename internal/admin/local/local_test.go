package local_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestMain(m *testing.M) {
	local.RunIfNode()
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	os.Exit(m.Run())
}

// rig is a small cluster in which Alice keeps changing her key.
type rig struct {
	*testing.T
	*local.Cluster
	alice   *client.Client
	updates int
}

func up(t *testing.T, shape local.Shape) *rig {
	t.Parallel()
	return upAnother(t, shape)
}

// upAnother is up for a test that is already parallel.
func upAnother(t *testing.T, shape local.Shape) *rig {
	shape.Logs, shape.Sequencers, shape.PartitionBits, shape.Cores = 1, 1, 2, 2
	shape.Period, shape.IdleLease = 100*time.Millisecond, 500*time.Millisecond
	c, err := local.Up(t.Context(), t.TempDir(), shape)
	r := &rig{T: t, Cluster: c}
	r.must(err)
	t.Cleanup(r.close)
	r.alice = r.phone()
	r.update()
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) close() {
	r.must(r.Down(context.Background()))
	for _, n := range r.Layout().Nodes() {
		if log, _ := os.ReadFile(r.LogFile(n.Name)); r.Failed() || bytes.Contains(log, []byte("DATA RACE")) {
			r.Errorf("%s logged:\n%s", n.Name, log)
		}
	}
	r.Close()
}

func (r *rig) phone() *client.Client {
	o := r.ClientOptions()
	o.ReadPatience, o.WritePatience = time.Minute, time.Minute
	phone, err := client.New(o)
	r.must(err)
	return phone
}

// update checks that Alice's versions follow one another with none lost or repeated.
func (r *rig) update() client.Answer {
	r.Helper()
	r.updates++
	saved, err := apptest.Save(r.Context(), r.alice, []byte("alice"), fmt.Append(nil, r.updates))
	if r.must(err); saved.Log.Index == 0 && int(saved.Version) != r.updates-1 {
		r.Fatalf("update %d was saved as version %d", r.updates, saved.Version)
	}
	return saved
}

// underLoad has a phone look Alice up all through a change, and fails if a lookup does.
func (r *rig) underLoad(change func()) {
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	result, phone := make(chan error, 1), r.alice.Clone()
	go func() {
		for host.Sleep(ctx, host.OS{}, 50*time.Millisecond) == nil {
			if found, err := phone.Lookup(r.Context(), []byte("alice")); err != nil || !found.Found {
				result <- fmt.Errorf("a lookup gave %v and %w", found.Found, err)
				return
			}
		}
		result <- nil
	}()
	change()
	stop()
	r.must(<-result)
}

// change edits the first log, starts any new nodes, and waits until all have taken the change up.
func (r *rig) change(edit func(*deploy.LogSpec)) {
	r.Helper()
	r.must(r.Change(func(s *deploy.Spec) { edit(s.Logs[0]) }))
	r.settle()
}

func (r *rig) settle() {
	r.Helper()
	_, err := r.Reload()
	r.must(err)
	r.must(r.Start(r.Context()))
	for _, n := range r.Layout().Nodes() {
		r.eventually(n.Name+" reloads", func() bool {
			usage, err := r.vitals(n.Name)
			return err == nil && usage.Revision == r.Revision()
		})
	}
	r.must(r.WaitReady(r.Context()))
}

func (r *rig) vitals(name string) (*deploy.Usage, error) {
	return deploy.Vitals.Call(r.Context(), r.Net(), name, &rpc.None{}, time.Second)
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > 2*time.Minute {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

func replicas(names ...string) (nodes []*deploy.NodeSpec) {
	for _, name := range names {
		nodes = append(nodes, &deploy.NodeSpec{Name: name, Cores: 2})
	}
	return nodes
}

func TestRollingRestartFailsNoLookup(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Followers: 1, Replicas: 2})
	r.underLoad(func() {
		for _, n := range r.Layout().Logs[0].Replicas() {
			r.must(r.Stop(t.Context(), n.Name))
			r.settle()
			r.update()
		}
	})
}

func TestCellsAndLogsChangeWithNoRestart(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	sequencer := r.PID("old-seq-1")
	r.underLoad(func() {
		r.change(func(l *deploy.LogSpec) {
			l.Cells = append(l.Cells, &deploy.CellSpec{Name: "b", Upstream: "a", Replicas: replicas("b-1")})
		})
		r.change(func(l *deploy.LogSpec) { l.Cells[1].Replicas = append(l.Cells[1].Replicas, replicas("b-2")...) })
		r.change(func(l *deploy.LogSpec) { l.Cells[1].Upstream = "" })
		r.update()
		r.change(func(l *deploy.LogSpec) { l.Cells = l.Cells[1:] })
		r.update()
		r.must(r.Stop(t.Context(), "old-a-1"))
		r.update()

		r.must(r.Change(func(s *deploy.Spec) {
			s.Logs[0].Movers = replicas("mover")
			s.Logs = append(s.Logs, local.Shape{Sequencers: 1, Cells: 1, PartitionBits: 2, Period: 100 * time.Millisecond}.Spec().Logs[1])
		}))
		r.settle()
		op := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
		r.must(op.Start(t.Context(), "old", operator.Pace{}))
		_, err := op.Await(t.Context(), "old", func(operator.Progress) {})
		r.must(err)
	})
	if saved := r.update(); saved.Log.Index != 1 || r.PID("old-seq-1") != sequencer {
		t.Errorf("saved in %v, with the sequencer's process going from %d to %d", saved.Log, sequencer, r.PID("old-seq-1"))
	}
}

func TestRotationWithNoRestart(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	before, url := r.ClientOptions(), r.Node("old-a-1").URL()
	search := &api.Request{Op: api.OpSearch, Token: r.Minter().Lookup(time.Hour, 0)}
	for _, step := range []deploy.Step{deploy.Add, deploy.Switch, deploy.Drop} {
		r.must((deploy.Options{AskNodes: true}).RotateAuthority(r.Dir, step))
		r.must((deploy.Options{AskNodes: true}).RotateTokenKey(r.Dir, step))
		r.settle()
		_, err := r.ClientOptions().Transport.RoundTrip(t.Context(), url, search)
		if api.Is(err, api.Unauthenticated) != (step == deploy.Drop) {
			t.Errorf("after %s, the first key's token got %v", step, err)
		}
	}
	// Only a replica that the phone has accepted gets to refuse the old token.
	if _, err := before.Transport.RoundTrip(t.Context(), url, search); !api.Is(err, api.Unauthenticated) {
		t.Errorf("a phone that trusts only the first authority got %v", err)
	}
	r.must(r.Kill("old-a-1")) // it must now connect to the sequencer with the new certificates
	r.settle()
	r.alice = r.phone()
	r.update()
}

func TestFaultsAndRestartOnOtherPorts(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Followers: 1})
	const follower = "old-b-1"
	answers := func() bool { _, err := r.vitals(follower); return err == nil }
	for _, fault := range [][2]func(string) error{
		{r.Pause, r.Resume},
		{func(n string) error { return r.Cut(n, local.Cut{Mute: true}) }, func(n string) error { return r.Cut(n, local.Cut{}) }},
		{r.Wipe, func(n string) error { return r.Start(t.Context(), n) }},
	} {
		r.must(fault[0](follower))
		r.eventually("the fault shows", func() bool { return !answers() })
		r.must(fault[1](follower))
		r.eventually("the fault is over", answers)
	}
	r.must(r.WaitReady(t.Context()))
	passes := func(path string) bool {
		response, err := http.Get("http://" + r.Node(follower).Metrics + path)
		r.must(err)
		r.must(response.Body.Close())
		return response.StatusCode == http.StatusOK
	}
	for _, path := range []string{"/metrics", "/healthz"} {
		if !passes(path) {
			t.Errorf("%s fails", path)
		}
	}
	r.eventually("/readyz passes", func() bool { return passes("/readyz") }) // a lease of half a second can lapse between two looks

	r.must(r.Down(t.Context()))
	squatter, err := net.Listen("tcp", r.Node(follower).Public)
	r.must(err)
	defer squatter.Close()
	again, err := local.Up(t.Context(), r.Dir, local.Shape{})
	r.must(err)
	again.Close()
	r.settle()
	r.update()
}

func TestNoCellIsFollowedByManyOthers(t *testing.T) {
	followers := map[string]int{}
	var names []string
	for _, cell := range (local.Shape{Followers: 300}).Spec().Logs[0].Cells {
		if followers[cell.Upstream]++; followers[cell.Upstream] > 4 || cell.Upstream != "" && !slices.Contains(names, cell.Upstream) {
			t.Fatalf("%s is follower %d of %q", cell.Name, followers[cell.Upstream], cell.Upstream)
		}
		names = append(names, cell.Name)
	}
}
