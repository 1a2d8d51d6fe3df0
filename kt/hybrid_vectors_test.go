package kt_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"filippo.io/mldsa"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/internal/vectors"
)

// TestOwnVectorsOfTheHybridSuiteFollowTheManual takes the manual's steps with the bare algorithms, and compares the results
// with the package's, with the manual's own figures and with the file that has them in full.
func TestOwnVectorsOfTheHybridSuiteFollowTheManual(t *testing.T) {
	const label, size = "keyferry ed25519-mldsa44\n", 7
	seed, root := [32]byte{1}, kt.Hash(bytes.Repeat([]byte{0xaa}, 32))
	hash := func(parts ...[]byte) []byte { return new(sha256.Sum256(slices.Concat(parts...)))[:] }

	classicalSeed, quantumSeed := hash([]byte(label+"ed25519"), seed[:]), hash([]byte(label+"mldsa44"), seed[:])
	classical, quantum := ed25519.NewKeyFromSeed(classicalSeed), must(mldsa.NewPrivateKey(mldsa.MLDSA44(), quantumSeed))
	public := slices.Concat(classical[32:], quantum.PublicKey().Bytes())
	config := hybridConfig(public)
	signed := slices.Concat([]byte(label), hash(public), binary.BigEndian.AppendUint64(config.Encode(), size), root[:])
	signature := slices.Concat(ed25519.Sign(classical, signed), must(quantum.SignDeterministic(signed, &mldsa.Options{Context: label})))

	key := kt.NewSigningKey(kt.Ed25519MLDSA44, seed)
	head := key.Sign(config, size, root)
	if !bytes.Equal(key.Public(), public) || !bytes.Equal(head.Signature, signature) {
		t.Error("the package makes another key or signature than the manual's steps do")
	}
	check(t, must(kt.ParseConfiguration(config.Encode())).VerifyHead(head))

	figures := fmt.Sprintf(`
Ed25519 seed            %x
ML-DSA seed             %x
vrf_public_key          %x
SHA-256(public key)     %x
SHA-256(Configuration)  %x
SHA-256(HybridTBS)      %x
Ed25519 signature       %x
                        %x
SHA-256(signature)      %x
`, classicalSeed, quantumSeed, config.VRFKey, hash(public), config.Hash(), hash(signed), signature[:32], signature[32:64], hash(signature))
	if manual := string(must(os.ReadFile("../docs/specification.md"))); !strings.Contains(strings.ReplaceAll(manual, "\r\n", "\n"), figures) {
		t.Errorf("the manual lacks these figures:%s", figures)
	}
	vectors.Pin(t, "hybrid-suite", []vectors.Case[any, any]{{
		Name: "own-0",
		Input: map[string]any{
			"ed25519_seed": vectors.Hex(classicalSeed), "mldsa_seed": vectors.Hex(quantumSeed),
			"configuration": vectors.Hex(config.Encode()), "tree_size": size, "root": vectors.Hex(root[:]),
		},
		Expect: map[string]any{"public_key": vectors.Hex(public), "signed": vectors.Hex(signed), "signature": vectors.Hex(signature)},
	}})
}
