package kube_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy/kube"
	"keyferry.example/keyferry/internal/layout"
)

// changing is the chart on a control plane whose volumes each belong to a zone. No node runs, and the test says which pods are ready.
type changing struct {
	*kubelet
	nodes []kube.Node
}

func startChanging(t *testing.T) *changing {
	if !*testChart {
		t.Skip("run it with make test-chart")
	}
	c := &changing{kubelet: &kubelet{plane: startPlane(t)}}
	c.must(c.call(http.MethodPost, "/apis/storage.k8s.io/v1/storageclasses",
		`{"metadata": {"name": "zonal"}, "provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}`, nil))
	for i := range 60 {
		c.must(c.call(http.MethodPost, "/api/v1/persistentvolumes", fmt.Sprintf(`{"metadata": {"name": "zonal%d"}, "spec": {"capacity": {"storage": "1Ti"},
			"accessModes": ["ReadWriteOncePod"], "storageClassName": "zonal", "csi": {"driver": "test", "volumeHandle": "zonal%[1]d"},
			"nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [{"key": %q, "operator": "In", "values": ["zone%d"]}]}]}}}}`, i, zoneLabel, i%3), nil))
	}
	return c
}

// add adds nodes like the given one. A replica's cell is the first letter of its name.
func (c *changing) add(like kube.Node, names ...string) {
	for _, like.Name = range names {
		like.Memory, like.Ports = "1Gi", map[string]int{"peers": 7000, "metrics": 9000}
		if like.Role != layout.Sequencer {
			like.Ports["phones"] = 8443
		}
		if like.Role == layout.Replica {
			like.Cell = like.Name[:1]
		}
		c.nodes = append(c.nodes, like)
	}
}

func (c *changing) remove(names ...string) {
	c.nodes = slices.DeleteFunc(c.nodes, func(n kube.Node) bool { return slices.Contains(names, n.Name) })
}

func (c *changing) upgrade(flags ...string) []string {
	values := c.write("nodes.json", string(must(json.Marshal(kube.Values{Nodes: c.nodes}))))
	return append([]string{"upgrade", "--install", "keyferry", chart, "-f", values, "--set=image=keyferry:1,defaults.storageClass=zonal"}, flags...)
}

// apply upgrades the release, and returns each node's zone once all have one.
func (c *changing) apply(flags ...string) map[string]string {
	c.Helper()
	c.run("", "helm", c.upgrade(flags...)...)
	return c.placed()
}

func (c *changing) placed() map[string]string {
	c.Helper()
	zones := map[string]string{}
	for _, n := range c.nodes {
		c.await(n.Name+" to be scheduled", func() bool {
			var p pod
			_ = c.call(http.MethodGet, podsPath+"/"+n.Name+"-0", "", &p) // one that is missing has no zone
			zones[n.Name] = zoneOf(p.Spec.NodeName)
			return zones[n.Name] != ""
		})
	}
	return zones
}

// restart applies the nodes, and then replaces every pod twice: one at a time, and all at once.
func (c *changing) restart(flags ...string) map[string]string {
	c.Helper()
	c.apply(flags...)
	c.await("the controller to see the upgrade", func() bool {
		var sets struct {
			Items []struct {
				Metadata struct{ Generation int }
				Status   struct{ ObservedGeneration int }
			}
		}
		c.must(c.call(http.MethodGet, "/apis/apps/v1/namespaces/"+namespace+"/statefulsets", "", &sets))
		for _, s := range sets.Items {
			if s.Metadata.Generation != s.Status.ObservedGeneration {
				return false
			}
		}
		return true
	})
	for _, p := range c.pods() {
		c.must(c.call(http.MethodDelete, podsPath+"/"+p.Metadata.Name, `{"gracePeriodSeconds": 0}`, nil))
		c.placed()
	}
	c.must(c.call(http.MethodDelete, podsPath, `{"gracePeriodSeconds": 0}`, nil))
	return c.placed()
}

func (c *changing) wantSpread(zones map[string]string, want []int, names ...string) {
	counts := map[string]int{}
	for _, name := range names {
		counts[zones[name]]++
	}
	if c.Helper(); !slices.Equal(slices.Sorted(maps.Values(counts)), want) {
		c.Errorf("%v are spread as %v, want %v", names, counts, want)
	}
}

var (
	aSequencer  = kube.Node{Role: layout.Sequencer, Log: "old"}
	aVoter      = kube.Node{Role: layout.Replica, Log: "old", Votes: true}
	aFollower   = kube.Node{Role: layout.Replica, Log: "old"}
	aLookupCell = kube.Node{Role: layout.Replica, Log: "old", Lookups: true}
)

