package check

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"keyferry.example/keyferry/kt"
)

// forgeTold is forge, for records that may end with "| KEY=VALUE ...". The keys are op, server, base, winner, told and caveat.
func forgeTold(story string) (records []*Record) {
	for line := range strings.SplitSeq(story, ";") {
		call, more, _ := strings.Cut(line, "|")
		r := forge(call)[0]
		for field := range strings.FieldsSeq(more) {
			switch key, value, _ := strings.Cut(field, "="); key {
			case "op":
				r.Op = Op(value)
			case "server":
				r.Server = value
			case "base":
				r.Base = []byte(value)
			case "winner":
				r.Winner = []byte(value)
			case "filled":
				r.FilledBy = kt.Size(value[0] - '0')
			case "told":
				r.Told = append(r.Told, []byte(value))
			case "caveat":
				r.Caveats = append(r.Caveats, value)
			default:
				panic(fmt.Sprint("no key ", key))
			}
		}
		records = append(records, r)
	}
	return records
}

const (
	contested  = "0 1 a put x ok old 0 1; 2 3 b put y ok old 1 3 | base=x;"
	lostY      = contested + "4 5 o - - ok old 0 2 | op=recover;"
	keptY      = contested + "4 5 o - - ok old 0 3 | op=recover;"
	filledY    = contested + "4 5 o - - ok old 0 3 | op=recover filled=1;"
	allCaveats = " caveat=recovered caveat=lost caveat=reverted"
)

var deviceStories = []struct {
	name, story string
	broken      []Rule
}{
	{"updates follow their bases over a move", contested + "4 5 a put z refused | base=x winner=y; 6 7 a put w ok new 1 2 | base=y", nil},
	{"an update passes over another", contested + "4 5 a put z ok old 2 5 | base=x", []Rule{Slot}},
	{"an update passes over a copy", contested + "4 5 c get y ok new 0 1; 6 7 a put z ok new 1 2 | base=x", []Rule{Slot}},
	{"a repeat conflicts with itself", contested + "4 5 a put z unknown | base=y; 6 7 a put z refused | base=y winner=z", []Rule{Slot}},
	{"an update conflicts with its base", contested + "4 5 a put z refused | base=y winner=y", []Rule{Slot}},
	{"the network repeats an update late", contested + "4 5 c get x ok old 2 5", []Rule{Once}},

	{"each owner hears of the other", contested + "4 5 a - y ok | op=monitor told=y; 4 5 b - - unknown | op=monitor told=x; 6 7 b - y ok | op=monitor", nil},
	{"an owner monitors at an earlier head", contested + "4 5 a - x ok | op=monitor", nil},
	{"an owner is not told", contested + "4 5 a - y ok | op=monitor", []Rule{Told}},
	{"an owner is told of its own update", contested + "4 5 a - y ok | op=monitor told=x told=y", []Rule{Told}},

	{"a recovery loses an update, and says so", lostY + "6 7 b get x ok new 0 1; 6 7 b - x ok | op=monitor" + allCaveats, nil},
	{"a move had copied the update", lostY + "6 7 b get y ok new 0 1; 6 7 b - y ok | op=monitor caveat=recovered caveat=lost", nil},
	{"an update follows the recovered value", lostY + "6 7 c fixed x ok new 0 1; 6 7 a put z ok new 1 2 | base=x", nil},
	{"an update follows the lost value", lostY + "6 7 c fixed x ok new 0 1; 6 7 b put z ok new 1 2 | base=y", []Rule{Slot}},
	{"a recovery loses a sign-up", "0 1 a put x ok old 0 3; 4 5 o - - ok old 0 2 | op=recover; 6 7 b get - absent new 0 1", nil},
	{"a recovery hides a loss", lostY + "6 7 b get x ok new 0 1; 6 7 b - x ok | op=monitor caveat=recovered caveat=lost", []Rule{Warned}},
	{"a recovery loses what the chosen head holds", keptY + "6 7 c get x ok new 0 1", []Rule{Recovered}},
	{"a recovery loses a label", keptY + "6 7 c get - absent new 0 1", []Rule{Recovered}},
	{"a repeat is given its copy", contested + "3.2 3.4 a put z unknown | base=y; 4 5 o - - ok old 0 2 | op=recover filled=1; 6 7 a put z ok new 0 1 | base=y", nil},
	{"a repeat's copy passes over a value", contested + "3.2 3.4 a put z unknown | base=x; 4 5 o - - ok old 0 3 | op=recover filled=1; 6 7 a put z ok new 0 1 | base=x", []Rule{Slot}},
	{"a repeat takes the place of a copy that was dropped", filledY + "3.2 3.4 a put z unknown | base=y; 6 7 a put z ok new 0 9 | base=y", []Rule{Recovered}},
	{"it does so after the label was seen absent", filledY + "3.2 3.4 a put z unknown | base=y; 5.5 5.6 c get - absent new 0 8; 6 7 a put z ok new 0 9 | base=y", []Rule{Recovered, Slot}},
	{"a conflict with a copy that a conflict had given", keptY + "6 7 c get y ok new 0 1; 6 7 a put z refused | base=x winner=y; 8 9 a put w refused | base=y winner=y", []Rule{Slot}},
	{"a conflict with a copy that a save had given", filledY + "3.2 3.4 a put z unknown | base=y; 6 7 a put z ok new 0 1 | base=y; 8 9 a put w refused | base=z winner=z", []Rule{Slot}},
	{"a conflict with a sign-up after a recovery", "4 5 o - - ok old 0 2 | op=recover; 6 7 a put z ok new 0 1; 8 9 a put w refused | base=z winner=z", []Rule{Slot}},
	{"a conflict with a copy that was read before a recovery", keptY + "3.1 3.2 a get y ok new 0 1; 8 9 a put w refused | base=y winner=y", []Rule{Slot}},
	{"a first attempt takes the copy's place", filledY + "6 7 a put z ok new 0 1 | base=y", []Rule{Recovered}},
	{"a later repeat takes the copy's place", filledY + "6 7 a put z unknown | base=y; 8 9 a put z ok new 0 1 | base=y", []Rule{Recovered}},
	{"a recovery invents a value", lostY + "6 7 c get z ok new 0 1", []Rule{Recovered}},

	{"the auditor keeps up", contested + "3 4 o - - ok old 0 3 | op=audit; 5 6 o - - ok old | op=await-audit; 7 8 c get y ok old 1 9", nil},
	{"the auditor signs another root", contested + "3 4 o - - ok old 0 3 9 3 | op=audit", []Rule{Audited}},
	{"the auditor signs another time", contested + "3 4 o - - ok old 0 3 3 2 | op=audit", []Rule{Audited}},
	{"the auditor stops", contested + "3 4 o - - ok old 0 1 | op=audit; 5 6 o - - unknown old | op=await-audit", []Rule{CaughtUp}},
}

func TestOwnersRecoveriesAndAuditorsBreakExactlyTheirRulesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, s := range deviceStories {
		t.Run(s.name, func(t *testing.T) {
			records := forgeTold(s.story)
			for range 8 {
				expect(t, readAll(t, Options{}, records), s.broken...)
				random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
			}
		})
	}
}
