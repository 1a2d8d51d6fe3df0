package kt

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// The values of DeploymentMode that are implemented.
const (
	contactMonitoringMode = 1
	auditingMode          = 3
)

// Configuration is a log's identity: what every one of its signatures covers. Entries never
// expire. Durations count in whole milliseconds.
type Configuration struct {
	Suite        Suite
	SignatureKey []byte
	VRFKey       []byte
	// MaxAhead and MaxBehind bound how far a head's timestamp may be from a client's clock.
	MaxAhead, MaxBehind time.Duration
	// Window is the reasonable monitoring window.
	Window time.Duration
	// Auditor is nil in contact-monitoring mode, and set in third-party auditing mode.
	Auditor *Auditing
}

// Encode returns the configuration as section 11.2 encodes it.
func (c *Configuration) Encode() []byte {
	out := binary.BigEndian.AppendUint16(make([]byte, 0, 192), uint16(c.Suite))
	mode := byte(contactMonitoringMode)
	if c.Auditor != nil {
		mode = auditingMode
	}
	out = append(out, mode)
	for _, key := range [][]byte{c.SignatureKey, c.VRFKey} {
		out = append(binary.BigEndian.AppendUint16(out, uint16(len(key))), key...)
	}
	if a := c.Auditor; a != nil {
		out = appendOpaque[uint16](appendNumber(appendNumber(out, uint64(a.MaxLag.Milliseconds())), a.Start), a.Key)
	}
	for _, d := range []time.Duration{c.MaxAhead, c.MaxBehind, c.Window} {
		out = binary.BigEndian.AppendUint64(out, uint64(d.Milliseconds()))
	}
	return append(out, 0) // no maximum lifetime
}

// Hash names the log.
func (c *Configuration) Hash() Hash { return sha256.Sum256(c.Encode()) }

// ParseConfiguration decodes and validates a configuration. It shares no memory with encoded.
func ParseConfiguration(encoded []byte) (*Configuration, error) {
	var (
		c              Configuration
		mode, lifetime uint8
		in             = cryptobyte.String(bytes.Clone(encoded))
	)
	ok := in.ReadUint16((*uint16)(&c.Suite)) && in.ReadUint8(&mode) &&
		in.ReadUint16LengthPrefixed((*cryptobyte.String)(&c.SignatureKey)) &&
		in.ReadUint16LengthPrefixed((*cryptobyte.String)(&c.VRFKey))
	if mode == auditingMode {
		c.Auditor = new(Auditing)
		ok = ok && readMilliseconds(&in, &c.Auditor.MaxLag) && in.ReadUint64((*uint64)(&c.Auditor.Start)) &&
			in.ReadUint16LengthPrefixed((*cryptobyte.String)(&c.Auditor.Key))
	}
	ok = ok && readMilliseconds(&in, &c.MaxAhead) && readMilliseconds(&in, &c.MaxBehind) &&
		readMilliseconds(&in, &c.Window) && in.ReadUint8(&lifetime) && in.Empty()
	if !ok || mode != contactMonitoringMode && mode != auditingMode || lifetime != 0 {
		return nil, fmt.Errorf("%w: not a contact-monitoring or auditing configuration without a maximum lifetime", ErrMalformed)
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return &c, nil
}

func readMilliseconds(in *cryptobyte.String, d *time.Duration) bool {
	var ms uint64
	ok := in.ReadUint64(&ms) && ms <= math.MaxInt64/uint64(time.Millisecond)
	*d = time.Duration(ms) * time.Millisecond
	return ok
}

// Validate checks that the suite is known, that the keys belong to it and that no duration is negative.
func (c *Configuration) Validate() error {
	if min(c.MaxAhead, c.MaxBehind, c.Window) < 0 || c.Auditor != nil && c.Auditor.MaxLag < 0 {
		return fmt.Errorf("%w: negative duration", ErrMalformed)
	}
	if _, err := c.signatureChecker(); err != nil {
		return err
	}
	if c.Auditor != nil {
		if _, err := c.auditorChecker(c.Auditor.Key); err != nil {
			return err
		}
	}
	_, err := NewVRFVerifier(c)
	return err
}

// parseKey decodes one of a configuration's keys with a parser that its suite supplies.
func parseKey[Key any](s Suite, kind string, parse func(*primitives) (Key, error)) (key Key, err error) {
	if !s.Valid() {
		return key, fmt.Errorf("%w: unknown %v", ErrMalformed, s)
	}
	key, err = parse(suites[s])
	if err != nil {
		return key, fmt.Errorf("%w: %s key: %w", ErrMalformed, kind, err)
	}
	return key, nil
}
