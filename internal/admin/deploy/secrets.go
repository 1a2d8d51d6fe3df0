package deploy

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/kt"
)

// Secret is the seed of one key.
type Secret [32]byte

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(s)) {
		return errors.New("a key has the wrong length")
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// draw returns a random secret, or the one for this purpose if there is a seed.
func (o Options) draw(purpose string) (s Secret) {
	if o.Seed == nil {
		rand.Read(s[:])
		return s
	}
	mac := hmac.New(sha256.New, o.Seed)
	mac.Write([]byte(purpose))
	return Secret(mac.Sum(nil))
}

// LogKeys are the keys of one log, or those of them that one node holds.
type LogKeys struct {
	Signing   Secret `json:"signing,omitzero"`
	VRF       Secret `json:"vrf,omitzero"`
	Placement Secret `json:"placement,omitzero"`
	// Service stands in every file for the other three, if the log has a signer.
	Service ServiceKeys `json:"service,omitzero"`
}

// PlacementKey returns the key that spreads labels over partitions.
func (k LogKeys) PlacementKey() epoch.PlacementKey { return epoch.PlacementKey(k.Placement[:]) }

// public returns the keys as a configuration holds them.
func (k LogKeys) public(suite kt.Suite) (signature, vrf []byte) {
	if k.inService() {
		return []byte(k.Service.SignatureKey), []byte(k.Service.VRFKey)
	}
	return kt.NewSigningKey(suite, k.Signing).Public(), kt.NewVRFKey(suite, k.VRF).Public()
}

func (k LogKeys) configuration(l *LogSpec) *kt.Configuration {
	signature, vrf := k.public(l.Suite)
	return &kt.Configuration{
		Suite:        l.Suite,
		SignatureKey: signature,
		VRFKey:       vrf,
		MaxAhead:     time.Duration(l.MaxAhead),
		MaxBehind:    time.Duration(l.MaxBehind),
		Window:       time.Duration(l.Window),
		Auditor:      l.auditing(),
	}
}

// heldKeys is what one folder's owner needs, and no more.
type heldKeys struct {
	summed
	LogKeys
	Token    Secret `json:"token,omitzero"`
	Operator Secret `json:"operator,omitzero"`
	Trial    bool   `json:"trial,omitempty"` // as in secrets, and only in the operator's folder
	// Instances has a shared lookup server's keys, by log. They are in this file so that copying it takes a retired log's keys away.
	Instances map[string]instanceKeys `json:"instances,omitempty"`
}

// The second format has instances, and the third has keys that are in a service.
func (k *heldKeys) format() string {
	if k.inService() || slices.ContainsFunc(slices.Collect(maps.Values(k.Instances)), instanceKeys.inService) {
		return k.formats()[2]
	}
	return k.formats()[min(len(k.Instances), 1)]
}

func (*heldKeys) formats() []string {
	return []string{"keyferry keys 1", "keyferry keys 2", "keyferry keys 3"}
}

// secrets is every key of a deployment.
type secrets struct {
	summed
	Authority ring[string]          `json:"authority"` // certificate and key, as PEM
	Token     ring[Secret]          `json:"token"`
	Operator  Secret                `json:"operator"` // signs exceptions to retirement
	Logs      map[string]logSecrets `json:"logs"`
	// Trial says that the first log's keys were drawn for a trial. See Spec.AsTrial.
	Trial bool `json:"trial,omitempty"`
	// Revision is the latest that any node folder may have been given.
	Revision uint64 `json:"revision,omitempty"`
	// Manifest is that revision's, and Rotation is the command that made it, if it was one. They are saved in
	// one step with the keys, so a run that is cut short has either changed nothing or can be finished.
	Manifest json.RawMessage `json:"manifest,omitempty"`
	Rotation string          `json:"rotation,omitempty"`
	// FormerServers says that the manifest names some.
	FormerServers bool `json:"former_servers,omitempty"`
}

// The second format has a log whose keys are in a service. The third keeps the init of release 0.7.0 from dropping
// a log's former servers. The manifest's own format cannot do that, since that release's nodes must still read it.
func (s *secrets) format() string {
	if s.FormerServers {
		return s.formats()[2]
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(s.Logs)), logSecrets.inService) {
		return s.formats()[1]
	}
	return s.formats()[0]
}

func (*secrets) formats() []string {
	return []string{"keyferry secrets 1", "keyferry secrets 2", "keyferry secrets 3"}
}

