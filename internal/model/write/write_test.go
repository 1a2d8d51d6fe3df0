package write

import (
	"math"
	"reflect"
	"testing"

	"keyferry.example/keyferry/kt"
)

// A label may gain versions between its precomputation and the fence.
func TestReadyStepsAreUsedOnlyForTheirOwnVersion(t *testing.T) {
	p, label := Preparer{VRF: kt.NewVRFKey(kt.Ed25519, [32]byte{1})}, []byte("label")
	for precomputed := range kt.Version(9) {
		ready := p.Steps([]Growth{{label, precomputed, 1, nil}}, nil)[0]
		for first := range kt.Version(9) {
			got := p.Steps([]Growth{{label, first, 1, ready}}, nil)[0]
			if !reflect.DeepEqual(got, p.Steps([]Growth{{label, first, 1, nil}}, nil)[0]) {
				t.Errorf("the steps for version %d changed those for %d", precomputed, first)
			}
			if first == precomputed && len(got) > 0 && &got[0] != &ready[0] {
				t.Errorf("the steps for version %d were evaluated again", first)
			}
		}
	}
}

func TestLabelsProvedTogetherGetTheirOwnSteps(t *testing.T) {
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519} {
		p := Preparer{VRF: kt.NewVRFKey(suite, [32]byte{1})}
		var all []Growth
		for i := range 40 {
			g := Growth{Label: []byte{byte(i)}, First: kt.Version(i % 7), Adding: i % 4}
			if i%3 == 0 {
				g.Ready = p.Steps([]Growth{{g.Label, g.First + kt.Version(i%2), g.Adding, nil}}, nil)[0]
			}
			all = append(all, g)
		}
		for i, got := range p.Steps(all, nil) {
			var want []kt.Step
			if g := all[i]; g.Adding > 0 {
				for _, v := range kt.AppendNewSteps(nil, int(g.First), g.Adding) {
					want = append(want, p.VRF.Step(g.Label, v))
				}
			}
			if !reflect.DeepEqual(got, want) {
				t.Errorf("%v: label %d got the steps %v, want %v", suite, i, got, want)
			}
		}
	}
}

// A move prepares tens of thousands of such writes a second.
func TestAWriteWithReadyStepsAllocatesOnlyItsLeaves(t *testing.T) {
	p := Preparer{VRF: kt.NewVRFKey(kt.Ed25519, [32]byte{1})}
	d, none := Draft{Label: []byte("label"), Values: Open([]byte("value"))}, func(kt.Version) (kt.Step, bool) { return kt.Step{}, false }
	ready := p.Steps([]Growth{d.Growth(nil)}, nil)[0]
	if got, want := p.Prepare(d, none, ready...), p.Prepare(d, none); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	fewest := math.Inf(1)
	for range 100 { // the race detector empties pools at random
		fewest = min(fewest, testing.AllocsPerRun(1, func() { p.Prepare(d, none, ready...) }))
	}
	if fewest > 1 {
		t.Errorf("it allocates %.0f times", fewest)
	}
}
