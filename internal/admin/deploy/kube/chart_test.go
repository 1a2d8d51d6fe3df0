package kube_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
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
	"keyferry.example/keyferry/internal/admin/deploy/kube"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var testChart = flag.Bool("chart", false, "test the Helm chart, which needs helm, kubectl, etcd and Kubernetes' servers")

const chart = "../../../../deploy/chart"

// release is the chart, installed as deploy/chart/README.md says.
type release struct {
	*kubelet
	*deploy.Folder
	names []string
	alice *client.Client
}

func TestChart(t *testing.T) {
	if !*testChart {
		t.Skip("run it with make test-chart")
	}
	r := install(t)
	for _, step := range []func(){r.saveKey, r.checkZones, r.checkMemory, r.checkPhoneServices, r.rotate, r.checkBudget, r.roll, r.rollCrashed, r.loseVolume, r.swapVolumes, r.checkSigners} {
		step()
	}
}

func install(t *testing.T) *release {
	k := &kubelet{plane: startPlane(t), program: filepath.Join(t.TempDir(), "keyferry")}
	k.run("", "go", "build", "-o", k.program, "keyferry.example/keyferry/cmd/keyferry")
	r := &release{kubelet: k, Folder: initialise(t, local.Shape{Logs: 1, Witnesses: 3, Replicas: 2, Lookups: 2, PartitionBits: 2, Period: 100 * time.Millisecond})}
	r.names = layout.Names(r.Layout().Nodes())
	var serving sync.WaitGroup
	serving.Go(func() { k.serve(t.Context()) })
	t.Cleanup(serving.Wait)

	r.applySecrets()
	r.run(r.keyferry("kubernetes", "first-start", "old"), "kubectl", "create", "-f", "-")
	r.helm("keyferry:1")
	r.await("status to start the log", func() bool {
		_ = exec.CommandContext(t.Context(), r.program, "status", "--dir", r.Dir).Run() // it fails until the nodes are ready
		return !r.HasVoucher(r.Layout().Log("old"))
	})
	r.awaitReady()
	r.run("", "kubectl", "delete", "secret", "first-start.old")
	o := r.ClientOptions()
	o.ReadPatience, o.WritePatience = time.Minute, time.Minute
	alice, err := client.New(o)
	r.must(err)
	r.alice = alice
	return r
}

func (r *release) keyferry(args ...string) string {
	return r.run("", r.program, append(args, "--dir", r.Dir)...)
}

func (r *release) applySecrets() {
	r.run(r.keyferry(append([]string{"kubernetes", "secrets"}, r.names...)...), "kubectl", "apply", "--server-side", "-f", "-")
}

func (r *release) helm(image string) {
	values := r.write("nodes.json", r.keyferry(append([]string{"kubernetes", "values"}, r.names...)...))
	options := []string{chart, "--values", values, "--set", "image=" + image + ",phones.lingerSeconds=0,overrides.old-a-1.memory=1Gi"}
	r.run("", "helm", append([]string{"lint", "--strict", "--kube-version=1.30.0", "--set=podMonitor.enabled=true,edges.replicas=2,edges.tlsSecret=edge-tls"}, options...)...)
	r.run("", "helm", append([]string{"upgrade", "--install", "keyferry"}, options...)...)
}

// checkSigners has the API server judge the pods that the chart's README would make.
func (r *release) checkSigners() {
	f := initialiseWithSigner(r.T, "/run/keyferry/new.sock")
	_, settings, _ := strings.Cut(string(must(os.ReadFile(filepath.Join(chart, "README.md")))), "## Signers")
	settings = strings.Split(strings.Split(settings, "```yaml")[1], "```")[0]
	nodes := must(kube.Describe(f, []*layout.Node{f.Node("new-seq-1"), f.Node("new-a-1")}))
	rendered := r.run("", "helm", "template", chart, "--set=image=keyferry:1", "--show-only=templates/nodes.yaml",
		"--values", r.write("signed.json", string(must(json.Marshal(nodes)))), "--values", r.write("signers.yaml", settings))
	r.run(rendered, "kubectl", "create", "--dry-run=server", "--warnings-as-errors", "-f", "-")
	if strings.Count(rendered, "--socket=/run/keyferry/new.sock") != 2 || strings.Count(rendered, "vault-sequencer") != 1 || strings.Count(rendered, "vault-server") != 1 {
		r.Errorf("the pods do not each have a signer with their role's token:\n%s", rendered)
	}
}

