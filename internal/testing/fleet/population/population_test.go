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
	p := New(2, 0.0005)
	for a := range p.Accounts {
		for v := range kt.Version(p.Versions(a)) {
			if at := p.Second(a, v); at >= PastSeconds || v > 0 && at <= p.Second(a, v-1) {
				t.Fatalf("account %d, version %d: second %d", a, v, at)
			}
		}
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
