package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// deployment is a real cluster, driven as an operator would: through the keyferry command.
type deployment struct {
	t            *testing.T
	program, dir string
}

func deploy(t *testing.T) *deployment {
	d := &deployment{t: t, dir: t.TempDir()}
	d.program = filepath.Join(d.dir, "keyferry")
	build := exec.CommandContext(t.Context(), "go", "build", "-C", "../..", "-o", d.program, "./cmd/keyferry")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	t.Cleanup(func() { d.operate("down") })
	d.operate("up", "--sequencers", "1", "--cells", "1", "--period", "100ms", "--lease", "500ms")
	// The app keeps the bundle that it was built with.
	bundle, err := os.ReadFile(filepath.Join(d.dir, "cluster", "public.json"))
	if err := errors.Join(err, os.WriteFile(filepath.Join(d.dir, "public.json"), bundle, 0o600)); err != nil {
		t.Fatal(err)
	}
	return d
}

func (d *deployment) stopLog(log string) {
	var status struct {
		Nodes []struct {
			Log string
			PID int
		}
	}
	if err := json.Unmarshal([]byte(d.operate("status", "--json")), &status); err != nil {
		d.t.Fatal(err)
	}
	for _, node := range status.Nodes {
		if node.Log == log && node.PID > 0 {
			syscall.Kill(node.PID, syscall.SIGKILL)
		}
	}
}

func (d *deployment) operate(args ...string) string {
	d.t.Helper()
	var complaint bytes.Buffer
	cmd := exec.Command(d.program, append(args, "--dir", filepath.Join(d.dir, "cluster"))...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		d.t.Errorf("keyferry %s: %v\n%s", args[0], err, &complaint)
	}
	return strings.TrimSpace(string(out))
}

// run runs the messenger on a device named "account/device".
func (d *deployment) run(device, command string, out io.Writer) error {
	account, _, _ := strings.Cut(device, "/")
	args := []string{"-directory", filepath.Join(d.dir, "public.json"), "-home", filepath.Join(d.dir, device), "-account", account}
	return run(d.t.Context(), append(args, strings.Fields(command)...), d.operate("token", account), out)
}

// unheard runs a command that can print nothing.
func (d *deployment) unheard(device, command string) {
	d.t.Helper()
	_, closed := io.Pipe()
	closed.Close()
	if err := d.run(device, command, closed); !errors.Is(err, io.ErrClosedPipe) {
		d.t.Errorf("%s: %s could not print, and gave %v", device, command, err)
	}
}

func (d *deployment) dieAfterFirstOwn(device string) {
	account, _, _ := strings.Cut(device, "/")
	bundle, _ := os.ReadFile(filepath.Join(d.dir, "public.json"))
	token, m := d.operate("token", account), new(messenger)
	state, err := m.open(filepath.Join(d.dir, device), bundle, func(context.Context, []byte) (string, error) { return token, nil })
	if err == nil {
		defer state.Close()
		_, err = m.directory.Own(d.t.Context(), []byte(account))
	}
	if err != nil {
		d.t.Fatal(err)
	}
}

// expect runs a command, and matches what it prints.
func (d *deployment) expect(device, command string, code int, pattern string) []byte {
	d.t.Helper()
	var out bytes.Buffer
	err := d.run(device, command, &out)
	if exitCode(err) != code || !regexp.MustCompile(pattern).Match(out.Bytes()) {
		d.t.Errorf("%s: %s printed %q and returned %v; want %q and exit code %d", device, command, &out, err, pattern, code)
	}
	return out.Bytes()
}

