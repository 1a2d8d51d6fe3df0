package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
)

// plan writes the cluster file with an edit, and returns its path.
func (d *recoveryDrill) plan(edit func(*deploy.Spec)) string {
	spec, err := deploy.ReadSpec(d.path("local.toml"))
	d.must(err)
	edit(spec)
	path := filepath.Join(d.TempDir(), "cluster.toml")
	d.must(deploy.WriteSpec(path, spec))
	return path
}

// colleague returns another operator's folder, with the secrets.
func (d *recoveryDrill) colleague() *recoveryDrill {
	other := &recoveryDrill{T: d.T, dir: d.TempDir()}
	for _, name := range []string{"config", "secrets"} {
		d.must(os.CopyFS(other.path(name), os.DirFS(d.path(name))))
	}
	return other
}

func TestNoMoveStartsIntoALogThatIsBeingRemoved(t *testing.T) {
	d := startRecoveryDrill(t)
	other := d.colleague()
	other.run(0, "init", d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] }))
	d.says(1, `takes log "new" out`, "migrate", "start", "--percent=50")

	d.run(0, "rotate", "certificates") // the removal is given up
	d.run(0, "migrate", "start", "--percent=50")
}

func TestAnUnusedLogCanGoWhileTheOneBeforeItCannotSave(t *testing.T) {
	d := startRecoveryDrill(t)
	other := d.colleague()
	d.kill("old-witness-")
	other.run(0, "init", d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] }))
	d.run(0, "up")
	d.says(1, `takes log "new" out`, "migrate", "start", "--dry-run")
	d.says(1, `takes log "new" out`, "migrate", "start", "--percent=50")

	d.run(0, "rotate", "certificates") // the removal is given up
	d.run(0, "migrate", "start", "--percent=50")
	d.kill("old-witness-")
	d.says(1, "so it must stay", "init", d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] }))
}

func TestAStartThatDiedAfterItsClaimIsFinishedByRepeatingIt(t *testing.T) {
	d := startRecoveryDrill(t)
	d.each("new-seq-1", func(c *local.Cluster, _ string) error {
		return operator.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}.ClaimForMove(t.Context(), c.Layout().Log("new"), c.Revision())
	})
	other, without := d.colleague(), d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] })
	other.says(1, "cut short, repeat it", "init", without)
	d.kill("old-witness-") // the start may only be paused, so the other keeper must refuse too
	other.says(1, "cut short, repeat it", "init", without)
	d.run(0, "up")
	d.run(0, "migrate", "start", "--percent=50")
	d.run(0, "migrate", "wait")
}

func TestNoRecoveryEndsInALogThatIsBeingRemoved(t *testing.T) {
	for name, filledFirst := range map[string]bool{"before the fill": false, "before the notice": true} {
		t.Run(name, func(t *testing.T) {
			d := startRecoveryDrill(t)
			d.run(0, "notice", "trust", "--threshold=1", strings.TrimSpace(d.exec(0, "notice", "keygen", d.path("a.key"))))
			fill := func() {
				d.says(3, "signatures", "recover")
				d.exec(0, "notice", "sign", "--key", d.path("a.key"), d.path("recovery/new.notice"))
			}
			if filledFirst {
				d.kill("old-")
				fill()
				d.each("new-seq-1", func(c *local.Cluster, _ string) error { // as an init does that was paused after its checks
					return operator.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}.ClaimForRemoval(t.Context(), c.Layout().Log("new"), c.Revision()+1, false)
				})
			} else {
				d.colleague().run(0, "init", d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] }))
				d.kill("old-")
			}
			d.says(1, `takes log "new" out`, "recover")
			d.run(0, "rotate", "certificates") // the removal is given up
			if !filledFirst {
				fill()
			}
			d.run(0, "recover")
		})
	}
}

func TestNoRecoveryEndsInALogThatWasDownWhenItWasRemoved(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("new-")
	other, without := d.colleague(), d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] })
	other.says(3, "a recovery could still send phones to it", "init", without)
	d.run(0, "up")
	other.run(0, "init", without)
	d.kill("old-")
	d.says(1, `takes log "new" out`, "recover")
}

func TestAnUnusedLogThatCannotStartGoesOnceItIsLost(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("new-")
	d.colleague().run(0, "init", "--lost=new", d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] }))
	d.run(0, "up") // even after a false word, the old log has the record
	d.says(1, `takes log "new" out`, "migrate", "start", "--percent=50")
}

