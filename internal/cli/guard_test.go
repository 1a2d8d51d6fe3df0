package cli_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// change edits the cluster file, and restarts the nodes that have a prefix.
func (d *recoveryDrill) change(prefix string, edit func(old, next *deploy.LogSpec)) {
	d.kill(prefix)
	spec, err := deploy.ReadSpec(d.path("local.toml"))
	d.must(err)
	edit(spec.Logs[0], spec.Logs[1])
	d.must(deploy.WriteSpec(d.path("local.toml"), spec))
	d.run(0, "up")
}

// background starts a command. The result waits until that has said something, and then until it has succeeded.
func (d *recoveryDrill) background(args ...string) (says func(string), succeeds func()) {
	out, err := os.CreateTemp(d.TempDir(), "")
	d.must(err)
	cmd := exec.CommandContext(d.Context(), "keyferry", append(args, "--dir", d.dir)...)
	cmd.Stdout, cmd.Stderr = out, out
	d.must(cmd.Start())
	d.must(out.Close())
	return func(text string) {
		d.eventually(text, func() string { said, _ := os.ReadFile(out.Name()); return string(said) })
	}, func() { d.must(cmd.Wait()) }
}

// importProgress finds how far an import has got.
var importProgress = regexp.MustCompile(`(?s).*(checking: \w+|importing: \d+ of)`)

// eventually waits for a minute. An import takes as long as its processors make it, so its minute runs from its last progress.
func (d *recoveryDrill) eventually(text string, output func() string) {
	d.Helper()
	var reached string
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if said := output(); strings.Contains(said, text) {
			return
		} else if progress := importProgress.FindStringSubmatch(said); progress != nil && progress[1] != reached {
			reached, deadline = progress[1], time.Now().Add(time.Minute)
		} else if time.Now().After(deadline) {
			d.Fatalf("%q was never said:\n%s", text, said)
		}
	}
}

// refusesToMove requires the dry run and the start to agree, and to leave no trace.
func (d *recoveryDrill) refusesToMove(why string) {
	d.Helper()
	d.says(3, why, "migrate", "start", "--dry-run")
	d.says(3, why, "migrate", "start")
	d.says(3, "no move from", "migrate", "wait")
}

func TestAMoveIsRefusedIfPhonesCouldNotFollowIt(t *testing.T) {
	d := startRecoveryDrill(t)
	var oldLog, newLog string
	d.each("old-a-1", func(c *local.Cluster, _ string) error {
		oldLog, newLog = c.Node("old-a-1").URL(), c.Node("new-a-1").URL()
		return nil
	})
	d.change("registrar", func(_, next *deploy.LogSpec) { next.URLs = []string{newLog, oldLog} })
	d.refusesToMove("a phone could not use the new log at " + oldLog)
	d.change("registrar", func(_, next *deploy.LogSpec) { next.URLs = []string{newLog} })
	d.run(0, "migrate", "start", "--dry-run")
}

func TestAFolderThatMissedAChangeTakesNoLastingStep(t *testing.T) {
	d := startRecoveryDrill(t)
	stale := &recoveryDrill{T: t, dir: t.TempDir()}
	d.must(os.CopyFS(stale.path("config"), os.DirFS(d.path("config"))))
	d.must(os.CopyFS(stale.path("secrets"), os.DirFS(d.path("secrets"))))
	d.change("registrar", func(old, _ *deploy.LogSpec) { old.Lookups = append(old.Lookups, &deploy.NodeSpec{Name: "added"}) })
	d.eventually("copy the latest config/", func() string {
		said, _ := exec.CommandContext(t.Context(), "keyferry", "migrate", "start", "--dry-run", "--dir", stale.dir).CombinedOutput()
		return string(said)
	})
	for _, step := range [][]string{
		{"erase", "account-1"}, {"import", d.path("accounts")}, {"migrate", "start"}, {"migrate", "seal"},
		{"recover"}, {"recover", "--dry-run"}, {"notice", "trust", "--threshold=1", base64.StdEncoding.EncodeToString(make([]byte, 32))},
		{"cohort", "enrol", "phones", "-"}, {"cohort", "except", "phones", "--reason=lost"}, {"cohort", "freeze"}, {"cohort", "list"},
		{"receipt", "record"}, {"retire"}, {"vouch", "old", "1"}, {"reseed", "old-seq-1"},
		{"kubernetes", "values"}, {"kubernetes", "secrets"}, {"kubernetes", "first-start", "new"},
	} {
		stale.says(1, "copy the latest config/", step...)
	}
	stale.says(1, "is out of date", "rotate", "certificates")
	stale.says(0, "No such erasure", "erasures")
	d.phone("reader", "").sees("account-1", "imported key 1")
	d.says(3, "no move from", "migrate", "wait")
	d.run(0, "migrate", "start", "--rate=5")
	stale.says(0, "paused", "migrate", "pause")
	stale.says(1, "copy the latest config/", "migrate", "resume")
	d.says(0, "No log serves", "erase", "account-1")
}

