package deploy

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"maps"
)

// Revision names one state of a deployment. Two operators' folders can each make the next number, so
// only the digest tells whether it is the same change. A node of release 0.4.0 reports none.
type Revision struct {
	Number uint64
	Digest string
	// Bare is its digest once an init of release 0.4.0 has saved it again, under the same number and without the later fields.
	Bare string
}

func (m *manifest) revision() Revision { return Revision{m.Revision, m.digest, m.bare} }

// digestAt returns the digest of m, or of the revision with that number that it was made from, if it knows.
func (m *manifest) digestAt(number uint64) string {
	if number == m.Revision {
		return m.digest
	}
	return m.Earlier[number]
}

// comesFrom reports whether m is known to be r, or to have been made from it.
func (m *manifest) comesFrom(r Revision) bool {
	known := m.digestAt(r.Number)
	return known != "" && (known == r.Digest || known == r.Bare)
}

// forksFrom reports whether m is known to have another change under r's number.
func (m *manifest) forksFrom(r Revision) bool {
	return r.Digest != "" && m.digestAt(r.Number) != "" && !m.comesFrom(r)
}

// advance makes m the revision with a number, which comes from the one that m was read as.
func (m *manifest) advance(number uint64) {
	earlier := map[uint64]string{}
	if maps.Copy(earlier, m.Earlier); m.Revision > 0 {
		earlier[m.Revision] = m.digest
	}
	m.Revision, m.Earlier = number, earlier
}

// summed is embedded in a document that is saved with a digest of itself, by which damage is known.
// Files of release 0.4.0 have none.
type summed struct {
	digest string // of the file that was read
	bare   string // of its fields that release 0.4.0 keeps
	stated bool   // the file had it
}

func (s *summed) sum() *summed { return s }

var errDamaged = errors.New("it does not match its digest, so it was damaged or edited: copy it again")

// digestOf covers every field of a JSON object but "digest", known to this release or not, in any spacing.
func digestOf(content []byte) (summed, error) {
	var fields map[string]any
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	if err := decoder.Decode(&fields); err != nil {
		return summed{}, err
	}
	written, stated := fields["digest"]
	delete(fields, "digest")
	canonical, errAll := json.Marshal(fields)
	delete(fields, "authorities")
	delete(fields, "earlier")
	bare, errBare := json.Marshal(fields)
	s, err := summed{fingerprint(canonical), fingerprint(bare), stated}, errors.Join(errAll, errBare)
	if err == nil && stated && written != any(s.digest) {
		err = errDamaged
	}
	return s, err
}

func fingerprint(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:16])
}

// parseAuthorities returns the certificates in an authoritiesFile, and a fingerprint of each one's key.
func parseAuthorities(text []byte) (certificates []*x509.Certificate, keys []string, _ error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, err
		}
		certificates, keys = append(certificates, certificate), append(keys, fingerprint(certificate.RawSubjectPublicKeyInfo))
	}
	return certificates, keys, nil
}
