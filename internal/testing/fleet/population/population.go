// Package population describes a directory's accounts as pure functions of a seed, so that any
// machine can build any part of it, or check any answer, with no shared memory.
package population

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"strconv"

	"keyferry.example/keyferry/kt"
)

// The full-size directory, which is scale 1.
const (
	fullAccounts = 40_000_000
	// PastSeconds is the length of the old log's history: 18 months.
	PastSeconds = 47_304_000
	// MaxVersions is the most past versions that an account has.
	MaxVersions = 8000
)

// Account numbers a label. The accounts below Population.Accounts exist from the start.
// Every other number has a label too, for sign-ups and for lookups that find nothing.
type Account uint64

// Population is one generated directory.
type Population struct {
	Seed     uint64
	Accounts Account
	// Veterans is how many of the last accounts have VeteranVersions, spread over the whole past.
	// A small directory may otherwise have no account with thousands.
	Veterans Account
}

// VeteranVersions is how many past versions each of a population's Veterans has.
const VeteranVersions = 3000

func (p Population) isVeteran(a Account) bool { return a < p.Accounts && p.Accounts-a <= p.Veterans }

// New returns the population at a fraction of full size. It has at least one account.
func New(seed uint64, scale float64) Population {
	return Population{Seed: seed, Accounts: max(1, Account(math.Round(scale*fullAccounts)))}
}

// CheckScale refuses a scale that New cannot take.
func CheckScale(scale float64) error {
	if !(0 < scale && scale <= 100) {
		return errors.New("the scale must be above 0 and at most 100")
	}
	return nil
}

// Label returns an account's label: 32 hexadecimal digits, as an account's UUID would be.
func (p Population) Label(a Account) []byte {
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:], p.draw(a, aboutLabel, 0))
	binary.BigEndian.PutUint64(raw[8:], uint64(a))
	return hex.AppendEncode(make([]byte, 0, 2*len(raw)), raw[:])
}

// AccountOf returns the account of a label that Label made.
func AccountOf(label []byte) Account {
	a, _ := strconv.ParseUint(string(label[len(label)/2:]), 16, 64)
	return Account(a)
}

// Versions returns how many versions an account has in the past. The count follows a Lomax
// distribution with mean 5: about one account in 10,000 has over a thousand.
func (p Population) Versions(a Account) int {
	if p.isVeteran(a) {
		return VeteranVersions
	}
	const shape, scale = 1.5, 2.26
	extra := scale * (math.Pow(unit(p.draw(a, aboutVersions, 0)), -1/shape) - 1)
	return 1 + int(min(extra, MaxVersions-1))
}

// Second returns when a past version was written, counted from the start of the past.
// It is below PastSeconds, and rises strictly with the version.
func (p Population) Second(a Account, v kt.Version) uint64 {
	const leastGap = 600 // on average, between one account's versions
	versions := uint64(p.Versions(a))
	birth := p.draw(a, aboutBirth, 0) % (PastSeconds - versions*leastGap)
	if p.isVeteran(a) {
		birth = 0
	}
	slot := (PastSeconds - birth) / versions
	return birth + uint64(v)*slot + p.draw(a, aboutTime, uint64(v))%slot
}

// subject keeps the draws about one account independent of each other.
type subject uint64

const (
	aboutLabel subject = iota
	aboutVersions
	aboutBirth
	aboutTime
	aboutValue
)

func (p Population) draw(a Account, about subject, n uint64) uint64 {
	return mix(mix(mix(mix(p.Seed)+uint64(a))+uint64(about)) + n)
}

// mix is one step of the SplitMix64 generator.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// unit maps a draw to the interval (0, 1].
func unit(x uint64) float64 { return float64(x>>11+1) / (1 << 53) }