func TestAMoveSaysWhatHoldsItUp(t *testing.T) {
	d := startRecoveryDrill(t, "--lookup-servers=1")
	d.kill("old-mover")
	d.says(3, "no mover of the old log is running", "migrate", "start")
	d.run(0, "up")
	d.run(0, "migrate", "start", "--rate=5")
	d.kill("lookup-1.new")
	says, succeeds := d.background("migrate", "wait")
	says("held up (log new: none of its lookup servers is ready")
	d.says(3, "held up (log new: none", "status")
	d.run(0, "migrate", "start", "--rate=1000")
	d.run(0, "up")
	succeeds()
	d.run(0, "migrate", "seal")
	d.kill("lookup-1.new")
	d.says(3, "the labels that have moved depend on log new", "migrate", "wait")
}

func TestStatusCountsFrozenLabels(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "migrate", "start", "--rate=5")
	d.kill("old-mover")
	f, err := deploy.Open(d.dir)
	d.must(err)
	defer f.Close()
	d.eventually("frozen until they are copied, held up (no mover", func() string {
		idle := &protocol.Swept{Partitions: []epoch.Partition{0}, Hold: new(epoch.EndRank)} // as of a mover's last moments
		protocol.Sweep.Call(t.Context(), f.Net(), "old-seq-1", idle, time.Second)
		return d.run(0, "status")
	})
	d.says(0, "paused, and held up", "migrate", "pause")
	d.run(0, "up")
	d.eventually(`"frozen":0`, func() string { return d.run(0, "status", "--json") })
}

func TestALookupServerHoldsMoreThanItsMemory(t *testing.T) {
	d := startRecoveryDrill(t)
	const small = 64 << 20
	d.change("old-lookup", func(old, _ *deploy.LogSpec) {
		old.Lookups = []*deploy.NodeSpec{{Name: "old-lookup-1", Memory: small}}
	})
	var accounts bytes.Buffer
	for i := range 2500 {
		fmt.Fprintf(&accounts, "{\"label\": \"large-%d\", \"value_base64\": %q}\n", i, base64.StdEncoding.EncodeToString(make([]byte, 16_000)))
	}
	d.must(os.WriteFile(d.path("large"), accounts.Bytes(), 0o600))
	d.run(0, "import", d.path("large"))
	d.run(0, "lookup", "--device=phone", "large-2499")
	d.each("old-lookup", func(c *local.Cluster, name string) error {
		d.eventually("true", func() string {
			room, err := protocol.ReadRoom.Call(t.Context(), c.Net(), name, &rpc.None{}, time.Second)
			return fmt.Sprint(err == nil && room.Leaves > 2500)
		})
		return nil
	})
}

