package deploy

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

const (
	period      = `period = "1s"`
	auditorNode = "\n" + `auditor = { name = "auditor", address = "x:1" }`
)

func newAuditorKey(t *testing.T, suite kt.Suite) string {
	return must(MakeAuditorKey(t.TempDir(), suite, Options{}))
}

func TestMistakesAboutAnAuditorAreNamed(t *testing.T) {
	key := fmt.Sprintf("auditor_key = %q\n", newAuditorKey(t, kt.Ed25519))
	for settings, want := range map[string]string{
		key:                                        "it needs auditor =",
		auditorNode:                                "an auditor needs auditor_key",
		`max_auditor_lag = "1h"`:                   "max_auditor_lag needs auditor_key",
		`auditor_key = "xyz"` + auditorNode:        "not a public key of the suite ed25519",
		key + `suite = "p256"` + auditorNode:       "keygen --suite p256",
		key + `max_auditor_lag = "1s"`:             "at least two periods",
		key + "closing_" + key + auditorNode:       "not both",
		`closing_auditor_key = "00"` + auditorNode: "closing_auditor_key is not a public key",
	} {
		if err := initText(t.TempDir(), Options{}, period, settings); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngave %v", settings, err)
		}
	}
}

func TestALogKeepsItsModeForLife(t *testing.T) {
	setting := func() string { return fmt.Sprintf("auditor_key = %q", newAuditorKey(t, kt.Ed25519)) + auditorNode }
	first := setting()
	for _, change := range [][2]string{{period, first}, {first, period}, {first, setting()}, {first, first + "\nmax_auditor_lag = '1h'"}} {
		if err := initText(deployed(t, period, change[0]), Options{}, period, change[1]); err == nil || !strings.Contains(err.Error(), "cannot change") {
			t.Errorf("from %s\nto %s\ngave %v", change[0], change[1], err)
		}
	}
}

func TestAppsAreToldOfBothKindsOfAuditor(t *testing.T) {
	closing, auditing := newAuditorKey(t, kt.Ed25519), newAuditorKey(t, kt.Ed25519)
	dir := deployed(t)
	err := initText(dir, Options{}, "[[log]]", "archive = 'https://x.example'\n[[log]]", period, fmt.Sprintf("closing_auditor_key = %q", closing)+auditorNode,
		`public = "b:2"`, `public = "b:2"`+successor+fmt.Sprintf("auditor_key = %q\nauditor = { name = 'other', address = 'x:2' }", auditing))
	if err != nil {
		t.Fatal(err)
	}
	o := must(client.ParseBundle(must(os.ReadFile(filepath.Join(dir, PublicFile))))).Options
	if len(o.Auditors) != 1 || hex.EncodeToString(o.Auditors[0]) != auditing || hex.EncodeToString(o.ClosingAuditors[o.Configuration.Hash()]) != closing {
		t.Errorf("the app trusts %x and %x", o.Auditors, o.ClosingAuditors)
	}
	if held := open(t, NodeFolder(dir, "other")).Keys(); held != (LogKeys{}) {
		t.Error("the auditor's bundle holds a key of the log")
	}
}

func TestAnAuditorsKeyIsNeverReplaced(t *testing.T) {
	dir := t.TempDir()
	key := must(MakeAuditorKey(dir, kt.P256, Options{}))
	if _, err := MakeAuditorKey(dir, kt.Ed25519, Options{}); err == nil {
		t.Error("a key of another suite was made")
	}
	if must(MakeAuditorKey(dir, kt.P256, Options{})) != key || hex.EncodeToString(must(ReadAuditorKey(dir)).Public()) != key {
		t.Error("the key has changed")
	}
}

func TestKeygenLeavesAFolderThatLacksOnlyTheOperatorsConfig(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "auditor")
	must(MakeAuditorKey(dir, kt.Ed25519, Options{}))
	if held, err := os.ReadDir(Data(dir)); err != nil || len(held) > 0 {
		t.Errorf("the data folder has %v, %v", held, err)
	}
}

// The file's word that a log is sealed is checked only when its sequencers go.
func TestALogThatCanStillSignKeepsItsAuditor(t *testing.T) {
	key := fmt.Sprintf("auditor_key = %q", newAuditorKey(t, kt.Ed25519))
	dir := deployed(t, append([]string{period, key + auditorNode}, addSuccessor...)...)
	wantError(t, initText(dir, Options{}, append([]string{period, key + "\nsealed = true"}, addSuccessor...)...), "it needs auditor =")
}
