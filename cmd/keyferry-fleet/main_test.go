package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// programVariable makes the tests' program act as keyferry-fleet.
const programVariable = "KEYFERRY_TEST_FLEET"

func TestMain(m *testing.M) {
	local.RunIfNode()
	drill.RunIfSleepers()
	if os.Getenv(programVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// fleet runs a command with --json, and decodes all that it prints as one report.
func fleet(t *testing.T, wantCode int, line string) *measure.Report {
	t.Helper()
	var out bytes.Buffer
	if code := run(t.Context(), append(strings.Fields(line), "--json"), &out, t.Output()); code != wantCode {
		t.Fatalf("%s: exit code %d\n%s", line, code, &out)
	}
	return decodeReport(t, line, out.Bytes())
}

// fleetInParallel is fleet for a command that must succeed, and makes the test a parallel one.
// The command gets its own process, because a drill changes the settings of the garbage collector.
func fleetInParallel(t *testing.T, line string) *measure.Report {
	t.Helper()
	t.Parallel()
	cmd := exec.Command(os.Args[0], append(strings.Fields(line), "--json")...)
	cmd.Env, cmd.Stderr = append(os.Environ(), programVariable+"=1"), t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
	return decodeReport(t, line, out)
}

func decodeReport(t *testing.T, line string, out []byte) *measure.Report {
	t.Helper()
	var report measure.Report
	if err := json.Unmarshal(out, &report); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
	return &report
}

// small is a cluster for some fifty labels. Under the race detector, 256 partitions would cost more than all else that a drill does.
const small = " --sequencers 1 --cells 1 --period 250ms --cores 2 --partition-bits 3"

func TestAMoveUnderLoadEndsWithEveryLabelChecked(t *testing.T) {
	r := fleetInParallel(t, "drill move --scale 0.000001 --lookups 50 --updates 3 --monitors 6 --monitor-turn 2s --aim --calm 1s --move-rate 50"+small)
	if r.LabelsChecked < 40 || r.Lookups == r.LookupsMissed || r.Updates == r.UpdatesMissed || r.Move == 0 || r.ServerCPU == 0 || r.BytesPerLookup == 0 || r.TwoLogShare == 0 || r.TwoLogShare == 1 || len(r.Machines) != 1 ||
		r.MonitorsMoved == 0 || r.MonitorsMoved == r.Monitors || r.VoterUpdates == 0 || r.LookupQuestions == 0 || r.InMove == nil || r.InWave != nil {
		t.Errorf("report:\n%v", r)
	}
}

func TestAMoveEndsWhileBothHoldersOfTheMostPopularLabelStall(t *testing.T) {
	r := fleetInParallel(t, "drill slow --scale 0.000001 --lookups 50 --updates 2 --monitors 0 --calm 1s --move-rate 8 --lookup-servers 5"+small)
	if r.LabelsChecked < 40 || r.Lookups == r.LookupsMissed || r.VoterReads == 0 || r.Move == 0 {
		t.Errorf("report:\n%v", r)
	}
}

func TestAReplayRecordsEachCallAndThePast(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	r := fleetInParallel(t, "replay testdata/story.jsonl --speed 2 --replicas 1 --history "+path+small)
	text, _ := os.ReadFile(path)
	var before, live int
	for record, err := range check.ReadHistory(bytes.NewReader(text)) {
		switch {
		case err != nil:
			t.Fatal(err)
		case record.Start >= 0:
			live++
		case record.Outcome == check.OK && record.Root != "":
			before++
		}
	}
	if before != 4 || live != 7 || r.LabelsChecked != 3 || len(r.Faults) != 1 {
		t.Errorf("%d records of the past and %d live ones\n%v", before, live, r)
	}
}

func TestMistakesStartNothing(t *testing.T) {
	for line, code := range map[string]int{
		"drill":                                exitUsage,
		"drill nap":                            exitUsage,
		"drill steady --shard 2/2":             exitUsage,
		"drill overload --triggers owners+nap": exitUsage,
		"drill overload --phases never":        exitUsage,
		"drill overload --at-the-limit --triggers owners": exitUsage,
		"drill overload --at-the-limit --share 0":         exitUsage,
		"drill stages --stages 3000":                      exitUsage,
		"drill growth --rewrites 1":                       exitUsage,
		"drill steady --versions 9000":                    exitError,
		"machine faults --schedule 30:moon:5s --help":     exitUsage,
		"machine start":                                   exitUsage,
		"drill steady --shard 0/2":                        exitError,
		"drill steady --scale NaN":                        exitError,
		"drill steady --skew 1":                           exitError,
		"bench lookup --labels 0":                         exitError,
		"replay main.go":                                  exitError,
		"merge main.go":                                   exitError,
	} {
		if fleet(t, code, line).Error == "" {
			t.Errorf("%s: no error in the output", line)
		}
	}
}

func TestEachStageOfAGrownLogIsReportedApart(t *testing.T) {
	r := fleetInParallel(t, "drill stages --grown --scale 0.000001 --lookups 20 --monitors 0 --lookup-servers 0 --stages 3000:1s,5e6:2s"+small)
	if len(r.Stages) != 2 || r.Stages[1].At != 1 || r.Stages[1].Offered != 5 || r.Stages[0].Lookups == 0 || r.Stages[0].Updates > 2 || r.Updates < 10 || r.LabelsChecked < 40 {
		t.Errorf("report:\n%v", r)
	}
}
