package population

import (
	"math"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

func TestVersionsHaveMeanFiveAndALongTail(t *testing.T) {
	p := New(1, 0.025)
	total, most := 0, 0
	for a := range p.Accounts {
		total += p.Versions(a)
		most = max(most, p.Versions(a))
	}
	if mean := float64(total) / float64(p.Accounts); mean < 4.8 || mean > 5.2 {
		t.Errorf("mean versions = %.2f", mean)
	}
	if most < 2000 || most > MaxVersions {
		t.Errorf("most versions = %d", most)
	}
}

func TestVersionsAreWrittenInOrderWithinThePast(t *testing.T) {
	for _, p := range []Population{New(2, 0.0005), {Accounts: 20_000, Grown: true}, {Accounts: 5, Each: quietMost, Grown: true}} {
		for a := range p.Accounts {
			s := p.Schedule(a)
			for v := range kt.Version(p.Versions(a)) {
				if at := s.Second(v); at >= PastSeconds || v > 0 && at <= s.Second(v-1) || !Serial(v).Past() {
					t.Fatalf("account %d, version %d: second %d", a, v, at)
				}
			}
		}
	}
}

func TestAGrownPastEndsWithAWeekAtTheFullRate(t *testing.T) {
	const scale, day = 0.001, 24 * 60 * 60
	p, perDay := New(5, scale), map[uint64]float64{}
	p.Grown = true
	for a := range p.Accounts {
		s := p.Schedule(a)
		for v := range kt.Version(s.Versions) {
			perDay[(PastSeconds-1-s.Second(v))/day]++
		}
	}
	for ago := range uint64(8) {
		if rate := perDay[ago] / day / scale; ago < 7 && math.Abs(rate-3000) > 60 || ago == 7 && rate > 100 {
			t.Errorf("%d days before the end there are %.0f updates a second", ago, rate)
		}
	}
	if first, ratio := p.weekVersions(0), float64(p.weekVersions(100))/float64(p.weekVersions(1000)); first != weekMost || math.Abs(ratio-math.Pow(10, 0.9)) > 0.1 {
		t.Errorf("the busiest account gains %d versions, and the 100th %.2f times as many as the 1,000th", first, ratio)
	}
}

func TestTheMeanValueSizeIsAsStated(t *testing.T) {
	const draws = 1_000_000
	total := 0
	for i := range uint64(draws) {
		total += valueSize(mix(i))
	}
	if mean := float64(total) / draws; math.Abs(mean-MeanValueSize) > 0.5 {
		t.Errorf("it is %.1f", mean)
	}
}

func TestALabelNamesItsAccount(t *testing.T) {
	for _, a := range []Account{0, 1, fullAccounts, 1<<64 - 1} {
		if got := AccountOf(New(4, 1).Label(a)); got != a {
			t.Errorf("account %d came back as %d", a, got)
		}
	}
}

func TestZipfWeightsFallAsAPower(t *testing.T) {
	const draws, bound, skew = 1_000_000, 1000, 0.9
	z, counts := NewZipf(bound, skew), make([]float64, bound)
	for i := range draws {
		counts[z.At(float64(i)/draws)]++
	}
	if got, want := counts[49]/counts[499], math.Pow(10, skew); math.Abs(got/want-1) > 0.02 || counts[bound-1] == 0 {
		t.Errorf("the 50th is drawn %.2f times as often as the 500th, not %.2f; the last %v times", got, want, counts[bound-1])
	}
}

func TestAValueBelongsToOneAccount(t *testing.T) {
	p := New(3, 0.0001)
	typical := 0
	for a := range p.Accounts {
		serial := SerialAt(time.Unix(1_800_000_000, 0))
		value := p.Value(a, serial)
		if got, ok := p.SerialOf(a, value); !ok || got != serial || got.Past() {
			t.Fatalf("account %d: serial %d, %v", a, got, ok)
		}
		_, neighbour := p.SerialOf(a+1, value)
		_, shortened := p.SerialOf(a, value[:len(value)-1])
		if neighbour || shortened {
			t.Fatalf("account %d: a wrong value passed", a)
		}
		if len(value) >= 100 && len(value) <= 150 {
			typical++
		}
	}
	if share := float64(typical) / float64(p.Accounts); share < 0.96 || share > 0.99 {
		t.Errorf("share of typical values = %.3f", share)
	}
}
