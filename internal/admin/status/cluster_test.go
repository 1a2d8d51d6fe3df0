package status_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/importer"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/kt/receipt"
)

func TestMain(m *testing.M) {
	local.RunIfNode()
	os.Exit(m.Run())
}

func TestRealCluster(t *testing.T) {
	c, err := local.Up(t.Context(), t.TempDir(), local.Shape{Sequencers: 1, Cells: 1, Witnesses: 1, Lookups: 1, Edges: 1, PartitionBits: 4, Audited: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	defer c.Down(context.Background())
	t.Run("has every metric that the docs name", func(t *testing.T) { testMetrics(t, c) })
	t.Run("shows in a browser", func(t *testing.T) { testBrowser(t, c) })
	t.Run("shows its load and its pauses", func(t *testing.T) { testPauses(t, c) })
	t.Run("shows its faults", func(t *testing.T) { testFaults(t, c) })
}

func fetch(t *testing.T, url string) string {
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func testMetrics(t *testing.T, c *local.Cluster) {
	// A refusal, since a counter with labels appears only once it has counted.
	c.ClientOptions().Transport.RoundTrip(t.Context(), c.Layout().Registrar.URL(), &api.Request{Op: api.OpStatement})
	const label, value = "a-private-label", "a-private-value"
	options := c.ClientOptions()
	options.WritePatience = time.Minute
	options.Locate = func(log client.Log) []string { return c.Layout().Logs[log.Index].PhoneURLs() } // the edge's
	phone, err := client.New(options)
	if err == nil {
		_, err = apptest.Save(t.Context(), phone, []byte(label), []byte(value))
	}
	if err != nil {
		t.Fatal(err)
	}
	var served string
	addresses := map[string]string{}
	for _, n := range c.Layout().Nodes() {
		addresses[n.Name] = n.Metrics
	}
	for name, edge := range c.LocalEdges() {
		addresses[name] = edge.Metrics
	}
	for name, address := range addresses {
		served += fetch(t, "http://"+address+"/metrics")
		if logged, err := os.ReadFile(c.LogFile(name)); err != nil || strings.Contains(served+string(logged), "a-private") {
			t.Errorf("the log or the metrics of %s hold a label or a value (%v)", name, err)
		}
	}
	// Only a replica that answers phones from a cell of several has a top and trails.
	wide, err := local.Up(t.Context(), t.TempDir(), local.Shape{Sequencers: 1, Cells: 1, Replicas: 2, Witnesses: 1, PartitionBits: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer wide.Close()
	defer wide.Down(context.Background())
	served += fetch(t, "http://"+wide.Layout().Logs[0].Replicas()[0].Metrics+"/metrics")
	meters, recorded := importer.NewMeters(func() bool { return true }), httptest.NewRecorder()
	meters.Rows("publish", nil)
	meters.Requests(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	node.Observatory(meters, nil).ServeHTTP(recorded, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	served += recorded.Body.String()
	reference, err := os.ReadFile("../../../docs/reference.md")
	for _, kind := range regexp.MustCompile(`# TYPE (keyferry_\w+) (\w+)`).FindAllStringSubmatch(served, -1) {
		if !strings.Contains(string(reference), "| `"+kind[1]+"` | "+kind[2]+" |") {
			t.Fatalf("docs/reference.md lacks the %s %s, which a node serves (%v)", kind[2], kind[1], err)
		}
	}
	for _, file := range []string{"deploy/alerts.yml", "deploy/grafana.json", "docs/reference.md"} {
		text, err := os.ReadFile("../../../" + file)
		names := regexp.MustCompile(`\b(keyferry|process)_[a-z_]*[a-z]\b`).FindAllString(string(text), -1)
		if len(names) < 10 {
			t.Fatalf("%s names %d metrics (%v)", file, len(names), err)
		}
		for _, name := range names {
			histogram := "# TYPE " + strings.TrimSuffix(strings.TrimSuffix(name, "_bucket"), "_count") + " histogram"
			if !strings.Contains(served, "# TYPE "+name+" ") && !strings.Contains(served, histogram) {
				t.Errorf("%s names %s, which no node serves", file, name)
			}
		}
	}
}

func testBrowser(t *testing.T, c *local.Cluster) {
	const hostile = "<script>document.title='run'</script>"
	operator := retire.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}
	if _, err := operator.Enrol(t.Context(), "old", hostile, retire.Keys([]receipt.DeviceKey{{1}})); err != nil {
		t.Fatal(err)
	}
	page := runPage(t, c)

	// The page stops answering after two refreshes, which the browser must then say.
	var requests, limit atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == page.Path() && limit.Load() > 0 && requests.Add(1) > limit.Load() {
			http.Error(w, "stopped", http.StatusBadGateway)
			return
		}
		page.ServeHTTP(w, r)
	}))
	defer server.Close()
	url := server.URL + page.Path()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(fetch(t, url), "What blocks it"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the page never showed the retirement")
		}
	}
	limit.Store(3)
	shown := browse(t, url)
	for _, want := range []string{"<title>Keyferry status</title>", "<dd>old-seq-1</dd>", "not started", "<bdi>&lt;script&gt;", `<p id="stale" role="alert">`} {
		if !strings.Contains(shown, want) {
			t.Errorf("the browser does not show %q in:\n%s", want, shown)
		}
	}
}

// testPauses makes lookups, and then pauses the lookup server for most of the time. The page must count the one and name the other.
func testPauses(t *testing.T, c *local.Cluster) {
	counted := func() (lookups uint64) {
		for _, n := range status.Collect(t.Context(), c.Net(), c.Layout()).Nodes {
			lookups += n.Usage.Traffic.Lookups
		}
		return lookups
	}
	phone, err := client.New(c.ClientOptions())
	if err != nil {
		t.Fatal(err)
	}
	before := counted()
	for i := range 20 {
		if _, err := phone.Lookup(t.Context(), []byte([]string{"a-private-label", "absent"}[i%2])); err != nil {
			t.Fatal(err)
		}
	}
	if got := counted() - before; got < 20 || got >= 30 { // a busy machine may make a phone repeat some
		t.Errorf("20 lookups counted as %d", got)
	}

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	prober, page := &status.Prober{Net: c.Net(), Layout: c.Layout}, status.NewPage(c.Net(), c.Layout)
	page.Probe = func(_ context.Context, r *status.Report) { r.NoteWaits(prober) }
	running.Go(func() { host.All(ctx, host.OS{}, prober.Run, page.Run) })
	running.Go(func() {
		for pid := c.PID("lookup-1"); ctx.Err() == nil && pid > 0; time.Sleep(300 * time.Millisecond) {
			syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(1500 * time.Millisecond)
			syscall.Kill(pid, syscall.SIGCONT)
		}
	})
	server := httptest.NewServer(page)
	defer server.Close()
	await(t, func() string { return fetch(t, server.URL+page.Path()) }, "pausing")
	await(t, func() string { return browse(t, server.URL+page.Path()) }, "lookup-1 is pausing", "Some lookups time out", "<dd>lookup-1 <small>p99")
}

// await reads a text until it matches every pattern.
func await(t *testing.T, read func() string, wanted ...string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		text := read()
		if !slices.ContainsFunc(wanted, func(want string) bool { return !regexp.MustCompile(want).MatchString(text) }) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("wanted %q in:\n%s", wanted, text)
		}
	}
}

