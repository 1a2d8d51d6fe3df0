package cli_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

func TestARecoveryThatRunsOutOfDescriptorsAdvisesGivingNothingUp(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "backup", "--to", d.path("vault"))
	d.run(0, "down")
	head := advisedHead(d.run(1, "recover", "--dry-run", "--backup", d.path("vault")))
	d.exec(0, "backup", "unpack", d.path("vault"), d.path("unpacked"))
	for _, copies := range [][]string{{"--copy", "old=" + d.path("unpacked/logs/old")}, {"--backup", d.path("vault")}} {
		advised := false
		for limit := 12; ; limit += 3 {
			args := append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec keyferry "$@"`, limit), "sh", "recover", "--dry-run", "--head", head, "--dir", d.dir}, copies...)
			out, err := exec.CommandContext(t.Context(), "sh", args...).CombinedOutput()
			if err == nil {
				break
			}
			text := string(out)
			if limit > 400 || strings.Contains(text, "--lost") || strings.Contains(text, "give it up") || strings.Contains(text, "earlier --head") {
				t.Fatalf("with %d descriptors and %q, it says:\n%s", limit, copies, out)
			}
			advised = advised || strings.Contains(text, "ulimit -n")
		}
		if !advised {
			t.Errorf("with %q, no run named the limit", copies)
		}
	}
}

func TestABackupFromBeforeTheSealLeadsToTheSealedLogsOwnCopy(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "backup", "--to", d.path("vault"))
	d.moveAndSeal()
	d.each("registrar", func(c *local.Cluster, _ string) error { return c.AddLog(t.Context()) })
	d.run(0, "up")
	d.kill("new-seq")
	d.kill("new-a-")
	d.kill("old-a-")
	d.must(os.Rename(d.path("local.toml"), d.path("aside.toml"))) // so that the command stops no node itself
	defer os.Rename(d.path("aside.toml"), d.path("local.toml"))
	command := []string{"recover", "--to=log3", "--backup", d.path("vault"), "--nodes-down"}
	command = append(command, "--head", advisedHead(d.run(1, command...)))
	d.says(1, "give their data with --copy", command...)
	d.run(0, append(command, "--dry-run", "--copy", "old="+d.data("old-a-1"), "--copy", "old="+d.data("old-a-2"))...)
}

func (d *recoveryDrill) moveAndSeal() {
	for _, step := range []string{"start", "wait", "seal"} {
		d.run(0, "migrate", step)
	}
}

func advisedHead(refusal string) string {
	return regexp.MustCompile(`--head (\S+)`).FindStringSubmatch(refusal)[1]
}

func TestARecoveryFromATheftSaysThatALaterCopyIsDamaged(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "backup", "--to", d.path("vault"))
	d.run(0, "update", "--device=thief", "account-1", "THE THIEF'S KEY")
	d.run(0, "down")
	command := []string{"recover", "--dry-run", "--backup", d.path("vault")}
	command = append(command, "--stolen", "--head", advisedHead(d.run(1, command...)))
	for _, node := range []string{"old-a-1", "old-a-2"} {
		command = append(command, "--copy", "old="+d.data(node))
		d.must(filepath.WalkDir(d.data(node), func(path string, entry fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); err == nil && bytes.Contains(content, []byte("THIEF'S")) {
				return os.WriteFile(path, bytes.ReplaceAll(content, []byte("THIEF'S"), []byte("THIEF'Z")), 0o600)
			}
			return err
		}))
	}
	d.says(1, "damaged", command...)
}
