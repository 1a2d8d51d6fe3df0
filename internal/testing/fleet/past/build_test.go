package past

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

// machineVariable makes the test binary one machine of a build. It holds a folder and node names.
const machineVariable = "KEYFERRY_TEST_MACHINE"

func TestMain(m *testing.M) {
	local.RunIfNode()
	if words := strings.Split(os.Getenv(machineVariable), "\n"); words[0] != "" {
		folder, err := deploy.Open(words[0])
		if err == nil {
			_, err = Build(context.Background(), folder, smallPlan(), Options{Nodes: words[1:], Workers: 2})
		}
		if err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

func smallPlan() Plan { return Generated(population.Population{Seed: 3, Accounts: 120}, 300, someEnd) }

var smallShape = local.Shape{Logs: 1, Cells: 1, Followers: 2, Replicas: 2, PartitionBits: 3}

func prepare(t *testing.T, shape local.Shape) *deploy.Folder {
	t.Helper()
	return must(local.Prepare(t.TempDir(), shape))(t).Folder
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func disk(folder *deploy.Folder, n *layout.Node) host.Dir {
	return host.Dir(deploy.Data(deploy.NodeFolder(folder.Dir, n.Name)))
}

func TestABuildGivesTheRootsOfLiveEpochs(t *testing.T) {
	at := func(s int) time.Time { return someEnd.Add(time.Duration(s) * time.Second) }
	for name, plan := range map[string]Plan{
		"generated": smallPlan(),
		"crowded":   Generated(population.Population{Seed: 4, Accounts: 60}, 5, someEnd),
		"grown":     Generated(population.Population{Seed: 5, Accounts: 40, Grown: true}, 1200, someEnd),
		"empty":     Recorded(nil, []time.Time{at(-2), at(-1)}),
		"one leaf":  Recorded([]Update{{at(-2), []byte("a"), nil}}, []time.Time{at(-3), at(-1)}),
	} {
		t.Run(name, func(t *testing.T) {
			folder := prepare(t, smallShape)
			head := must(Build(t.Context(), folder, plan, Options{}))(t)
			if got := compareWithLive(t, folder, plan); got.Root != head.Root {
				t.Error("Build returned another head than it stored")
			}
		})
	}
}

func TestSeparateProcessesBuildOneLog(t *testing.T) {
	folder := prepare(t, smallShape)
	var machines sync.WaitGroup
	for _, nodes := range [][]string{
		{"old-a-1"}, {"old-a-2", "old-seq-1"}, {"old-b-1", "old-c-1", "old-c-2"}, {"old-b-2"}, {"old-seq-2", "old-seq-3"},
	} {
		machine := exec.CommandContext(t.Context(), must(os.Executable())(t))
		machine.Env = append(os.Environ(), machineVariable+"="+folder.Dir+"\n"+strings.Join(nodes, "\n"))
		machines.Go(func() {
			if out, err := machine.CombinedOutput(); err != nil {
				t.Errorf("the machine of %v: %v: %s", nodes, err, out)
			}
		})
	}
	machines.Wait()
	compareWithLive(t, folder, smallPlan())
}

// lossy loses some calls before they take effect, and some answers after.
type lossy struct {
	rpc.Network
	mu     sync.Mutex
	random *rand.Rand
}

func (l *lossy) Call(ctx context.Context, to, method string, request []byte, limit time.Duration) (answer []byte, err error) {
	l.mu.Lock()
	fate := l.random.IntN(40)
	l.mu.Unlock()
	if fate != 0 {
		answer, err = l.Network.Call(ctx, to, method, request, limit)
	}
	if fate <= 1 && method != finishedCall.Name { // nobody stays to answer a repeat of the very last call
		return nil, errors.New("lost")
	}
	return answer, err
}

// spread builds in one process as if it were two machines, the second with the first cell's second replica.
func spread(t *testing.T, folder *deploy.Folder, plans [2]Plan, net rpc.Network) (errs [2]error) {
	log := folder.Layout().Logs[0]
	second := log.Replicas()[1].Name
	first := slices.DeleteFunc(layout.Names(slices.Concat(log.Replicas(), log.Sequencers)), func(n string) bool { return n == second })
	var machines sync.WaitGroup
	for i, nodes := range [][]string{first, {second}} {
		b := must(newBuild(folder, plans[i], Options{Nodes: nodes, Workers: 16}))(t)
		b.net = net
		machines.Go(func() {
			errs[i] = b.occupy(func() error {
				_, err := b.run(t.Context())
				return err
			})
		})
	}
	machines.Wait()
	return errs
}

func TestLostAndRepeatedCallsChangeNothing(t *testing.T) {
	folder := prepare(t, smallShape)
	net := &lossy{Network: folder.Net(), random: rand.New(rand.NewPCG(5, 6))}
	if errs := spread(t, folder, [2]Plan{smallPlan(), smallPlan()}, net); errors.Join(errs[:]...) != nil {
		t.Fatal(errs)
	}
	compareWithLive(t, folder, smallPlan())
}

func TestMachinesWithDifferentOptionsBothFail(t *testing.T) {
	folder := prepare(t, smallShape)
	other := Generated(population.Population{Seed: 4, Accounts: 120}, 300, someEnd)
	for i, err := range spread(t, folder, [2]Plan{smallPlan(), other}, folder.Net()) {
		if err == nil || !strings.Contains(err.Error(), "different pasts") {
			t.Errorf("machine %d: %v", i, err)
		}
	}
}

func TestALogThatExistsCannotBeBackDated(t *testing.T) {
	folder := prepare(t, smallShape)
	if err := deploy.Create(folder.Dir, "old"); err != nil {
		t.Fatal(err)
	}
	if _, err := Build(t.Context(), folder, smallPlan(), Options{}); !errors.Is(err, errServed) {
		t.Fatal(err)
	}
	for _, n := range folder.Layout().Logs[0].Sequencers {
		if summary := must(sequencer.Check(disk(folder, n)))(t); summary.Size != 0 {
			t.Errorf("%s now has %v", n.Name, summary)
		}
	}
}

func TestABadPlanIsRefusedAndLeavesNothing(t *testing.T) {
	folder := prepare(t, smallShape)
	one := func(at time.Time, label, value []byte) Plan {
		return Recorded([]Update{{someEnd, []byte("fine"), nil}, {at, label, value}}, nil)
	}
	for want, plan := range map[string]Plan{
		"at least one entry":  Recorded(nil, nil),
		"before 1970":         one(time.Unix(-5, 0), []byte("a"), nil),
		"ends in the future":  one(time.Now().Add(time.Hour), []byte("a"), nil),
		"reserved":            one(someEnd, chain.TopicSealed.Label(folder.Layout().Logs[0].ID()), nil),
		"longer than 255":     one(someEnd, bytes.Repeat([]byte("a"), api.MaxLabel+1), nil),
		"version 0 is longer": one(someEnd, []byte("a"), make([]byte, api.MaxValue+1)),
	} {
		if _, err := Build(t.Context(), folder, plan, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	must(Build(t.Context(), folder, one(someEnd, []byte("a"), nil), Options{}))(t)
}

func TestCellsBeyondTheLimitAreLeftEmpty(t *testing.T) {
	folder := prepare(t, smallShape)
	must(Build(t.Context(), folder, smallPlan(), Options{Cells: 2}))(t)
	for i, cell := range folder.Layout().Logs[0].Cells {
		for _, n := range cell.Replicas {
			if files := must(disk(folder, n).List())(t); len(files) > 0 != (i < 2) {
				t.Errorf("%s has %v", n.Name, files)
			}
		}
	}
}
