// Package addresses is the signed list that tells phones where a directory answers now.
//
// It is published beside the archives, on a server that need not be trusted. It is signed because
// a phone sends its tokens to these addresses.
package addresses

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/kt"
)

// File is the list's name under the archive's URL.
const File = "addresses.json"

const format = "keyferry addresses 1"

// List is one revision of a deployment's addresses.
type List struct {
	Revision  uint64 `json:"revision"`
	Logs      []Log  `json:"logs"`
	Registrar string `json:"registrar,omitempty"`
	// Authorities are the public keys, in DER, of those that may still certify the nodes. Releases up to 0.4.0 listed none.
	Authorities [][]byte `json:"authorities,omitempty"`
	Regions     Regions  `json:"regions,omitempty"`
}

// Regions has the URLs of each region, by its name. Each stands for itself and for every path under it.
type Regions map[string][]string

// Has reports whether a URL is in a region.
func (r Regions) Has(region, url string) bool {
	return slices.ContainsFunc(r[region], func(base string) bool {
		path, under := strings.CutPrefix(url, base)
		return under && (path == "" || path[0] == '/')
	})
}

// Log says where one log answers, and where it no longer does.
type Log struct {
	ID        []byte   `json:"id"` // the hash of its configuration
	URLs      []string `json:"urls"`
	Withdrawn []string `json:"withdrawn,omitempty"`
}

// Find returns what the list says of a log, which may be nothing. A nil list says nothing.
func (l *List) Find(id kt.Hash) Log {
	if l == nil {
		return Log{}
	}
	i := slices.IndexFunc(l.Logs, func(log Log) bool { return string(log.ID) == string(id[:]) })
	if i < 0 {
		return Log{}
	}
	return l.Logs[i]
}

type envelope struct {
	Format    string `json:"format"`
	List      []byte `json:"list"`
	Signature []byte `json:"signature"`
	// Endorsements are by the signing keys of logs, under their IDs in hex. Releases up to 0.4.0 made none.
	Endorsements map[string][]byte `json:"endorsements,omitempty"`
	Delegations  []Delegation      `json:"delegations,omitempty"`
}

// Delegation names the key that endorses lists for a log, so that the log's own key can stay in an HSM.
type Delegation struct {
	Log       []byte `json:"log"`       // the hash of its configuration
	Key       []byte `json:"key"`       // a public key of the log's suite
	Signature []byte `json:"signature"` // the log's endorsement of DelegationOf(Key)
}

// DelegationOf returns what a log endorses to make a key its delegate. No list's signed bytes begin like it.
func DelegationOf(key []byte) []byte { return append([]byte("keyferry delegation 1\n"), key...) }

// isEndorsedBy reports whether the list has the endorsement of a log, or of a key to which that log has delegated.
func (e *envelope) isEndorsedBy(log *kt.Configuration) bool {
	id, endorser := log.Hash(), *log
	if i := slices.IndexFunc(e.Delegations, func(d Delegation) bool { return string(d.Log) == string(id[:]) }); i >= 0 {
		d := e.Delegations[i]
		if log.VerifyEndorsement(DelegationOf(d.Key), d.Signature) != nil {
			return false
		}
		endorser.SignatureKey = d.Key
	}
	return endorser.VerifyEndorsement(signed(e.List), e.Endorsements[hex.EncodeToString(id[:])]) == nil
}

func signed(list []byte) []byte { return append([]byte(format+"\n"), list...) }

// Sign returns the content of File, endorsed by the keys of some logs or of their delegates.
func (l *List) Sign(key ed25519.PrivateKey, logs map[kt.Hash]*kt.SigningKey, delegations ...Delegation) ([]byte, error) {
	list, err := json.Marshal(l)
	if err != nil {
		return nil, err
	}
	e := envelope{format, list, ed25519.Sign(key, signed(list)), map[string][]byte{}, delegations}
	for id, log := range logs {
		e.Endorsements[hex.EncodeToString(id[:])] = log.Endorse(signed(list))
	}
	return json.Marshal(e)
}

// ErrUnendorsed reports a list that has the directory's signature, but lacks the endorsement that was required.
var ErrUnendorsed = errors.New("the list of addresses lacks the recovered log's endorsement")

// Open is the inverse of Sign. It requires the endorsement of a log, unless that is nil.
func Open(content []byte, key ed25519.PublicKey, endorser *kt.Configuration) (*List, error) {
	var e envelope
	if err := textfile.UnmarshalJSON(content, &e); err != nil {
		return nil, err
	}
	if e.Format != format || len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, signed(e.List), e.Signature) {
		return nil, errors.New("it is not a list of addresses that this directory signed")
	}
	if endorser != nil && !e.isEndorsedBy(endorser) {
		return nil, ErrUnendorsed
	}
	l := new(List)
	return l, json.Unmarshal(e.List, l)
}

// Peek reads a list without checking who signed it. It is for the operator's own copy, and never for a phone.
func Peek(content []byte) (*List, error) {
	var e envelope
	if err := textfile.UnmarshalJSON(content, &e); err != nil {
		return nil, err
	}
	l := new(List)
	return l, json.Unmarshal(e.List, l)
}
