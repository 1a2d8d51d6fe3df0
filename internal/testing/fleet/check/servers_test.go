package check

import (
	"math/rand/v2"
	"testing"
)

const (
	stranded = "0 1 a put x ok old 0 1; 2 6 o - - ok old | op=strand server=s;"
	// The restore lasts from 2 s to 6 s, which the heads date as 2000 to 6000.
	restored = "0 1 a put x ok old 0 1; 1 2 a put y ok old 1 3; 2 6 o - - ok old 0 0 0 2000 | op=restore;"
)

var serverStories = []struct {
	name, story string
	broken      []Rule
}{
	{"a stranded server refuses", stranded + "3 4 b get - refused | server=s; 3 4 c get x ok old 0 3 | server=t", nil},
	{"it sends a phone on", stranded + "3 4 b get x ok new 0 1 | server=s", nil},
	{"it gives a version that cannot change", stranded + "3 4 b fixed x ok old 0 1 | server=s", nil},
	{"it answers under its lease, and once healed", stranded + "1 3 b get x ok old 0 1 | server=s; 5 7 b get x ok old 0 6 | server=s", nil},
	{"it gives a value without a lease", stranded + "3 4 b get x ok old 0 1 | server=s", []Rule{Leased}},
	{"it gives an absence without a lease", "2 6 o - - ok old | op=strand server=s; 3 4 b get - absent old 0 1 | server=s", []Rule{Leased}},
	{"it gives a moved value", stranded + "2 3 c get x ok new 0 1; 4 5 b get x ok old 0 1 | server=s", []Rule{Left, Leased}},

	{"a server catches up", written + "; 2 4 o - - ok old 0 2 | op=await-server; 3 3 b get x ok old 0 3", nil},
	{"a server stays behind", written + "; 1 1 b get x ok old 0 3; 2 4 o - - unknown old 0 2 | op=await-server", []Rule{Returned}},
	{"a server never answers again", written + "; 2 4 o - - unknown old | op=await-server", []Rule{Returned}},
	{"a server returns with another head", written + "; 2 4 o - - ok old 0 1 9 1 | op=await-server", []Rule{OneHead}},

	{"a restored log halts, and then goes on", restored + "3 4 b get y ok old 1 4 4 1999; 7 8 b get y ok old 1 5 5 6500", nil},
	{"the other log goes on meanwhile", restored + "3 4 b get y ok new 0 4 4 3000", nil},
	{"a restored log does not halt", written + "; 2 6 o - - unknown old 0 0 0 2000 | op=restore", []Rule{Halted}},
	{"a restored log signs a head", restored + "3 4 b get y ok old 1 4 4 3000", []Rule{Halted}},
	{"it signs over a saved update", restored + "3 4 b get x ok old 0 4 4 3000", []Rule{Kept, Halted}},
	{"its true disks lack a saved update", restored + "7 8 b get x ok old 0 4 4 6500", []Rule{Kept}},
}

func TestServersAndRestoresBreakExactlyTheirRulesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for _, s := range serverStories {
		t.Run(s.name, func(t *testing.T) {
			records := forgeTold(s.story)
			for range 8 {
				expect(t, readAll(t, Options{}, records), s.broken...)
				random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
			}
		})
	}
}