func TestMessenger(t *testing.T) {
	d := deploy(t)
	d.expect("alice/phone", "publish", 0, `one of \[\w+\]`)
	d.expect("alice/phone", "publish", 0, `one of \[\w+\]`)
	d.expect("alice/phone", "check", 0, `^your keys have not changed\n$`)
	d.expect("bob/phone", "contacts alice carol", 0, `^"alice": \[\w+\], as of .*\n"carol": has no account\n$`)

	var joining sync.WaitGroup
	for _, device := range []string{"alice/tablet", "alice/laptop"} {
		joining.Go(func() { d.expect(device, "publish", 0, `this device is`) })
	}
	joining.Wait()
	roster := filepath.Join(d.dir, "roster")
	os.WriteFile(roster, d.expect("alice/phone", "key", 0, `^\w{64}\n$`), 0o600)
	d.operate("cohort", "enrol", "phones", roster)
	for _, step := range []string{"start", "wait", "seal"} {
		d.operate("migrate", step)
	}
	d.expect("bob/phone", "contacts alice", 0, `\[\w+ \w+ \w+\]`)
	d.expect("alice/phone", "check", 0, `^(WARNING: your account's devices are now .*\n){2}$`)
	d.expect("alice/phone", "check", 0, `^your keys have not changed\n$`)

	d.expect("bob/phone", "check", 0, `^WARNING: this device was not watching your account, which has \[\]`) // and is in no cohort
	d.expect("bob/phone", "check", 0, `^your keys have not changed\n$`)

	d.operate("update", "--device", "intruder", "alice", strings.Repeat("k", 32))
	d.expect("alice/phone", "check", 0, `^WARNING: this device was removed from your account, which now has \[(6b){8}\]\n$`)

	// Apps that were built before a retirement and a new certificate authority go on working.
	// The receipt needs no exception for Alice's phone, which has attested.
	os.WriteFile(roster, []byte(d.operate("cohort", "key", "--device", "drawer")), 0o600)
	d.operate("cohort", "enrol", "drawer", roster)
	d.operate("cohort", "freeze")
	d.operate("cohort", "except", "drawer", "--reason", "asleep")
	d.operate("receipt", "record")
	d.operate("retire")
	for _, step := range []string{"add", "switch", "drop"} {
		d.operate("rotate", "authority", step)
	}
	d.operate("down")
	d.operate("up")
	d.stopLog("old")
	d.expect("alice/phone", "check", 0, `^your keys have not changed\n$`)
	d.expect("carol/phone", "publish", 0, `one of \[\w+\]`)
	d.expect("bob/phone", "contacts carol", 0, `"carol": \[\w+\]`)

	d.operate("down")
	d.expect("bob/phone", "contacts alice", 3, `unknown for now`)
	d.expect("bob/phone", "dance", 2, `^$`)
}

