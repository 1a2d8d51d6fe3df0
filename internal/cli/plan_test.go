package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/plan"
)

func TestTheManualsSizesAreThoseThatPlanPrints(t *testing.T) {
	page, err := os.ReadFile("../../docs/performance.md")
	if err != nil {
		t.Fatal(err)
	}
	command := regexp.MustCompile(`    keyferry (plan .*) --age`).FindSubmatch(page)
	rows := regexp.MustCompile("(?m)^\\| `(--age .*?)` \\|.*?\\| (.*) \\|$").FindAllStringSubmatch(string(page), -1)
	if command == nil || len(rows) == 0 {
		t.Fatal("the page has no table of plans")
	}
	for _, row := range rows {
		output, err := exec.CommandContext(t.Context(), "keyferry", strings.Fields(fmt.Sprintf("%s %s --json", command[1], row[1]))...).Output()
		var p plan.Plan
		if err != nil || json.Unmarshal(output, &p) != nil {
			t.Fatalf("%s: %v: %s", row[1], err, output)
		}
		servers := 0
		for _, tier := range p.Tiers {
			if strings.HasSuffix(tier.Role, plan.LookupServers) {
				servers += tier.Machines
			}
		}
		if want := fmt.Sprintf("%d | %d | %d | %d | %d", servers, p.Tiers[0].Machines, p.Cores, p.Memory>>30, (p.Disk-1)>>30+1); strings.ReplaceAll(row[2], ",", "") != want {
			t.Errorf("the row for %s should end with %s", row[1], want)
		}
	}
}
