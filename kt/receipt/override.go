package receipt

import (
	"crypto/ed25519"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

const (
	// overrideMagic starts an override. It goes before the final head's signature and inside that field, which no
	// phone checks: those that have slept since an earlier release must still be able to read the record.
	overrideMagic   = "keyferry override 1\n"
	overrideContext = "keyferry override v1\x00"
)

// Override is the operator's signed decision to record a receipt although the log's window had not
// passed since its seal, or too few devices had closed it.
type Override struct {
	Reason string
	// Early is how much of the window was left, to the millisecond. It is zero if the window had passed.
	Early     time.Duration
	Signature Signature
}

// Overrule signs an override of the receipt as it stands, and adds it. The reason must have passed CheckReason.
func (r *Receipt) Overrule(operator ed25519.PrivateKey, reason string, early time.Duration) {
	r.Override = &Override{Reason: reason, Early: early.Truncate(time.Millisecond)}
	r.Override.Signature = Signature(ed25519.Sign(operator, r.overrideClaim()))
}

// overrideClaim covers the outcomes, so an override cannot be moved to a receipt with fewer statements.
func (r *Receipt) overrideClaim() []byte {
	return encode(overrideContext, func(b *cryptobyte.Builder) {
		outcomes := newTree(r.Outcomes, Outcome.add).root
		b.AddBytes(r.Log[:])
		b.AddBytes(outcomes[:])
		r.Override.addTerms(b)
	})
}

func (o *Override) addTerms(b *cryptobyte.Builder) {
	b.AddUint64(uint64(o.Early.Milliseconds()))
	addText(b, o.Reason)
}

// recordedHead returns the final head as it is encoded, with any override.
func (r *Receipt) recordedHead() kt.SignedRoot {
	head := r.Final
	if r.Override != nil {
		head.Signature = encode(overrideMagic, func(b *cryptobyte.Builder) {
			r.Override.addTerms(b)
			b.AddBytes(r.Override.Signature[:])
			b.AddBytes(r.Final.Signature)
		})
	}
	return head
}

// takeOverride is the inverse of recordedHead. It checks the operator's signature.
func (r *Receipt) takeOverride() error {
	in := cryptobyte.String(r.Final.Signature)
	if !readMagic(&in, overrideMagic) {
		return nil
	}
	var early uint64
	o := new(Override)
	if !in.ReadUint64(&early) || early > uint64(math.MaxInt64/time.Millisecond) || !readText(&in, &o.Reason, CheckReason) || !in.CopyBytes(o.Signature[:]) {
		return invalid("malformed override")
	}
	o.Early, r.Override, r.Final.Signature = time.Duration(early)*time.Millisecond, o, in
	if !ed25519.Verify(r.Operator[:], r.overrideClaim(), o.Signature[:]) {
		return invalid("the operator did not sign the override")
	}
	return nil
}
