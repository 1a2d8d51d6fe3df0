// Package population describes a directory's accounts as pure functions of a seed, so that any
// machine can build any part of it, or check any answer, with no shared memory.
package population

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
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
	MaxVersions = quietMost + weekMost
	quietMost   = 8000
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
	// Each, unless it is zero, is how many versions every account has, before any busy week. See CheckEach.
	Each uint
	// Grown ends the past with a busy week, which brings the mean from 5 versions to 50.
	Grown bool
}

// CheckEach refuses more versions than a population's Each can be.
func CheckEach(versions uint) error {
	if versions > quietMost {
		return fmt.Errorf("an account can be given at most %d versions", quietMost)
	}
	return nil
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

// Versions returns how many versions an account has in the past.
func (p Population) Versions(a Account) int { return p.quietVersions(a) + p.weekVersions(a) }

// quietVersions returns how many of those come before any busy week. The count follows a Lomax
// distribution with mean 5: about one account in 10,000 has over a thousand.
func (p Population) quietVersions(a Account) int {
	if p.isVeteran(a) {
		return VeteranVersions
	} else if p.Each > 0 {
		return int(p.Each)
	}
	const shape, scale = 1.5, 2.26
	extra := scale * (math.Pow(unit(p.draw(a, aboutVersions, 0)), -1/shape) - 1)
	return 1 + int(min(extra, quietMost-1))
}

// Schedule says when one account's past versions were written.
type Schedule struct {
	Versions int

	people      Population
	account     Account
	quiet       uint64 // versions before any busy week
	birth, slot uint64 // each of those is written in a slot of its own, from birth on
}

// Schedule returns an account's.
func (p Population) Schedule(a Account) Schedule {
	const leastGap = 600 // on average, between one account's quiet versions
	s, end := Schedule{people: p, account: a, quiet: uint64(p.quietVersions(a))}, uint64(PastSeconds)
	if p.Grown {
		end -= weekSeconds
	}
	if !p.isVeteran(a) && p.Each == 0 {
		s.birth = p.draw(a, aboutBirth, 0) % (end - s.quiet*leastGap)
	}
	s.Versions, s.slot = int(s.quiet)+p.weekVersions(a), (end-s.birth)/s.quiet
	return s
}

// Second returns when a version was written, counted from the start of the past.
// It is below PastSeconds, and rises strictly with the version.
func (s Schedule) Second(v kt.Version) uint64 {
	first, slot, nth := s.birth, s.slot, uint64(v)
	if nth >= s.quiet {
		first, slot, nth = PastSeconds-weekSeconds, weekSeconds/(uint64(s.Versions)-s.quiet), nth-s.quiet
		first += s.people.draw(s.account, aboutBirth, 1) % (1 + weekSeconds%(uint64(s.Versions)-s.quiet)) // so the spare seconds are not all at the end
	}
	return first + nth*slot + s.people.draw(s.account, aboutTime, uint64(v))%slot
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