func TestChartLetsEveryPodRestartAfterEachChange(t *testing.T) {
	c := startChanging(t)
	c.add(aSequencer, "s1", "s2", "s3", "s4", "s5")
	c.add(aVoter, "a1", "a2", "b1", "c1")
	zones := c.apply()
	c.wantSpread(zones, []int{1, 2, 2}, "s1", "s2", "s3", "s4", "s5")
	c.wantSpread(zones, []int{1, 1, 1}, "a1", "b1", "c1")

	c.add(aVoter, "d1")
	c.apply()
	c.add(aVoter, "e1", "e2")
	c.add(aLookupCell, "l1", "m1")
	zones = c.apply()
	c.wantSpread(zones, []int{1, 2, 2}, "a1", "b1", "c1", "d1", "e1")
	c.wantSpread(zones, []int{2}, "e1", "e2")
	c.wantSpread(zones, []int{1, 1}, "l1", "m1")

	// A fourth zone appears, where no volume can go.
	c.must(c.call(http.MethodPost, "/api/v1/nodes", fmt.Sprintf(`{"metadata": {"name": "zone3-0", "labels": {%q: "zone3"}},
		"status": {"capacity": {"pods": "100", "cpu": "64", "memory": "64Gi"}}}`, zoneLabel), nil))
	c.restart()

	// Three voters are left, of which two share a zone.
	c.remove("e1", "e2")
	for _, cell := range [][]string{{"a1", "a2"}, {"b1"}, {"c1"}} {
		if zones[cell[0]] != zones["d1"] {
			c.remove(cell...)
			break
		}
	}
	c.remove("s1", "s2")
	c.restart()

	// This is the step for growing a volume.
	c.run("", "kubectl", "delete", "statefulset", "d1", "s5")
	c.restart()
	c.restart("--set=zones=4")
}

func TestChartStrandsNoPodThatWasPlacedWithoutZones(t *testing.T) {
	c := startChanging(t)
	c.add(aSequencer, "s1", "s2", "s3")
	c.add(aVoter, "a1", "a2", "b1", "c1")
	c.wantSpread(c.apply("--set=zones=1,defaults.nodeSelector.kubernetes\\.io/hostname=zone0-0,overrides.a2.nodeSelector.kubernetes\\.io/hostname=zone1-0"), []int{1, 1}, "a1", "a2")
	c.restart("--set=zones=3")
}

func (c *changing) markReady(names ...string) {
	for _, name := range names {
		c.must(c.call(http.MethodPatch, podsPath+"/"+name+"-0/status", `{"status": {"conditions": [{"type": "Ready", "status": "True"}]}}`, nil))
	}
}

func (c *changing) wantPhonesAt(want string, flags ...string) {
	c.Helper()
	c.apply(flags...)
	selector := c.run("", "kubectl", "get", "service", "phones-old", "-o", `go-template={{range $k, $v := .spec.selector}}{{$k}}={{$v}},{{end}}`)
	got := c.run("", "kubectl", "get", "pods", "-l", strings.TrimSuffix(selector, ","), "-o", `jsonpath={.items[*].metadata.labels.keyferry/node}`)
	if got != want {
		c.Errorf("phones-old leads to %q, want %q", got, want)
	}
}

func TestChartSendsPhonesOnlyToServersThatAreReady(t *testing.T) {
	c := startChanging(t)
	c.add(aVoter, "a1")
	c.wantPhonesAt("a1")
	c.markReady("a1")

	c.add(kube.Node{Role: layout.Lookup}, "shared1", "shared2")
	c.wantPhonesAt("a1")
	c.markReady("shared1")
	c.wantPhonesAt("a1")
	c.markReady("shared2")
	c.wantPhonesAt("shared1 shared2")
	c.add(kube.Node{Role: layout.Lookup}, "shared3")
	c.wantPhonesAt("shared1 shared2 shared3")

	c.add(kube.Node{Role: layout.Lookup, Log: "old"}, "own1")
	c.wantPhonesAt("shared1 shared2 shared3")
	c.markReady("own1")
	c.wantPhonesAt("own1")

	c.add(aLookupCell, "l1")
	c.wantPhonesAt("own1")
	c.markReady("l1")
	c.wantPhonesAt("l1", "--set=phones.leadTo.phones-old=cells")
	c.remove("own1", "shared1", "shared2", "shared3")
	c.wantPhonesAt("l1")

	// A follower that becomes a lookup cell counts as one only after its restart.
	c.remove("l1")
	c.add(aFollower, "m1")
	c.apply()
	c.must(c.call(http.MethodDelete, podsPath+"/l1-0", `{"gracePeriodSeconds": 0}`, nil))
	c.markReady("m1")
	c.remove("m1")
	c.add(aLookupCell, "m1")
	c.wantPhonesAt("a1 m1")
	c.restart()
	c.markReady("m1")
	c.wantPhonesAt("m1")
}

func TestChartKeepsWhatPhonesConnectTo(t *testing.T) {
	c := startChanging(t)
	c.add(aVoter, "a1")
	c.apply("--set=edges.replicas=2,edges.cleartext=true,phones.type=NodePort")
	for flag, want := range map[string]string{"--set=edges.replicas=0": "off its address", "--set=phones.type=NodePort": "delete the edges"} {
		if said, err := exec.CommandContext(t.Context(), "helm", c.upgrade(flag)...).CombinedOutput(); err == nil || !strings.Contains(string(said), want) {
			t.Errorf("with only %s, helm gave %v: %s", flag, err, said)
		}
	}
	commands := regexp.MustCompile(`helm upgrade .*nodes\.json.*`).FindAllString(string(must(os.ReadFile(filepath.Join(chart, "README.md")))), -1)
	change := strings.NewReplacer("deploy/chart", chart, "nodes.json", filepath.Join(c.dir, "nodes.json")).Replace(commands[len(commands)-1])
	c.run("", "helm", strings.Fields(change)[1:]...)
	c.run("", "kubectl", "get", "deployment/edges", "service/edges-phones")

	c.apply("--reset-then-reuse-values", "--set=edges.replicas=0")
	if left := c.run("", "kubectl", "get", "deployments", "-o", "name"); left != "" {
		t.Errorf("with no replicas, %s is left", left)
	}
}
