package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/testing/fleet/site"
)

const day, eighteenMonths = Age(86_400), Age(47_304_000)

// customer returns a part of the fleet's full load, on machines with 4 GiB for each core.
func customer(scale float64, versions int64, cores int, move bool) Load {
	return Load{
		Accounts: int64(40e6 * scale), Lookups: 200_000 * scale, Updates: 3000 * scale, Age: eighteenMonths, Versions: int64(float64(versions) * scale),
		ValueBytes: 141, Move: move, Cores: cores, Memory: int64(cores) * 4 << 30, Disk: 2048 << 30,
	}
}

func mustPlan(t *testing.T, l Load) *Plan {
	t.Helper()
	p, err := For(l)
	if err != nil {
		t.Fatalf("%+v: %v", l, err)
	}
	return p
}

func (p *Plan) tier(role string) Tier {
	if i := slices.IndexFunc(p.Tiers, func(t Tier) bool { return t.Role == role }); i >= 0 {
		return p.Tiers[i]
	}
	return Tier{}
}

func TestPlansAreAboutTheLayoutsThatRan(t *testing.T) {
	replicas := func(s *site.Spec) int { return s.Old.Cells * s.Old.Replicas.Count * s.Old.Replicas.Cores }
	coresOf := func(g site.Group) int { return g.Count * g.Cores }
	for _, c := range []struct {
		spec        string
		versions    int64
		cores       int
		move        bool
		role        string
		ran         func(*site.Spec) int
		least, most float64 // the plan's cores, over those that ran
	}{
		{"quarter", 200e6, 4, true, LookupServers, func(s *site.Spec) int { return coresOf(s.Lookups) }, 1, 1.25},
		{"quarter", 200e6, 4, true, Replicas, replicas, 1.1, 1.5}, // they were 80% busy, and heads came late
		{"200", 200e6, 8, true, OldLookups, func(s *site.Spec) int { return coresOf(s.Old.Lookups) }, 0.9, 1.1},
		{"200", 200e6, 8, true, NewLookups, func(s *site.Spec) int { return coresOf(s.New.Lookups) }, 0.85, 1.1}, // their machines also ran the sequencers
		{"200", 200e6, 8, true, Replicas, replicas, 1, 1.25},
		{"shared", 200e6, 8, true, LookupServers, func(*site.Spec) int { return 1 }, 0, 0}, // shared servers ran out of memory
		{"grown-eighth", 2e9, 2, false, Replicas, replicas, 1.5, 2.25},                     // they did not carry even half of the lookups beside the monitoring
		{"grown-eighth", 2e9, 2, false, LookupServers, replicas, 0, 0},
	} {
		spec, err := site.ReadSpec("../../../deploy/fleet/" + c.spec + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		tier := mustPlan(t, customer(spec.Scale, c.versions, c.cores, c.move)).tier(c.role)
		if ratio := float64(tier.Machines*tier.Cores) / float64(c.ran(spec)); ratio < c.least || ratio > c.most {
			t.Errorf("%s: %s get %.2f times the cores that ran: %+v", c.spec, c.role, ratio, tier)
		}
	}
}

func TestReplicasFilesAreNoSmallerThanThoseThatRan(t *testing.T) {
	for measured, planned := range map[float64]int64{
		27e9: customer(0.125, 2e9, 2, false).logs()[0].ReplicaDisk(0.2),
		19e9: customer(1, 200e6, 2, true).logs()[0].ReplicaDisk(0.1) + customer(1, 200e6, 2, true).logs()[1].ReplicaDisk(0.1),
	} {
		if ratio := float64(planned) / measured; ratio < 1 || ratio > 1.3 {
			t.Errorf("%d bytes are planned for a replica that had %g", planned, measured)
		}
	}
}

func TestMoreLoadOrAgeNeverGivesLess(t *testing.T) {
	random := rand.New(rand.NewPCG(91_500_000, 0))
	upTo := func(most float64) float64 { return math.Pow(most, random.Float64()) }
	changedKind := 0
	for range 3000 {
		cores := 1 << random.IntN(7)
		less := Load{
			Accounts: int64(1e4 * upTo(1e4)), Lookups: 1000 * upTo(1000), Updates: upTo(5000), Age: Age(1000 * upTo(1e5)), ValueBytes: int64(upTo(4000)),
			Move: random.IntN(2) == 0, Cores: cores, Memory: int64(cores) << (31 + random.IntN(4)), Disk: int64(20e9 * upTo(500)),
		}
		more, factor := less, upTo(4)
		switch random.IntN(6) {
		case 0:
			more.Accounts = int64(float64(more.Accounts) * factor)
		case 1:
			more.Lookups *= factor
		case 2:
			more.Updates *= factor
		case 3:
			more.Age *= Age(factor)
		case 4:
			more.ValueBytes = int64(float64(more.ValueBytes) * factor)
		case 5:
			more.Move = true
		}
		b, err := For(more)
		if err != nil {
			continue
		}
		a := mustPlan(t, less)
		if b.Machines < a.Machines || b.Cores < a.Cores || b.Memory < a.Memory {
			t.Fatalf("%+v\n%s\n%+v\n%s", less, a, more, b)
		}
		// Disks can shrink, but only as the lookup servers' copies go, or as more replicas round their shares better.
		if ra, rb := a.tier(Replicas), b.tier(Replicas); ra.Machines == rb.Machines && rb.Disk < ra.Disk {
			t.Fatalf("%+v\n%s\n%+v\n%s", less, a, more, b)
		}
		if a.Mirror != b.Mirror {
			changedKind++
		}
	}
	if changedKind < 20 {
		t.Errorf("only %d pairs lay across the choice of lookup servers", changedKind)
	}
}

func TestAPlanSaysWhereItExtrapolates(t *testing.T) {
	ran := customer(1, 200e6, 8, true)
	ran.Disk = 32 << 30
	for want, change := range map[string]func(*Load){
		"":                                 func(*Load) {},
		"400,000 lookups a second":         func(l *Load) { l.Lookups *= 2 },
		"200 bytes in a value":             func(l *Load) { l.ValueBytes, l.Disk = 200, 2048<<30 },
		"GB of files on a replica":         func(l *Load) { l.Disk = 2048 << 30 },
		"a move, which replicas":           func(l *Load) { l.Versions = 2e9 },
		"3,548 versions for each account,": func(l *Load) { l.Versions, l.Disk = 0, 2048<<30 },
	} {
		l := ran
		if want == "" {
			l = customer(0.05, 200e6, 2, true)
		}
		change(&l)
		if text := mustPlan(t, l).String(); !strings.Contains(text, want) || strings.Contains(text, "extrapolation") != (want != "") {
			t.Errorf("want %q:\n%s", want, text)
		}
	}
}

func TestNonsenseIsRefused(t *testing.T) {
	for want, change := range map[string]func(*Load){
		"accounts must":    func(l *Load) { l.Accounts = 0 },
		"lookups a second": func(l *Load) { l.Lookups = math.NaN() },
		"updates a second": func(l *Load) { l.Updates = math.Inf(1) },
		"the age":          func(l *Load) { l.Age = -day },
		"as many as":       func(l *Load) { l.Versions = 5 },
		"a value":          func(l *Load) { l.ValueBytes = 65_537 },
		"cores":            func(l *Load) { l.Cores = 0 },
		"of memory":        func(l *Load) { l.Memory = 1 << 20 },
		"of disk":          func(l *Load) { l.Disk = 0 },
		"none holds over":  func(l *Load) { l.Age *= 50 },
		"would lack disk":  func(l *Load) { l.Disk = 20 << 30 },
		"lack processors":  func(l *Load) { l.Lookups = 1e9 },
	} {
		l := customer(1, 0, 8, false)
		change(&l)
		if _, err := For(l); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
