package cli_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// get returns the body of an answer, or the error.
func get(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func TestStatusWaitsUntilEveryNodeIsReady(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("old-mover")
	d.says(0, "Start old-mover-1 with `keyferry up --dir "+d.dir+"`", "status")
	d.says(3, "keyferry: unfinished: old-mover-1 is down", "status", "--wait", "--timeout=1s")
	d.says(2, "--timeout goes with --wait", "status", "--timeout=1s")
	var said strings.Builder
	waiting := exec.CommandContext(t.Context(), "keyferry", "status", "--wait", "--timeout=2m", "--dir", d.dir)
	waiting.Stdout = &said
	d.must(waiting.Start())
	d.run(0, "up")
	if err := waiting.Wait(); err != nil || strings.Contains(said.String(), "old-mover-1 is down") {
		t.Errorf("%v:\n%s", err, &said)
	}
}

func TestTheFolderDefaultsToAVariableAndThenToTheCurrentOne(t *testing.T) {
	d := startRecoveryDrill(t)
	for name, c := range map[string]struct {
		variable, inside string
		flags            []string
		code             int
	}{
		"the variable":          {variable: d.dir, inside: t.TempDir()},
		"the current folder":    {inside: d.dir},
		"the flag goes first":   {variable: t.TempDir(), inside: t.TempDir(), flags: []string{"--dir", d.dir}},
		"the variable is wrong": {variable: t.TempDir(), inside: d.dir, code: 1},
		"neither":               {inside: t.TempDir(), code: 2},
	} {
		cmd := exec.CommandContext(t.Context(), "keyferry", append([]string{"cohort", "list"}, c.flags...)...)
		cmd.Dir, cmd.Env = c.inside, append(os.Environ(), "KEYFERRY_DIR="+c.variable)
		if said, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != c.code {
			t.Errorf("%s: exit code %d\n%s", name, cmd.ProcessState.ExitCode(), said)
		}
	}
}

func TestAFolderThatMissedARotationCallsNoNodeDown(t *testing.T) {
	d := startRecoveryDrill(t)
	stale := &recoveryDrill{T: t, dir: t.TempDir()}
	d.must(os.CopyFS(stale.path("config"), os.DirFS(d.path("config"))))
	for _, step := range []string{"add", "switch", "drop"} {
		d.run(0, "rotate", "authority", step)
		d.run(0, "up")
		d.run(0, "status", "--wait")
	}
	if said := stale.run(3, "status"); !strings.Contains(said, "missed a rotation") || regexp.MustCompile(`\bdown\b|\bfail\b`).MatchString(said) {
		t.Errorf("status says:\n%s", said)
	}
}

func TestNodesShowTheTimeOfTheLastBackup(t *testing.T) {
	d := startRecoveryDrill(t)
	var report struct{ Nodes []struct{ Metrics string } }
	d.must(json.Unmarshal([]byte(d.run(0, "status", "--json")), &report))
	noted := func() bool {
		return regexp.MustCompile(`keyferry_node_backup_timestamp_seconds\{.*\} [1-9]`).MatchString(get("http://" + report.Nodes[0].Metrics + "/metrics"))
	}
	if d.run(2, "backup", "--to", "ftp://nowhere"); noted() {
		t.Error("a backup that failed was noted")
	}
	if d.run(0, "backup", "--to", t.TempDir()); !noted() {
		t.Error("the backup was not noted")
	}
}

func TestAPublisherHasMetricsAndAHealthCheck(t *testing.T) {
	d := startRecoveryDrill(t)
	publisher := exec.CommandContext(t.Context(), "keyferry", "publisher", "--dir", d.path("publisher"), "--listen=127.0.0.1:0", "--metrics=127.0.0.1:0", "--json")
	out, err := publisher.StdoutPipe()
	d.must(err)
	d.must(publisher.Start())
	t.Cleanup(func() { publisher.Wait() })
	var at struct{ URL, Metrics string }
	d.must(json.NewDecoder(out).Decode(&at))
	d.eventually("keyferry_publisher_ready 1", func() string { return get("http://" + at.Metrics + "/metrics") })

	request, err := http.NewRequest(http.MethodPost, at.URL+"/v1/publish", strings.NewReader(`{"rows": [{"label": "a-private-label", "value": "a2V5", "revision": 1}]}`))
	d.must(err)
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(d.read("publisher/publish.token"))))
	d.eventually(`keyferry_publisher_request_seconds_count{code="200"}`, func() string {
		request.Body, _ = request.GetBody()
		response, err := http.DefaultClient.Do(request)
		d.must(err)
		response.Body.Close()
		return get("http://" + at.Metrics + "/metrics")
	})
	if served := get("http://" + at.Metrics + "/metrics"); !strings.Contains(served, `keyferry_publisher_rows_total{op="publish",outcome=`) || strings.Contains(served, "a-private") {
		t.Errorf("the metrics are:\n%s", served)
	}
	d.kill("old-a")
	d.eventually("not ready", func() string { return get("http://" + at.Metrics + "/readyz") })
	d.eventually("running", func() string { return get("http://" + at.Metrics + "/healthz") })
}

func TestAnEarlierVersionDoesNotPassForTheCurrentOne(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "update", "--device=phone", "alice", "revoked")
	d.run(0, "update", "--device=phone", "alice", "current")
	d.says(0, "It may have been replaced since", "lookup", "--device=support", "alice", "--version=0")
}
