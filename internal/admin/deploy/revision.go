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
	"slices"
	"strings"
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

// digestsAt returns the digests of m, or of the revision with that number that it was made from, if it knows.
// Those are its Digest and its Bare, with a space between, or the one digest of a file that release 0.4.0 saved.
func (m *manifest) digestsAt(number uint64) string {
	switch {
	case number != m.Revision:
		return m.Earlier[number]
	case m.digest == m.bare:
		return m.digest
	}
	return m.digest + " " + m.bare
}

// comesFrom reports whether m is known to be r, or to have been made from it. Release 0.4.0 may have saved either again.
func (m *manifest) comesFrom(r Revision) bool {
	known := m.digestsAt(r.Number)
	return known != "" && (known == r.Bare || slices.Contains(strings.Fields(known), r.Digest))
}

// forksFrom reports whether m is known to have another change under r's number.
func (m *manifest) forksFrom(r Revision) bool {
	return r.Digest != "" && m.digestsAt(r.Number) != "" && !m.comesFrom(r)
}

// advance makes m the revision with a number, which comes from the one that m was read as.
func (m *manifest) advance(number uint64) {
	earlier := map[uint64]string{}
	if maps.Copy(earlier, m.Earlier); m.Revision > 0 {
		earlier[m.Revision] = m.digestsAt(m.Revision)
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
	delete(fields, "listed")
	delete(fields, "earlier")
	if recovery, ok := fields["recovery"].(map[string]any); ok {
		delete(recovery, "earlier_notices")
	}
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
