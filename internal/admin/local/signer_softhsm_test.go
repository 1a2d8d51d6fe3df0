package local_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/internal/signer/signertest"
	"keyferry.example/keyferry/kt"
)

var softHSMModule = flag.String("softhsm", "", "SoftHSM's `library`, to move a cluster into its tokens")

func TestAMoveIntoSoftHSM(t *testing.T) {
	hsm := startSoftHSM(t)
	moveIntoService(t, build(t, nil), hsm, kt.P256)
}

func TestARecoveryFromATheftOutOfSoftHSM(t *testing.T) {
	if *softHSMModule == "" {
		t.Skip("run it with make test-softhsm")
	}
	recoverFromTheft(t, build(t, nil), func() keyService { return startSoftHSM(t) }, kt.P256)
}

func TestSoftHSMSignsInEachSuiteWithOneToken(t *testing.T) {
	hsm, socket := startSoftHSM(t), signertest.Socket(t)
	background(t, hsm.program, "--socket", socket, "--module", *softHSMModule, "--token", "signing", "--pin-file", filepath.Join(hsm.dir, "signing.pin"))
	signertest.Await(t, socket)
	client := signer.NewClient(func() string { return socket })
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519, kt.Ed25519MLDSA44} {
		key := must(signer.NewKey(t.Context(), client, "new", suite))
		spoiled := must(client.Wrap(t.Context(), key.Name, make([]byte, 64)))
		spoiled[20]++
		if _, err := client.Unwrap(t.Context(), key.Name, spoiled); err == nil {
			t.Error("a wrapped key that was changed has been unwrapped")
		}
		config, message := &kt.Configuration{Suite: suite, SignatureKey: key.Public}, []byte("message")
		if err := config.VerifyEndorsement(message, must(key.Sign(t.Context(), kt.EndorsementMessage(message), time.Minute))); err != nil {
			t.Errorf("%v: %v", suite, err)
		}
	}
}

func TestSoftHSMIsNotAskedTwiceWithAWrongPIN(t *testing.T) {
	hsm, socket := startSoftHSM(t), signertest.Socket(t)
	background(t, append(hsm.signer(layout.Operator), "--socket", socket)...)
	signertest.Await(t, socket)
	client := signer.NewClient(func() string { return socket })
	for _, step := range [][2]string{{"wrong", "CKR_PIN_INCORRECT"}, {"wrong", "no login is tried"}, {"wrapping", ""}} {
		must(0, os.WriteFile(filepath.Join(hsm.dir, "wrapping.pin"), []byte(step[0]), 0o600))
		_, err := signer.NewKey(t.Context(), client, "new", kt.Ed25519)
		if (err == nil) != (step[1] == "") || err != nil && !strings.Contains(err.Error(), step[1]) {
			t.Errorf("with the PIN %q: %v", step[0], err)
		}
	}
}

// softHSM has a token for signing and one for wrapping, each with its label as its PIN.
type softHSM struct {
	*testing.T
	program, dir string
}

func startSoftHSM(t *testing.T) *softHSM {
	if *softHSMModule == "" {
		t.Skip("run it with make test-softhsm")
	}
	dir := t.TempDir()
	h := &softHSM{t, filepath.Join(dir, "keyferry-pkcs11"), dir}
	execute(t, "go", "build", "-o", h.program, "keyferry.example/keyferry/cmd/keyferry-pkcs11")
	config := filepath.Join(dir, "softhsm2.conf")
	must(0, os.Mkdir(filepath.Join(dir, "tokens"), 0o700))
	must(0, os.WriteFile(config, []byte("directories.tokendir = "+filepath.Join(dir, "tokens")+"\n"), 0o600))
	t.Setenv("SOFTHSM2_CONF", config)
	for _, label := range []string{"signing", "wrapping"} {
		execute(t, "softhsm2-util", "--init-token", "--free", "--label", label, "--pin", label, "--so-pin", "officer")
		must(0, os.WriteFile(filepath.Join(dir, label+".pin"), []byte(label+"\n"), 0o600))
	}
	return h
}

func (h *softHSM) signer(role layout.Role) []string {
	args := []string{h.program, "--module", *softHSMModule, "--wrap-token", "wrapping", "--wrap-pin-file", filepath.Join(h.dir, "wrapping.pin")}
	if role == layout.Operator || role == layout.Sequencer {
		args = append(args, "--token", "signing", "--pin-file", filepath.Join(h.dir, "signing.pin"))
	}
	return args
}

// checkHeld asks OpenSC's tool, which shares no code with the signer.
func (h *softHSM) checkHeld(name string) {
	for token, kind := range map[string]string{"signing": "privkey", "wrapping": "secrkey"} {
		listed := string(must(exec.CommandContext(h.Context(), "pkcs11-tool", "--module", *softHSMModule, "--token-label", token, "--pin", token, "--list-objects", "--type", kind).Output()))
		_, key, _ := strings.Cut(listed, name)
		if key, _, _ = strings.Cut(key, "Object"); !strings.Contains(key, "always sensitive, never extractable, local") {
			h.Errorf("the token has:\n%s", listed)
		}
	}
}

func (h *softHSM) destroy() { must(0, os.RemoveAll(filepath.Join(h.dir, "tokens"))) }