type logSecrets struct {
	LogKeys
	Fixed map[string]string `json:"fixed"` // see fixedSettings
	// Uncreated says that Init has yet to create the log. Until it has, no node folder gets the keys.
	Uncreated bool `json:"uncreated,omitempty"`
	// Delegate is nil unless the log has a signer.
	Delegate *delegate `json:"delegate,omitempty"`
}

func newSecrets(o Options) (*secrets, error) {
	authority, err := pki.NewAuthority(o.draw("authority"))
	return &secrets{
		Authority: ring[string]{Current: string(authority)},
		Token:     ring[Secret]{Current: o.draw("token")},
		Operator:  o.draw("operator"),
		Logs:      map[string]logSecrets{},
	}, err
}

func readSecrets(dir string) (*secrets, error) {
	s := new(secrets)
	err := load(filepath.Join(dir, secretsFile), s)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("this needs the secrets that `keyferry init` made; put them back first: %w", err)
	}
	return s, err
}

// addLogs makes keys for the logs that have none, and returns their names.
func (s *secrets) addLogs(spec *Spec, o Options) (added []string) {
	if len(s.Logs) == 0 {
		s.Trial = spec.trial
	}
	for _, l := range spec.Logs {
		if _, known := s.Logs[l.Name]; !known {
			keys := LogKeys{Signing: o.draw(l.Name + " signing"), VRF: o.draw(l.Name + " vrf"), Placement: o.draw(l.Name + " placement")}
			s.Logs[l.Name] = logSecrets{LogKeys: keys, Fixed: fixedSettings(l.withDefaults()), Uncreated: o.create}
			added = append(added, l.Name)
		}
	}
	return added
}

// inUse reports whether any log's keys may have reached a node folder.
func (s *secrets) inUse() bool {
	for _, l := range s.Logs {
		if !l.Uncreated {
			return true
		}
	}
	return false
}

func (s *secrets) heldBy(id layout.Identity) *heldKeys {
	keys := s.Logs[id.Log]
	switch id.Role {
	case layout.Sequencer:
		return &heldKeys{LogKeys: LogKeys{Signing: keys.Signing, Service: ServiceKeys{Name: keys.Service.Name, PostQuantum: keys.Service.PostQuantum}}}
	case layout.Replica, layout.Lookup:
		return &heldKeys{LogKeys: LogKeys{VRF: keys.VRF, Placement: keys.Placement, Service: ServiceKeys{Name: keys.Service.Name, Wrapped: keys.Service.Wrapped}}}
	case layout.Operator:
		return &heldKeys{Token: s.Token.Current, Operator: s.Operator, Trial: s.Trial}
	default:
		return &heldKeys{}
	}
}

// ReadKeys returns all of a log's keys from the secrets under dir. If it has a signer, that must unwrap them, and the signing key is missing.
func ReadKeys(ctx context.Context, dir, log string) (LogKeys, error) {
	s, err := readSecrets(dir)
	keys, known := s.Logs[log]
	if err == nil && !known {
		err = errNoLog(dir, log)
	}
	if err != nil || !keys.inService() {
		return keys.LogKeys, err
	}
	f, err := Open(dir)
	if err != nil {
		return LogKeys{}, err
	}
	defer f.Close()
	if f.Layout().Log(log) == nil {
		return LogKeys{}, errNoLog(dir, log)
	}
	return f.Unwrap(ctx, f.Layout().Log(log), keys.LogKeys)
}

// tickets holds the secret from which a server derives the keys of TLS session tickets. Those that phones call by
// the same names have the same, so a phone resumes its session with any of them, and after a restart.
type tickets struct {
	Secret Secret `json:"secret"`
}

func (*tickets) format() string { return "keyferry tickets 1" }

// writeTickets derives the secret from the authority's key. Whoever holds it can pose as a server to
// a phone that resumes. So it serves only names that the holder's certificate has too, and changes when that is replaced after a theft.
func (d *deployment) writeTickets(folder string, n *layout.Node) error {
	if n.Role != layout.Replica && n.Role != layout.Lookup {
		return nil
	}
	called := frontURLs(d.manifest.Layout, n)
	if len(called) == 0 {
		called = []string{n.URL()}
	}
	secret := Options{Seed: []byte(d.secrets.Authority.Current)}.draw(fmt.Sprint("tickets ", n.Log, hostsOf(called)))
	return durable.Save(filepath.Join(folder, ticketsFile), encode(&tickets{secret}))
}

// TicketSecret returns the secret that the server uses for TLS session tickets, or zeros.
func (f *Folder) TicketSecret() [32]byte { return f.config.Load().tickets.Secret }