func TestADryRecoveryChangesNothingAndARealOneCountsEachLabelOnce(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "migrate", "start", "--percent=50")
	d.run(0, "migrate", "wait")
	d.says(1, "is working", "recover", "--dry-run")
	spec := d.read("local.toml")
	stayed := 0 // a label that has moved can be read only until the new log's last lease ends
	for !strings.Contains(d.run(0, "lookup", "--device=scout", fmt.Sprint("account-", stayed)), "in the old log") {
		if stayed++; stayed == drillAccounts {
			t.Fatal("every label has moved")
		}
	}
	d.kill("new-seq")
	d.says(0, "would be stopped: old-seq-1", "recover", "--dry-run", "--to=log3")
	d.says(0, "in the old log", "lookup", "--device=phone", fmt.Sprint("account-", stayed))
	d.run(0, "down")
	d.says(0, fmt.Sprintf("with %d labels to read", drillAccounts), "recover", "--dry-run", "--to=log3")
	d.says(1, "no sound copy", "recover", "--dry-run", "--to=log3", "--head=old=999999")
	if !bytes.Equal(spec, d.read("local.toml")) || !bytes.Equal(d.bundle, d.read(deploy.PublicFile)) {
		t.Fatal("a dry run changed the folder")
	}
	d.says(0, fmt.Sprintf("%d labels copied (0 as erased), 0 moved before", drillAccounts), "recover", "--to=log3")
}

func TestADryRecoveryLeavesTheChoiceOfHeadOpen(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("old-")
	d.says(0, "would end at head 2:", "recover", "--dry-run", "--head=old=2")
	d.says(0, fmt.Sprintf("%d labels copied", drillAccounts), "recover")
}

func TestABackupFromBeforeNewRecoveryKeysNeverPublishesTheEarlierOnes(t *testing.T) {
	d := startRecoveryDrill(t)
	backup := &recoveryDrill{T: t, dir: t.TempDir()}
	replace := func(to, from *recoveryDrill, folders ...string) {
		for _, folder := range folders {
			d.must(os.RemoveAll(to.path(folder)))
			d.must(os.CopyFS(to.path(folder), os.DirFS(from.path(folder))))
		}
	}
	replace(backup, d, "config", "secrets", "recovery")
	d.must(os.WriteFile(backup.path(deploy.PublicFile), d.bundle, 0o600))
	key := strings.TrimSpace(d.exec(0, "notice", "keygen", d.path("ada.key")))
	d.run(0, "notice", "trust", "--threshold=1", key)

	// Elsewhere, the running nodes tell.
	d.eventually("copy the latest config/", func() string {
		said, _ := exec.CommandContext(t.Context(), "keyferry", "cohort", "list", "--dir", backup.dir).CombinedOutput()
		return string(said)
	})
	backup.says(1, "is out of date", "init", d.path("local.toml"))

	// In place, and with every node down, the bundles do.
	d.run(0, "down")
	latest := &recoveryDrill{T: t, dir: t.TempDir()}
	replace(latest, d, "config")
	replace(d, backup, "config", "recovery")
	d.must(os.WriteFile(d.path(deploy.PublicFile), d.bundle, 0o600))
	d.says(1, "is out of date", "init", d.path("local.toml"))
	d.says(1, "copy the latest config/", "recover")

	// The latest config/ outranks the files that are left from the backup, and the other way round.
	replace(d, latest, "config")
	d.run(0, "init", d.path("local.toml"))
	replace(backup, d, "recovery")
	backup.run(0, "init", "--nodes-down", d.path("local.toml"))
	for _, folder := range []*recoveryDrill{d, backup} {
		if public := folder.read(deploy.PublicFile); !bytes.Contains(public, []byte(key)) {
			t.Errorf("the new key is not in %s", public)
		}
	}
}

func TestNoRecoveryKeysChangeWhileNoNodeAnswers(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "down")
	other, trust := d.colleague(), []string{"notice", "trust", "--threshold=1", strings.TrimSpace(d.exec(0, "notice", "keygen", d.path("ada.key")))}
	d.must(os.WriteFile(other.path(deploy.PublicFile), d.bundle, 0o600))
	other.says(3, "--nodes-down", trust...)
	other.run(0, append(trust, "--nodes-down")...)
	d.run(0, trust...) // a trial's nodes run from the bundles in its folder
}

func TestAStrayNodeDoesNotSpeakForAStoppedCluster(t *testing.T) {
	d := startRecoveryDrill(t)
	other := d.colleague()
	d.kill("old-")
	d.kill("new-") // which leaves the registrar
	other.says(3, "--nodes-down", "rotate", "certificates")
	other.run(0, "rotate", "certificates", "--nodes-down")
}
