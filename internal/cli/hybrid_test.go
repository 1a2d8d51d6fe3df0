package cli_test

import (
	"os"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/kt/archive"
)

const hybridSuite = "--new-suite=ed25519-mldsa44"

func TestAMoveIntoTheHybridSuiteNeedsTheOperatorsWordOnApps(t *testing.T) {
	d := startRecoveryDrill(t, hybridSuite, "--lookup-servers=2", "--audited")
	alice := d.phone("alice", "alice").update("1")
	d.says(0, `"suite":"ed25519-mldsa44"`, "status", "--json")
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml"))) // so the command takes the nodes to be on other machines
	defer os.Rename(d.path("hidden.toml"), d.path("local.toml"))   // for the nodes to be stopped
	d.says(0, "before 0.7.0", "migrate", "start", "--dry-run")
	d.says(2, "--apps-updated", "migrate", "start")
	d.run(0, "migrate", "start", "--apps-updated", "--percent=50")
	d.run(0, "migrate", "start", "--percent=100") // the word was given when the move began
	d.run(0, "migrate", "wait")
	d.carryOn(alice)
}

func TestARecoveryIntoTheHybridSuiteNeedsTheOperatorsWordOnApps(t *testing.T) {
	d := startRecoveryDrill(t, hybridSuite)
	alice := d.phone("alice", "alice").update("1")
	d.kill("old-")
	d.says(0, "before 0.7.0", "recover", "--dry-run")
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml"))) // so the command takes the nodes to be on other machines
	defer os.Rename(d.path("hidden.toml"), d.path("local.toml"))   // for the nodes to be stopped
	d.says(2, "--apps-updated", "recover", "--without-witnesses")
	_, head, _ := strings.Cut(d.run(1, "recover", "--without-witnesses", "--apps-updated"), "To give those updates up, say --head ")
	d.says(3, "0 of the 2 signatures", "recover", "--without-witnesses", "--apps-updated", "--head", strings.TrimSpace(head))
	for _, key := range []string{"recovery/local-1.key", "recovery/local-2.key"} {
		d.exec(0, "notice", "sign", "--key", d.path(key), d.path("recovery/new.notice"))
	}
	d.run(0, "recover", "--without-witnesses", "--is-off=old") // the word was given when the log was filled
	alice.isTold("recovered")
}

func TestARecoveryReachesAppsWithEitherKindOfKey(t *testing.T) {
	d := startRecoveryDrill(t)
	earlier := d.phone("earlier", "erin").update("1") // its app ships the Ed25519 keys that are in the folder
	trust := []string{"notice", "trust", "--threshold=2"}
	for _, holder := range []string{"a", "b"} {
		trust = append(trust, strings.TrimSpace(d.exec(0, "notice", "keygen", "--hybrid", d.path(holder+".key"))))
	}
	d.says(2, "all must be, or none", append(trust, strings.TrimSpace(d.exec(0, "notice", "keygen", d.path("c.key"))))...)
	d.run(0, trust...)
	d.bundle = d.read(deploy.PublicFile)
	alice := d.phone("alice", "alice").update("1")
	d.kill("old-")

	d.says(3, "0 of the 2 signatures", "recover")
	for _, key := range []string{"a.key", "b.key", "recovery/local-1.key", "recovery/local-2.key"} {
		d.exec(0, "notice", "sign", "--key", d.path(key), d.path("recovery/new.notice"))
	}
	d.run(0, "recover")
	if plain := d.read("archive/" + archive.NoticeName); !strings.HasPrefix(string(plain), "keyferry notice 1\n") {
		t.Error("apps of earlier releases cannot read the notice")
	}
	alice.isTold("recovered")
	earlier.isTold("recovered")
	d.carryOn(alice, earlier)
}
