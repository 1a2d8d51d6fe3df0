package cli_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/backup"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
)

// A thief erases an account with the operator's key, and the operator erases another. Backups go on before anyone notices.
func TestOnlyARecoveryFromATheftBringsBackWhatAThiefErased(t *testing.T) {
	for name, later := range map[string][]string{"from a layer": {"backup"}, "from a list": {"backup", "--full"}} {
		t.Run(name, func(t *testing.T) {
			d, place := startRecoveryDrill(t), t.TempDir()
			d.run(0, "backup", "--to", place)
			head := fmt.Sprint("--head=old=", d.phone("alice", "alice").update("1").lookUp("alice").Size) // of which no backup was made
			thief, err := local.Open(d.dir)
			d.must(err)
			defer thief.Close()
			_, err = operator.Operator{Host: host.OS{}, Net: thief.Net(), Layout: thief.Layout}.Erase(t.Context(), []byte("account-1"))
			d.must(err)
			d.run(0, "erase", "account-2")
			d.run(0, append(later, "--to", place)...)
			d.run(0, "backup", "--to", place)
			d.run(0, "backup", "check", place)
			d.kill("old-seq")
			d.destroy("old-a")

			d.says(1, `lack the current values of ["account-1"]`, "recover", "--backup", place, head, "--revive")
			d.says(1, `for "account-1", and the erasure log has no such erasure`, "recover", "--backup", place, head, "--stolen", "--erasure=all")
			d.run(0, "recover", "--backup", place, head, "--stolen", "--erasure=all", "--revive")
			d.says(0, base64.StdEncoding.EncodeToString([]byte("imported key 1")), "lookup", "--json", "--device=contact", "account-1")
			d.says(0, "was erased", "lookup", "--device=contact", "account-2")
		})
	}
}

// Some of the accounts that the thief erases have moved, so he erases them in both logs.
func TestARecoveryInAMoveBringsBackWhatAThiefErasedInBothLogs(t *testing.T) {
	const stolen = 20
	d, place := startRecoveryDrill(t), t.TempDir()
	d.run(0, "migrate", "start", "--percent=50")
	d.run(0, "migrate", "wait")
	var trusted backup.Summary
	d.must(json.Unmarshal([]byte(d.run(0, "backup", "--json", "--to", place)), &trusted))
	thief, err := local.Open(d.dir)
	d.must(err)
	defer thief.Close()
	for i := range stolen {
		_, err = operator.Operator{Host: host.OS{}, Net: thief.Net(), Layout: thief.Layout}.Erase(t.Context(), fmt.Append(nil, "account-", i))
		d.must(err)
	}
	d.run(0, "erase", fmt.Sprint("account-", stolen))
	d.run(0, "backup", "--full", "--to", place)

	d.run(0, "recover", "--backup", place, "--to=log3", "--stolen", "--erasure=all", "--revive", fmt.Sprint("--head=old=", trusted.Logs[0].Size), fmt.Sprint("--head=new=", trusted.Logs[1].Size))
	for i := range stolen {
		d.says(0, fmt.Sprintf(`"imported key %d"`, i), "lookup", "--allow-reverted", "--device=contact", fmt.Sprint("account-", i))
	}
	d.says(0, "was erased", "lookup", "--device=contact", fmt.Sprint("account-", stolen))
}

// The thief erases two accounts from the operator's own folder. No backup has the value of the second.
func TestARecoveryFromATheftLeavesErasedOnlyWhatTheOperatorNames(t *testing.T) {
	d, place := startRecoveryDrill(t), t.TempDir()
	d.run(0, "backup", "--to", place)
	head := fmt.Sprint("--head=old=", d.phone("alice", "alice").update("1").lookUp("alice").Size)
	command := []string{"recover", "--backup", place, "--stolen", head}
	both := filepath.Join(t.TempDir(), "labels")
	d.must(os.WriteFile(both, []byte(`{"label": "account-1"}`+"\n"+`{"label": "alice"}`), 0o600))
	d.run(0, "erase", "--file", both)
	d.run(0, "erase", "account-2")
	ids := regexp.MustCompile(`\d{8}T[\d.]+Z-\w+`).FindAllString(d.run(0, "erasures"), -1)
	thiefs, own := slices.Min(ids), slices.Max(ids)
	d.run(0, "backup", "--to", place)
	d.says(1, thiefs+` are ["account-1" "alice"]`, command...)

	d.run(0, "erasures", "--withdraw", thiefs)
	d.says(1, "--erasure "+own, command...)
	command = append(command, "--erasure", own)
	d.says(1, `lack the current values of ["alice"]`, append(command, "--accept-loss=another")...)
	d.run(0, append(command, strings.Fields(regexp.MustCompile(`--accept-loss \w+`).FindString(d.run(1, command...)))...)...)
	d.says(0, `"imported key 1"`, "lookup", "--allow-reverted", "--device=contact", "account-1")
	d.says(0, "was erased", "lookup", "--device=contact", "account-2")
}
