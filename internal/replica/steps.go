package replica

import (
	"hash/crc32"
	"sync/atomic"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// stepper evaluates the VRF for versions that no record holds. It remembers the results for
// reserved labels, since every phone keeps asking whether the same few have appeared. It remembers
// none for users' labels: a quicker answer would tell who has lately been looked for.
type stepper struct {
	vrf      *kt.VRFKey
	reserved [256]atomic.Pointer[knownStep]
}

type knownStep struct {
	kt.Step
	label string
}

func (s *stepper) step(label []byte, v kt.Version) kt.Step {
	if !chain.IsReserved(label) {
		return s.vrf.Step(label, v)
	}
	slot := &s.reserved[(crc32.ChecksumIEEE(label)+uint32(v))%uint32(len(s.reserved))]
	known := slot.Load()
	if known == nil || known.Version != v || known.label != string(label) {
		known = &knownStep{s.vrf.Step(label, v), string(label)}
		slot.Store(known)
	}
	return known.Step
}
