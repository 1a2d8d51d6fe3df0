package local_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/signer"
	"keyferry.example/keyferry/kt"
)

var vaultProgram = flag.String("vault", "", "Vault's `program`, to move a cluster into its transit engine")

func TestAMoveIntoVault(t *testing.T) {
	if *vaultProgram == "" {
		t.Skip("run it with make test-vault")
	}
	program := build(t, nil)
	moveIntoService(t, program, startVault(t, program), kt.P256, kt.Ed25519MLDSA44)
}

func TestARecoveryFromATheftOutOfVault(t *testing.T) {
	if *vaultProgram == "" {
		t.Skip("run it with make test-vault")
	}
	program := build(t, nil)
	recoverFromTheft(t, program, func() keyService { return startVault(t, program) }, kt.Ed25519MLDSA44)
}

// vaultServer is a Vault on loopback, which keeps everything in memory.
type vaultServer struct {
	*testing.T
	program, dir, url, root string
	kill                    func()
}

func startVault(t *testing.T, program string) *vaultServer {
	address := must(local.ReserveAddress(t.TempDir()))
	v := &vaultServer{T: t, program: program, dir: t.TempDir(), url: "http://" + address}
	config := filepath.Join(v.dir, "vault.hcl")
	must(0, os.WriteFile(config, fmt.Appendf(nil, `storage "inmem" {}
		disable_mlock = true
		disable_clustering = true
		listener "tcp" {
			address = %q
			tls_disable = true
		}`, address), 0o600))
	v.kill = background(t, "env", "-i", "HOME="+v.dir, "PATH="+os.Getenv("PATH"), *vaultProgram, "server", "-config", config)
	var made struct {
		Keys []string
		Root string `json:"root_token"`
	}
	v.insist("sys/init", map[string]int{"secret_shares": 1, "secret_threshold": 1}, &made)
	v.root = made.Root
	v.insist("sys/unseal", map[string]string{"key": made.Keys[0]}, nil)
	v.insist("sys/mounts/transit", map[string]string{"type": "transit"}, nil)
	for _, role := range []string{"operator", "sequencer", "server"} {
		policy := must(os.ReadFile("../../../deploy/vault/" + role + ".hcl"))
		var issued struct {
			Auth struct {
				Token string `json:"client_token"`
			}
		}
		v.insist("sys/policies/acl/"+role, map[string]string{"policy": string(policy)}, nil)
		v.insist("auth/token/create", map[string]any{"policies": []string{role}}, &issued)
		must(0, os.WriteFile(filepath.Join(v.dir, role), []byte(issued.Auth.Token), 0o600))
	}
	return v
}

// insist posts until the server, which may be starting, agrees.
func (v *vaultServer) insist(path string, body, answer any) {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := v.call(http.MethodPost, path, body, answer); err == nil {
			return
		} else if time.Since(began) > time.Minute {
			v.Fatal(err)
		}
	}
}

func (v *vaultServer) call(method, path string, body, answer any) error {
	request := must(http.NewRequestWithContext(v.Context(), method, v.url+"/v1/"+path, bytes.NewReader(must(json.Marshal(body)))))
	request.Header.Set("X-Vault-Token", v.root)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text := must(io.ReadAll(response.Body))
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s: %s", path, text)
	} else if answer == nil {
		return nil
	}
	return json.Unmarshal(text, answer)
}

func (v *vaultServer) signer(role layout.Role) []string {
	policy := map[layout.Role]string{layout.Operator: "operator", layout.Sequencer: "sequencer", layout.Replica: "server", layout.Lookup: "server"}[role]
	return []string{v.program, "signer", "vault", "--address", v.url, "--token-file", filepath.Join(v.dir, policy)}
}

// checkHeld also rotates the keys, which must change nothing for the log.
func (v *vaultServer) checkHeld(name string) {
	for _, key := range []string{name, signer.WrappingKey(name)} {
		asOperator := *v
		asOperator.root = string(must(os.ReadFile(filepath.Join(v.dir, "operator"))))
		if asOperator.call(http.MethodPost, "transit/keys/"+key+"/config", map[string]bool{"exportable": true}, nil) == nil {
			v.Errorf("the manual's policy lets the operator make %s exportable", key)
		}
		var held struct{ Data map[string]any }
		must(0, v.call(http.MethodGet, "transit/keys/"+key, nil, &held))
		if held.Data["exportable"] != false || held.Data["allow_plaintext_backup"] != false || held.Data["imported_key"] != false {
			v.Errorf("%s is %v", key, held.Data)
		}
		v.insist("transit/keys/"+key+"/rotate", struct{}{}, nil)
	}
}

func (v *vaultServer) destroy() { v.kill() }