func TestMessengerAfterMishaps(t *testing.T) {
	d := deploy(t)
	d.operate("update", "--device", "importer", "alice", "too short for a key")
	d.expect("alice/phone", "publish", 0, `one of \[\w+\]`)

	d.operate("update", "--device", "importer", "fay", strings.Repeat("f", 1<<16))
	d.expect("fay/phone", "publish", 1, `^$`) // there is no room for its key
	d.operate("update", "--device", "importer", "fay", strings.Repeat("f", 32))
	d.expect("fay/phone", "publish", 0, `one of \[(66){8} \w+\]`)

	d.unheard("hal/phone", "publish")
	d.operate("update", "--device", "importer", "hal", strings.Repeat("h", 32))
	os.WriteFile(filepath.Join(d.dir, "hal/phone/unfinished-edit"), []byte("damaged"), 0o600)
	d.expect("hal/phone", "publish", 1, `^$`) // its key has been revoked

	// A device that has lost its state has to begin watching again.
	if err := os.Remove(filepath.Join(d.dir, "alice/phone/directory.state")); err != nil {
		t.Fatal(err)
	}
	d.expect("alice/phone", "check", 0, `^WARNING: this device was not watching your account, which has \[\w+\]`)
	d.dieAfterFirstOwn("alice/watch")
	d.expect("alice/watch", "check", 0, `^WARNING: this device was not watching your account, which has \[\w+\]`)

	// A device dies before it has said that its key is saved, and the key is then revoked.
	d.unheard("dora/tablet", "publish")
	d.operate("update", "--device", "phone", "dora", strings.Repeat("p", 32))
	d.expect("dora/tablet", "publish", 1, `^$`)
	d.expect("bob/phone", "contacts dora", 0, `\[(70){8}\]`)
	d.unheard("dora/tablet", "publish")
	d.expect("dora/tablet", "publish", 0, `one of \[(70){8} \w+\]`)

	d.unheard("erin/tablet", "publish") // and a recovery will lose this one's revocation
	var stolen struct {
		Size int `json:"tree_size"`
	}
	if err := json.Unmarshal([]byte(d.operate("update", "--json", "--device", "thief", "alice", strings.Repeat("s", 32))), &stolen); err != nil {
		t.Fatal(err)
	}
	d.unheard("alice/phone", "check")
	d.expect("alice/phone", "check", 0, `^WARNING: this device was removed`)

	d.operate("update", "--device", "thief", "alice", strings.Repeat("g", 32))
	d.operate("update", "--device", "phone", "erin", strings.Repeat("p", 32))
	d.expect("erin/tablet", "contacts erin", 0, `\[(70){8}\]`)
	for _, contact := range []string{"bob/phone", "carol/phone", "dave/phone"} {
		d.expect(contact, "contacts alice", 0, `\[(67){8}\]`)
	}
	d.expect("alice/phone", "check", 0, `^WARNING: this device was removed`)
	d.operate("recover", "--stolen", fmt.Sprint("--head=old=", stolen.Size))
	d.expect("bob/phone", "contacts alice", 0, `^"alice": WARNING: a recovery .* none is shown\n$`)
	d.expect("bob/phone", "check", 0, `WARNING: a recovery has left "alice" with \[(73){8}\]`)
	d.expect("bob/phone", "contacts alice", 0, `none is shown`)

	d.expect("carol/phone", "contacts alice", 0, `none is shown`)
	d.unheard("dave/phone", "contacts alice")

	d.expect("erin/tablet", "publish", 1, `^(WARNING: .*\n)+$`)

	// The owner drops the revived key, even once it has acknowledged the warning.
	d.expect("alice/phone", "check", 0, `WARNING: a recovery has left your account`)
	_, repaired, _ := strings.Cut(string(d.expect("alice/phone", "publish", 0, `(?m)^WARNING: a recovery .*\n.* one of \[\w+\]`)), "one of ")

	// No contact can tell that repair from an edit of the revived key, until its user has checked the keys.
	d.expect("bob/phone", "trust alice 7373737373737373", 1, `^$`)
	d.expect("bob/phone", "contacts alice", 0, `none is shown`)
	d.expect("bob/phone", "trust alice "+strings.Trim(repaired, "[]\n"), 0, `^$`)
	d.expect("bob/phone", "contacts alice", 0, `^"alice": \[\w+\], as of`)
	d.expect("carol/phone", "contacts alice", 0, `none is shown`)
	d.expect("dave/phone", "contacts alice", 0, `none is shown`)

	// Release 0.7.0 of the app has left a note of a value, of which its client kept no record.
	d.operate("update", "--device", "thief", "gus", strings.Repeat("s", 32))
	note := fmt.Sprintf("distrusted-%x", sha256.Sum256(fmt.Appendf(nil, `"gus" "%s"`, strings.Repeat("s", 32))))
	os.WriteFile(filepath.Join(d.dir, "bob/phone", note), nil, 0o600)
	d.expect("bob/phone", "contacts gus", 0, `none is shown`)
	d.expect("bob/phone", "trust gus 7373737373737373", 0, `^$`)
	d.expect("bob/phone", "contacts gus", 0, `\[(73){8}\]`)
}

func TestPublicFileThatIsNotOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "public.json")
	for _, content := range []string{"", "{}", "[1]"} {
		os.WriteFile(path, []byte(content), 0o600)
		err := run(t.Context(), []string{"-directory", path, "-home", t.TempDir(), "-account", "a", "check"}, "token", nil)
		if exitCode(err) != 1 || !strings.Contains(err.Error(), "public.json") {
			t.Errorf("%q gave %v", content, err)
		}
	}
}

func TestAFullDiskLeavesNoPartOfTheKey(t *testing.T) {
	if path := os.Getenv("KEY_ON_A_FULL_DISK"); path != "" { // the limit is the whole process's
		syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{})
		_, err := loadKey(path)
		fmt.Println(err)
		return
	}
	path := filepath.Join(t.TempDir(), "device.key")
	first := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	first.Env = append(os.Environ(), "KEY_ON_A_FULL_DISK="+path)
	if out, _ := first.CombinedOutput(); !bytes.Contains(out, []byte(syscall.EFBIG.Error())) {
		t.Fatalf("the first run said %s", out)
	}
	if _, err := loadKey(path); err != nil {
		t.Error(err)
	}
}
