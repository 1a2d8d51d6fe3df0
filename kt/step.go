package kt

import (
	"math"
	"slices"

	"keyferry.example/keyferry/kt/vrf"
)

// VRFKey turns versions of labels, which must be at most 255 bytes long, into search keys.
// It is safe for concurrent use.
type VRFKey struct{ key vrf.PrivateKey }

// NewVRFKey derives a key of a valid suite from any seed.
func NewVRFKey(suite Suite, seed [32]byte) *VRFKey {
	if suite == P256 {
		return &VRFKey{fromSeed(seed, vrf.NewP256)}
	}
	return &VRFKey{vrf.NewEd25519(seed)}
}

// Public returns the key as a Configuration holds it.
func (k *VRFKey) Public() []byte { return k.key.Public() }

// Key returns a search key without its proof, for about half the work.
func (k *VRFKey) Key(label []byte, version Version) SearchKey {
	return SearchKey(k.key.Output(vrfInput(label, version)))
}

// Step returns a search key with its proof.
func (k *VRFKey) Step(label []byte, version Version) Step {
	return k.Steps(label, []Version{version})[0]
}

// Steps returns the Step for each of the versions.
func (k *VRFKey) Steps(label []byte, versions []Version) []Step {
	return k.StepsForAll([]LabelVersions{{label, versions}}, nil)[0]
}

// LabelVersions names some versions of one label.
type LabelVersions struct {
	Label    []byte
	Versions []Version
}

// StepsForAll returns the Steps of many labels. With the vector code, proofs that are made together
// cost a fraction of those made one by one. Thirty or so get all of that gain.
// Unless yield is nil, it is called after each stretch of work, which takes a millisecond or two at most.
func (k *VRFKey) StepsForAll(labels []LabelVersions, yield func()) [][]Step {
	var inputs [][]byte
	for _, l := range labels {
		for _, version := range l.Versions {
			inputs = append(inputs, vrfInput(l.Label, version))
		}
	}
	steps, proved := make([][]Step, len(labels)), make([]vrf.Evaluation, 0, len(inputs))
	for batch := range slices.Chunk(inputs, vrf.BatchSize()) {
		proved = append(proved, k.key.Prove(batch...)...)
		if yield != nil {
			yield()
		}
	}
	for i, l := range labels {
		steps[i] = slices.Grow(steps[i], len(l.Versions))
		for j, version := range l.Versions {
			steps[i] = append(steps[i], Step{version, SearchKey(proved[j].Output), proved[j].Proof})
		}
		proved = proved[len(l.Versions):]
	}
	return steps
}

// VRFVerifier checks one log's VRF proofs. It is safe for concurrent use, and worth keeping,
// since it precomputes multiples of the log's key.
type VRFVerifier struct{ key vrf.PublicKey }

// NewVRFVerifier returns the verifier for a log.
func NewVRFVerifier(config *Configuration) (*VRFVerifier, error) {
	return parseKey(config.Suite, "VRF", func(p *primitives) (*VRFVerifier, error) {
		key, err := p.parseVRF(config.VRFKey)
		return &VRFVerifier{key}, err
	})
}

// Verify returns the search key that proof establishes for one version of a label.
func (v *VRFVerifier) Verify(label []byte, version Version, proof []byte) (SearchKey, error) {
	if len(label) > math.MaxUint8 {
		return SearchKey{}, ErrMalformed
	}
	output, err := v.key.Verify(vrfInput(label, version), proof)
	if err != nil {
		return SearchKey{}, badProof("wrong VRF proof")
	}
	return SearchKey(output), nil
}

func vrfInput(label []byte, version Version) []byte {
	return appendLabelVersion(make([]byte, 0, 1+len(label)+4), label, version)
}