func (p *pod) ready() bool {
	return p.Metadata.DeletionTimestamp == "" && slices.Contains(p.Status.Conditions, struct{ Type, Status string }{"Ready", "True"})
}

func (r *release) pod(node string) *pod {
	p := new(pod)
	_ = r.call(http.MethodGet, podsPath+"/"+node+"-0", "", p) // one that is missing is not ready
	return p
}

func (r *release) awaitReady() {
	for _, name := range r.names {
		r.await(name+" to be ready", func() bool { return r.pod(name).ready() })
	}
}

func (r *release) uids() (uids []string) {
	for _, p := range r.pods() {
		uids = append(uids, p.Metadata.UID+p.Metadata.DeletionTimestamp)
	}
	return uids
}

func (r *release) saveKey() {
	_, err := apptest.Save(r.Context(), r.alice, []byte("alice"), fmt.Append(nil, time.Now()))
	r.must(err)
}

func (r *release) checkZones() {
	zones := func(nodes ...*layout.Node) (zones []string) {
		for _, n := range nodes {
			zones = append(zones, zoneOf(r.pod(n.Name).Spec.NodeName))
		}
		return slices.Compact(slices.Sorted(slices.Values(zones)))
	}
	log := r.Layout().Log("old")
	if in, all := zones(log.Sequencers...), zones(log.Replicas()...); len(in) != 3 || len(all) != 3 {
		r.Errorf("the sequencers are in %v and the cells in %v, not in three zones", in, all)
	}
	for _, cell := range log.Cells {
		if in := zones(cell.Replicas...); len(in) != 1 {
			r.Errorf("cell %s is split over %v", cell.Name, in)
		}
	}
}

// checkMemory expects a sequencer's heap to be limited to its container, less a sixteenth. A replica takes half of its
// container, and a quarter of that is its heap's room beyond what it holds, with 3% more for the runtime's margin.
func (r *release) checkMemory() {
	const limit, held = "go_gc_gomemlimit_bytes", "go_memstats_sys_bytes"
	if got := r.metric("old-seq-1", limit); got != 1920<<20 {
		r.Errorf("the heap of old-seq-1 is limited to %.0f bytes", got)
	}
	for name, room := range map[string]float64{"old-a-1": 128 << 20, "old-b-1": 512 << 20} {
		got := r.metric(name, limit)
		if memory := 4 * room; got > memory {
			r.Errorf("the heap of %s may grow to %.0f bytes, past its memory of %.0f", name, got, memory)
		}
		if least, most := room/0.97, (room+r.metric(name, held))/0.97; got < least || got > most {
			r.Errorf("the heap of %s is limited to %.0f bytes, want %.0f to %.0f", name, got, least, most)
		}
	}
}

func (r *release) metric(node, name string) (value float64) {
	response, err := http.Get("http://" + r.Node(node).Metrics + "/metrics")
	r.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	r.must(err)
	_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
	_, err = fmt.Sscan(rest, &value)
	r.must(err)
	return value
}

func (r *release) checkPhoneServices() {
	for service, want := range map[string]string{"phones": "lookup-1-0 lookup-2-0", "phones-old": "lookup-1-0 lookup-2-0", "registrar-phones": "registrar-0", "old-seq-2": "old-seq-2-0"} {
		selector := r.run("", "kubectl", "get", "service", service, "-o", `go-template={{range $k, $v := .spec.selector}}{{$k}}={{$v}},{{end}}`)
		if got := r.run("", "kubectl", "get", "pods", "-l", strings.TrimSuffix(selector, ","), "-o", "jsonpath={.items[*].metadata.name}"); got != want {
			r.Errorf("the Service %s leads to %q, want %q", service, got, want)
		}
	}
}

