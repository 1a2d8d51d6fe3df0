package faulttest

import (
	"encoding/json"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/planted"
)

var plant = flag.Bool("plant", false, "run a drill on real processes with each planted bug, and without it")

const (
	root   = "../../../.."
	small  = " --json --replicas 1 --cores 2"
	strike = "drill faults --scale 0.0001 --at-seal kill-leaders --faults "
)

// exposures has, for each bug, a drill that exposes it and the violation that it must report.
// None of those comes from the fleet's ledger. Replicas stop a log that signs too early from
// forking, and the witness one that has lost heads, so there the drill sees it halt.
var exposures = map[string]exposure{
	"sign-before-commit": {command: strike + "lone-leader --period 100ms", symptom: `P2/(halted|one-head|consistent)`},
	"skipped-fence":      {command: strike + "pause-movers --aim --updates 100", symptom: `P1/copied`},
	"missing-sync":       {command: strike + "blackout", symptom: `P1/kept|P2/(halted|one-head|consistent)`, losingPower: true},
	"ignored-lease":      {command: strike + "strand-replica", symptom: `P3/left`},
}

type exposure struct {
	command, symptom string
	losingPower      bool
	setting          []planted.Edit // made with the bug and without it
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range planted.Bugs {
		t.Run(bug.Name, func(t *testing.T) { exposures[bug.Name].try(t, bug) })
	}
}

// The rules for owners, recoveries, auditors and leases each have a bug of their own, which only this drill looks for.
func TestEachRuleCatchesItsBug(t *testing.T) {
	const (
		recovers = "drill recovery --scale 0.0001 --lookup-servers 1"
		audits   = strike + "empty-auditors --audited --lookup-servers 1"
	)
	edit := func(file, before, after string) []planted.Edit {
		return []planted.Edit{{File: file, Old: before, New: after}}
	}
	for rule, c := range map[check.Rule]struct {
		command string
		edits   []planted.Edit
	}{
		check.Once:      {recovers, edit("client/internal/update/call.go", "case c.repeats(s):", "case false:")},
		check.Slot:      {recovers, edit("client/internal/update/call.go", "s.overwritten(c.base) || c.outdated(s) || c.barred(s);", "false;")},
		check.Told:      {recovers, edit("client/internal/monitor/draft.go", "if verdict != update.Familiar || ", "if ")},
		check.Warned:    {recovers, edit("client/internal/monitor/recovery.go", "ownedMarks(s, len(left))", "map[string]state.Mark{}")},
		check.Recovered: {recovers, edit("internal/admin/recovery/fill.go", "opens := s.openLast(label, record, last)", "opens := s.openLast(label, record, last/2)")},
		check.CaughtUp:  {audits, edit("internal/auditor/auditor.go", "head.Size < a.state.Recalled.Size:", "a.config.Auditor == nil && a.state.Recalled.Size > 0:")},
		check.InOrder:   {strike + "kill-leaders", planted.Publishing[0].Edits},
		check.Named:     {strike + "kill-leaders", edit("internal/replica/revision.go", "case !inStep && (", "case false && (")},
		check.Leased:    {strike + "strand-at-rest", edit("internal/serve/lease/decide.go", "s.leaseRuns() && latest.Before(s.lease.expires.wall) && latest.Before(s.lease.ends)", "!latest.IsZero()")},
		check.Audited: {audits, slices.Concat(
			edit("internal/auditor/auditor.go", "{Timestamp: at,", "{Timestamp: at - 1,"),
			edit("internal/serve/follow/audited.go", "head.Root || log.Entry(head.Size.Last()).Timestamp != head.Timestamp", "head.Root"),
		)},
	} {
		t.Run(string(rule), func(t *testing.T) {
			exposure{command: c.command, symptom: string(rule)}.try(t, planted.Bug{Name: string(rule), Edits: c.edits})
		})
	}
}

// A halt shows nothing of the history's rules. With no witness, and an operator who always vouches,
// the loss reaches the phones, and those rules must name it.
func TestAPlantedLossShowsInTheHistory(t *testing.T) {
	missingSync := planted.Bugs[slices.IndexFunc(planted.Bugs, func(b planted.Bug) bool { return b.Name == "missing-sync" })]
	exposure{
		command: "replay testdata/blackout.jsonl", symptom: `P1/kept|P2/(one-head|consistent)`, losingPower: true,
		setting: []planted.Edit{
			{File: "internal/admin/local/shape.go", Old: "if s.Unwitnessed {", New: "if true {"},
			{File: "internal/sequencer/rollback.go", Old: "return size != nil && *size == now.Frontier.Size", New: "return size == nil || *size <= now.Frontier.Size"},
		},
	}.try(t, missingSync)
}

func (e exposure) try(t *testing.T, bug planted.Bug) {
	sound := planted.Bug{Name: "nothing", Edits: e.setting}
	bug.Edits = slices.Concat(e.setting, bug.Edits)
	if e.losingPower {
		bug, sound = bug.LosingPower(), sound.LosingPower()
	}
	with, without := overlay(t, bug), overlay(t, sound)
	if !*plant {
		return // the edits still fit the source
	}
	t.Parallel()
	report := runDrill(t, with, e.command)
	i := slices.IndexFunc(report.Examples, regexp.MustCompile(e.symptom).MatchString)
	if i < 0 {
		t.Fatalf("it was not caught:\n%v", report)
	}
	t.Logf("%d violations, such as %s", report.Violations, report.Examples[i])
	if report = runDrill(t, without, e.command); report.Violations > 0 || report.Error != "" {
		t.Errorf("the same drill fails without the bug:\n%v", report)
	}
}

func overlay(t *testing.T, bug planted.Bug) string {
	path, err := bug.Overlay(root, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func runDrill(t *testing.T, overlay, command string) (report *measure.Report) {
	program := filepath.Join(t.TempDir(), "keyferry-fleet")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, root+"/cmd/keyferry-fleet").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	drill := exec.CommandContext(t.Context(), program, strings.Fields(command+small)...)
	drill.Stderr = t.Output()
	out, _ := drill.Output() // the report says why it failed
	if err := json.Unmarshal(out, &report); err != nil {
		t.Fatal(err)
	}
	return report
}