func TestADryRunForeseesWhetherAnUnusedLogCanGo(t *testing.T) {
	d := startRecoveryDrill(t)
	without := d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] })
	d.run(0, "init", "--dry-run", without)
	d.run(0, "migrate", "start", "--dry-run") // which a record of the removal would refuse
	d.kill("new-")
	d.says(3, "a recovery could still send phones to it", "init", "--dry-run", without)
}

func TestAnUnusedLogIsNotLostWhileOneOfItsNodesRuns(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("new-seq-")
	d.says(1, "is not lost", "init", "--lost=new", d.plan(func(s *deploy.Spec) { s.Logs = s.Logs[:1] }))
}

func TestALogsLastCellGoesOnlyOnceItsArchiveIsPublished(t *testing.T) {
	d, web := startRecoveryDrill(t), t.TempDir()
	d.publishAt(web)
	d.must(os.WriteFile(d.path("roster"), []byte(d.run(0, "cohort", "key", "--device=asleep")), 0o600))
	for _, step := range [][]string{
		{"cohort", "enrol", "all", d.path("roster")}, {"migrate", "start", "--percent=100"}, {"migrate", "wait"}, {"migrate", "seal"},
		{"cohort", "freeze"}, {"cohort", "except", "all", "--reason=asleep"}, {"receipt", "record"}, {"retire"},
	} {
		d.run(0, step...)
	}
	var shipped map[string]any
	d.must(json.Unmarshal(d.bundle, &shipped))
	shipped["logs"] = shipped["logs"].([]any)[:1] // as in an app from before the new log was added
	early, err := json.Marshal(shipped)
	d.must(errors.Join(err, os.WriteFile(d.path("early.json"), early, 0o600)))
	d.exec(0, "receipt", "verify", "--public", d.path("early.json"), d.path("receipts/old"))

	without := d.plan(func(s *deploy.Spec) {
		old := s.Logs[0]
		old.Sealed, old.Sequencers, old.Witnesses, old.Movers, old.Cells = true, nil, nil, nil, nil
	})
	d.says(1, "not whole", "init", without)

	d.must(os.CopyFS(web, os.DirFS(d.path(deploy.ArchiveDir))))
	d.must(filepath.WalkDir(web, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path[len(web):], "tile") {
			return os.Truncate(path, 32)
		}
		return err
	}))
	d.says(1, "not whole", "init", without)

	d.run(0, "init", without, "--archive-at", d.path(deploy.ArchiveDir))
	d.run(0, "status")
	d.must(os.RemoveAll(web))
	d.says(3, "cannot get past the old log", "status")
}

func TestAnOutdatedFolderWithdrawsNoErasureAndMakesNoEdge(t *testing.T) {
	d := startRecoveryDrill(t)
	outdated := d.colleague()
	d.run(0, "rotate", "token-key", "add")
	d.run(0, "down")
	d.run(0, "up")
	outdated.says(3, "a revision that this folder lacks", "status", "--json") // among the troubles, which the page shows too
	outdated.says(1, "has revision", "erasures", "--withdraw=20200101T000000.000Z-AAAAAAAA")
	outdated.says(1, "has revision", "edge", "init", t.TempDir())
}

func TestServersThatLackTheTokenKeysAreAnOutage(t *testing.T) {
	d := startRecoveryDrill(t)
	provider := httptest.NewTLSServer(http.NotFoundHandler())
	defer provider.Close()
	d.run(0, "down")
	d.must(os.WriteFile(d.path("local.toml"), fmt.Appendf(d.read("local.toml"), "\n[tokens]\nkeys = %q\naudience = \"a\"\nissuer = \"i\"\n", provider.URL), 0o600))
	d.run(0, "up")
	d.says(3, "lookups and updates fail: no server that phones call has fresh token keys", "status")
	d.says(3, "fresh token keys", "migrate", "start", "--percent=1")
}

func TestWitnessesThatNeverCountedCanBeTakenBack(t *testing.T) {
	d := startRecoveryDrill(t, "--witnesses=0")
	d.run(0, "init", d.plan(func(s *deploy.Spec) {
		s.Logs[0].Witnesses = []*deploy.NodeSpec{{Name: "absent", Address: "127.0.0.1:1"}}
	}))
	d.says(1, "--trial", "init", d.path("local.toml"))
	d.run(0, "init", "--trial", d.path("local.toml"))
	d.run(0, "update", "--device=phone", "alice", "key")
}
