package receipt

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// Limits.
const (
	MaxCohorts = 4096
	MaxName    = 64  // bytes
	MaxReason  = 255 // bytes
	MaxDevices = 1<<32 - 1
)

const (
	enrolmentMagic = "KFEN\x01"
	// listSummaryMagic starts the record of a list with more than maxListed cohorts.
	listSummaryMagic = "KFEN\x02"
	// maxListed is the most cohorts that a record can spell out and still fit in one value of a log.
	maxListed        = 128
	exceptionContext = "keyferry exception v1\x00"
)

// Cohort is a named roster of device keys.
type Cohort struct {
	Name    string
	Devices uint32
	// Roster is the root of the tree whose leaves are Leaf of each key, in ascending order.
	Roster kt.Hash
}

// CheckName says what, if anything, is wrong with a cohort's name.
func CheckName(name string) error { return checkText("a cohort's name", name, MaxName) }

// CheckReason says what, if anything, is wrong with the reason for an exception.
func CheckReason(reason string) error { return checkText("a reason", reason, MaxReason) }

// checkText admits only what can be shown as it is, in a terminal or anywhere else.
func checkText(what, text string, limit int) error {
	switch {
	case strings.TrimSpace(text) == "":
		return fmt.Errorf("%s must not be blank", what)
	case len(text) > limit:
		return fmt.Errorf("%s has at most %d bytes, not %d", what, limit, len(text))
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Errorf("%s must be one line of UTF-8 text without control characters", what)
	}
	return nil
}

func addText(b *cryptobyte.Builder, text string) {
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(text)) })
}

func readText(in *cryptobyte.String, text *string, check func(string) error) bool {
	var field cryptobyte.String
	ok := in.ReadUint8LengthPrefixed(&field)
	*text = string(field)
	return ok && check(*text) == nil
}

func readMagic(in *cryptobyte.String, magic string) bool {
	var found []byte
	return in.ReadBytes(&found, len(magic)) && string(found) == magic
}

func (c Cohort) add(b *cryptobyte.Builder) {
	addText(b, c.Name)
	b.AddUint32(c.Devices)
	b.AddBytes(c.Roster[:])
}

func (c *Cohort) read(in *cryptobyte.String) bool {
	return readText(in, &c.Name, CheckName) && in.ReadUint32(&c.Devices) && c.Devices > 0 && in.CopyBytes(c.Roster[:])
}

// OperatorKey is the Ed25519 public key that signs exceptions.
type OperatorKey [ed25519.PublicKeySize]byte

// Enrolment is the frozen list of the cohorts that a log's retirement waits for.
type Enrolment struct {
	Log      kt.Hash // of the retiring log's configuration
	Operator OperatorKey
	Cohorts  []Cohort // at least one, in ascending order of name
}

// Devices returns the sum of the cohorts' sizes.
func (e *Enrolment) Devices() (total uint64) {
	for _, c := range e.Cohorts {
		total += uint64(c.Devices)
	}
	return total
}

// Encode returns the record that goes under chain.TopicEnrolment. That of a long list holds only
// the root of a tree over its cohorts.
func (e *Enrolment) Encode() []byte {
	if len(e.Cohorts) > maxListed {
		return encode(listSummaryMagic, e.summary().add)
	}
	return encode(enrolmentMagic, func(b *cryptobyte.Builder) { e.add(b, 1) })
}

func encode(magic string, add func(*cryptobyte.Builder)) []byte {
	b := cryptobyte.NewBuilder([]byte(magic))
	add(b)
	return b.BytesOrPanic()
}

func (e *Enrolment) add(b *cryptobyte.Builder, version int) {
	b.AddBytes(e.Log[:])
	b.AddBytes(e.Operator[:])
	if version > 1 {
		b.AddUint16(uint16(len(e.Cohorts)))
	} else {
		b.AddUint8(uint8(len(e.Cohorts)))
	}
	for _, c := range e.Cohorts {
		c.add(b)
	}
}

// ParseEnrolment is the inverse of Encode. For a long list it fails with ErrSummary.
func ParseEnrolment(record []byte) (*Enrolment, error) {
	if bytes.HasPrefix(record, []byte(listSummaryMagic)) {
		return nil, ErrSummary
	}
	var e Enrolment
	if in := cryptobyte.String(record); !readMagic(&in, enrolmentMagic) || !e.read(&in, 1) || !in.Empty() {
		return nil, invalid("malformed list of cohorts")
	}
	return &e, nil
}

func readCount(in *cryptobyte.String, version int) (count uint16, ok bool) {
	if version > 1 {
		ok = in.ReadUint16(&count)
		return count, ok && count > 0 && count <= MaxCohorts
	}
	var short uint8
	ok = in.ReadUint8(&short)
	return uint16(short), ok && short > 0 && short <= maxListed
}

func (e *Enrolment) read(in *cryptobyte.String, version int) bool {
	if !in.CopyBytes(e.Log[:]) || !in.CopyBytes(e.Operator[:]) {
		return false
	}
	count, ok := readCount(in, version)
	if !ok {
		return false
	}
	e.Cohorts = make([]Cohort, count)
	for i := range e.Cohorts {
		if !e.Cohorts[i].read(in) || i > 0 && e.Cohorts[i-1].Name >= e.Cohorts[i].Name {
			return false
		}
	}
	return true
}

// Exception is the operator's signed decision to retire a log without waiting for one cohort.
type Exception struct {
	Reason    string
	Signature Signature
}

// Except signs an exception, whose reason must have passed CheckReason.
func Except(operator ed25519.PrivateKey, log kt.Hash, cohort Cohort, reason string) *Exception {
	return &Exception{reason, Signature(ed25519.Sign(operator, exceptionClaim(log, cohort, reason)))}
}

// SignedBy reports whether the operator signed x, for this very log and roster.
func (x *Exception) SignedBy(operator OperatorKey, log kt.Hash, cohort Cohort) bool {
	return CheckReason(x.Reason) == nil && ed25519.Verify(operator[:], exceptionClaim(log, cohort, x.Reason), x.Signature[:])
}

func exceptionClaim(log kt.Hash, cohort Cohort, reason string) []byte {
	b := cryptobyte.NewBuilder(append([]byte(exceptionContext), log[:]...))
	cohort.add(b)
	addText(b, reason)
	return b.BytesOrPanic()
}
