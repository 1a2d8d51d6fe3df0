package overload

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// The phases of a directory's life in which it is struck.
const (
	beforeMove = "before"
	inMove     = "move"
	afterSeal  = "sealed"
)

// Phases returns their names, in order.
func Phases() []string { return []string{beforeMove, inMove, afterSeal} }

var logNames = []string{"old", "new"}

// Options choose the strikes.
type Options struct {
	Phases []string
	// Triggers has the strikes of each phase. Each is the name of a trigger, or two names joined by a plus sign.
	Triggers []string
	// Pairs is how many more each phase gets, of two triggers that the seed draws.
	Pairs uint
	// Log, if set, is the one whose nodes and ranges are struck.
	Log string
	// Length is how long a trigger lasts, and Patience how long the drill then waits for the cluster to recover.
	Length, Patience time.Duration
	// Squeeze divides the lookup servers' gauged share.
	Squeeze float64
	// AtLimit chooses the other mode, whose Triggers are of [LimitTriggers]. Patience is then how long it watches after each.
	AtLimit bool
	// Share is then the cores of each lookup server, and VoterShare those of each machine of voters.
	Share, VoterShare float64
}

// Check refuses options that describe no drill.
func (o *Options) Check() error {
	if o.AtLimit {
		return o.checkAtLimit()
	}
	for _, phase := range o.Phases {
		if !slices.Contains(Phases(), phase) {
			return fmt.Errorf("a phase is one of %v, not %q", Phases(), phase)
		}
	}
	for _, strike := range o.Triggers {
		first, second, pair := strings.Cut(strike, "+")
		if !slices.Contains(Triggers(), first) || pair && (first == second || !slices.Contains(Triggers(), second)) {
			return fmt.Errorf("a strike is one of %v, or two different ones joined by +, not %q", Triggers(), strike)
		}
	}
	switch {
	case len(o.Phases) == 0 || len(o.Triggers) == 0 && o.Pairs == 0:
		return errors.New("there is no strike to make")
	case o.Log != "" && !slices.Contains(logNames, o.Log):
		return fmt.Errorf("the log is one of %v", logNames)
	case o.Length < time.Second || o.Patience < recoveryLimit+2*window*time.Second:
		return fmt.Errorf("a trigger lasts at least 1s, and the patience is at least %v", recoveryLimit+2*window*time.Second)
	case !(0 < o.Squeeze && o.Squeeze <= 10):
		return errors.New("the squeeze is above 0 and at most 10")
	}
	return nil
}

// planned is one strike to be made.
type planned struct {
	phase, name string
	log         int
	choice      int // picks the victims and the range
}

// plan returns the strikes of a phase. A strike's log and victims follow from the seed, its phase and its name,
// so they are the same when it is repeated alone.
func (o *Options) plan(seed uint64, phase string) (strikes []planned) {
	if !slices.Contains(o.Phases, phase) {
		return nil
	}
	random := func(subject string) *rand.Rand {
		return rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(phase+" "+subject)))))
	}
	// sameToken would change the other trigger of a pair too, so it is never drawn.
	all := slices.DeleteFunc(Triggers(), func(name string) bool { return name == sameToken })
	names, pairs := slices.Clone(o.Triggers), random("pairs")
	for range o.Pairs {
		order := pairs.Perm(len(all))
		names = append(names, all[order[0]]+"+"+all[order[1]])
	}
	for _, name := range names {
		r := random(name)
		busiest := map[string]string{beforeMove: "old", inMove: logNames[r.IntN(len(logNames))], afterSeal: "new"}[phase]
		strikes = append(strikes, planned{phase, name, slices.Index(logNames, cmp.Or(o.Log, busiest)), r.IntN(1 << 20)})
	}
	return strikes
}

// pulls reports whether any strike has a trigger.
func (o *Options) pulls(seed uint64, trigger string) bool {
	return slices.ContainsFunc(Phases(), func(phase string) bool {
		return slices.ContainsFunc(o.plan(seed, phase), func(p planned) bool { return slices.Contains(p.triggers(), trigger) })
	})
}

// MoveLength returns how long a whole move at the usual rate must take to outlast its strikes, if few of them fail.
func (o *Options) MoveLength(seed uint64) time.Duration {
	const aroundTrigger = 40 * time.Second
	length := 2 * time.Minute
	for _, p := range o.plan(seed, inMove) {
		length += o.Length + aroundTrigger
		if p.pauses() {
			length += pauseLength
		}
	}
	return time.Duration(float64(length) / (1 - hurriedPart))
}

func (p planned) triggers() []string { return strings.Split(p.name, "+") }

func (p planned) pauses() bool { return slices.Contains(p.triggers(), release) }