// testFaults finishes the move, and then kills one node after another. The report and the browser must say what each costs.
func testFaults(t *testing.T, c *local.Cluster) {
	report := func() string {
		text, _ := json.Marshal(status.Collect(t.Context(), c.Net(), c.Layout()))
		return string(text)
	}
	if err := (operator.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}).Start(t.Context(), "old", operator.Pace{Percent: 100}); err != nil {
		t.Fatal(err)
	}
	await(t, report, `"done":true`, `"update_waits":\[[0,]*[1-9]`, `"monitor_waits":`, `"live_heap":\d+,"memory":\d+`)
	for _, step := range [][]string{
		{"new-auditor", "The auditor of the new log is .* behind, which leaves 2[34]h", "new-auditor is down"},
		{"new-seq-1", "The seal of the old log is held up: log new: ", "On the new log, lookups and updates fail"},
		{"old-seq-1", "On the old log, lookups and updates of labels that have not moved fail"},
		{"new-a-1", "some of its labels have no ready replica"},
	} {
		if err := c.Kill(step[0]); err != nil {
			t.Fatal(err)
		}
		await(t, report, step[1:]...)
	}
	page := runPage(t, c)
	server := httptest.NewServer(page)
	defer server.Close()
	await(t, func() string { return fetch(t, server.URL+page.Path()) }, "Needs attention")
	await(t, func() string { return browse(t, server.URL+page.Path()) },
		`"pill bad">seal held up<`, "lag not known", "new-auditor is down", `\d+% of \d`, "Update time", "Monitoring time")
}

// runPage returns a page that keeps up with a cluster until the test ends.
func runPage(t *testing.T, c *local.Cluster) *status.Page {
	page := status.NewPage(c.Net(), c.Layout)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { page.Run(t.Context()) })
	return page
}

func TestPageChangesWhileTextIsSelected(t *testing.T) {
	var drawings atomic.Int64
	mux := http.NewServeMux()
	mux.Handle("/page.js", http.FileServer(http.Dir("web")))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		verdict := "<b class=bad>Needs attention</b><ul><li>a is down</ul>"
		if drawings.Add(1) == 1 {
			verdict = "<b class=good>All are ready</b>"
		}
		io.WriteString(w, `<!doctype html><script src=page.js defer></script><p id=stale hidden></p><main><h1>Keyferry</h1>`+verdict+`</main>
			<script>getSelection().selectAllChildren(document.querySelector("h1")); setInterval(() => document.title = getSelection(), 100)</script>`)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	if shown := browse(t, server.URL); !strings.Contains(shown, `<b class="bad">Needs attention</b><ul><li>a is down`) || !strings.Contains(shown, "<title>Keyferry<") {
		t.Errorf("the browser shows %s", shown)
	}
}

// browse returns a page's document after five seconds of the browser's own time.
func browse(t *testing.T, url string) string {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	profile, err := os.MkdirTemp("", "chromium") // not t.TempDir, which fails if a child is still writing there
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(profile)
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--disable-sync", "--user-data-dir=" + profile, "--virtual-time-budget=5000", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // or it does not start
	}
	document, err := exec.CommandContext(t.Context(), chromium, args...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(document)
}