func (r *release) rotate() {
	before := r.uids()
	r.keyferry("rotate", "certificates")
	r.applySecrets()
	for _, name := range r.names {
		r.await(name+" to read its Secret again", func() bool {
			usage, err := deploy.Vitals.Call(r.Context(), r.Net(), name, &rpc.None{}, time.Second)
			return err == nil && usage.Revision == r.Revision()+1
		})
	}
	if !slices.Equal(before, r.uids()) {
		r.Error("a new revision restarted a pod")
	}
}

func (r *release) evict(node string) error {
	return r.call(http.MethodPost, podsPath+"/"+node+"-0/eviction", fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s-0"}}`, node), nil)
}

// whileDown evicts a node, and keeps it from starting until change has returned.
func (r *release) whileDown(node string, change func()) {
	r.gate.Lock()
	defer r.gate.Unlock()
	before := r.pod(node).Metadata.UID
	r.await("leave to evict "+node, func() bool { return r.evict(node) == nil })
	r.await(node+" to stop", func() bool { return r.pod(node).Metadata.UID != before })
	change()
}

func (r *release) checkBudget() {
	for node, peer := range map[string]string{"old-seq-1": "old-seq-2", "old-a-1": "old-b-2"} {
		r.whileDown(node, func() {
			if err := r.evict(peer); err == nil || !strings.Contains(err.Error(), "disruption budget") {
				r.Errorf("evicting %s while %s is down: %v", peer, node, err)
			}
		})
		r.awaitReady()
	}
}

func (r *release) roll() {
	before := r.uids()
	r.helm("keyferry:2")
	r.saveKey()
	if !slices.Equal(before, r.uids()) {
		r.Fatal("helm upgrade restarted a pod by itself")
	}
	ctx, stop := context.WithCancel(r.Context())
	var phone sync.WaitGroup
	defer phone.Wait()
	defer stop()
	phone.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			if _, err := apptest.Save(context.WithoutCancel(ctx), r.alice, []byte("alice"), fmt.Append(nil, i)); err != nil {
				r.Errorf("an update during the roll: %v", err)
				return
			}
		}
	})
	r.rollTo("keyferry:2")
}

func (r *release) rollTo(image string) {
	r.Setenv("PATIENCE", "120")
	r.run("", chart+"/roll.sh", namespace)
	for _, name := range r.names {
		if p := r.pod(name); !p.ready() || p.Spec.Containers[0].Image != image {
			r.Errorf("%s was not rolled", name)
		}
	}
}

// rollCrashed starts with every lookup server and the last replica crashing, and their peers out of date.
func (r *release) rollCrashed() {
	r.helm(brokenImage)
	for _, node := range []string{"lookup-1", "lookup-2", "old-c-2"} {
		r.run("", "kubectl", "delete", "pod", node+"-0")
		r.await(node+" to crash", func() bool { return r.pod(node).Status.Message == "it crashes" })
	}
	r.helm("keyferry:3")
	if out, err := exec.CommandContext(r.Context(), chart+"/roll.sh", namespace+"-mistyped").CombinedOutput(); err == nil {
		r.Errorf("in a namespace with no node, roll.sh said %s", out)
	}
	r.rollTo("keyferry:3")
}

func (r *release) loseVolume() {
	r.whileDown("old-seq-3", func() { r.must(os.RemoveAll(r.claimed("data-old-seq-3-0"))) })
	r.awaitReady()
	if said := r.pod("old-seq-3").Status.Message; !strings.Contains(said, "from its peers") {
		r.Errorf("on an empty volume, the init container said %q", said)
	}
	r.saveKey()
}

func (r *release) swapVolumes() {
	own := r.claimed("data-old-a-1-0")
	r.whileDown("old-a-1", func() {
		r.must(os.Rename(own, r.claimed("stray")))
	})
	r.awaitReady()
	r.whileDown("old-b-1", func() {
		r.must(os.RemoveAll(r.claimed("data-old-b-1-0")))
		r.must(os.Rename(r.claimed("stray"), r.claimed("data-old-b-1-0")))
	})
	r.await("old-b-1 to refuse the volume of old-a-1", func() bool {
		return strings.Contains(r.pod("old-b-1").Status.Message, "it belongs to the replica old-a-1")
	})
}
