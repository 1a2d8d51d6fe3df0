package kt_test

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

// Two logs share the memo, and every honest response has a twin with a wrong proof.
func TestGatheringChangesNoVerdict(t *testing.T) {
	memo := kt.NewGatheringMemo(1<<12, time.Millisecond)
	var searches []func()
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519} {
		u, all := answeredSearches(t, suite, 21)
		gathering := must(kt.NewVerifier(u.Config(), memo))
		for i, honest := range all {
			flipped := honest
			flipped.response = slices.Clone(honest.response)
			claims := claimsIn(u, []answered{flipped})
			claims[i%len(claims)].Proof[3*i] ^= 1
			for twin, a := range []answered{honest, flipped} {
				basis := u.basis()
				want, wantErr := u.Search(basis, a.request, a.response, a.absent)
				searches = append(searches, func() {
					got, err := gathering.Search(basis, a.request, a.response, a.absent)
					if !reflect.DeepEqual(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) || (err == nil) != (twin == 0) {
						t.Errorf("%v, search %d, twin %d: %v when gathered, and %v alone", suite, i, twin, err, wantErr)
					}
				})
			}
		}
	}
	var running sync.WaitGroup
	for _, search := range searches {
		running.Go(search)
	}
	running.Wait()
}

func TestOnlyNewProofsInAnUnfilledBatchWait(t *testing.T) {
	if vrf.Instructions() == "" {
		t.Skip("only the vector code gathers")
	}
	u, all := answeredSearches(t, kt.Ed25519, 12)
	claims := claimsIn(u, all)
	synctest.Test(t, func(t *testing.T) {
		v := must(kt.NewVerifier(u.Config(), kt.NewGatheringMemo(1<<16, time.Second)))
		for _, c := range []struct {
			name  string
			calls [][]kt.VRFClaim
			wait  time.Duration
		}{
			{"a lone proof", [][]kt.VRFClaim{claims[:1]}, time.Second},
			{"a known proof", [][]kt.VRFClaim{claims[:1]}, 0},
			{"two batches' worth in three calls", [][]kt.VRFClaim{claims[1:6], claims[6:12], claims[12:17]}, 0},
			{"one more than a batch", [][]kt.VRFClaim{claims[17:26]}, time.Second},
		} {
			var running sync.WaitGroup
			began := time.Now()
			for _, call := range c.calls {
				running.Go(func() {
					v.Precheck(call)
					if slices.ContainsFunc(call, func(c kt.VRFClaim) bool { return !v.Remembers(c) }) {
						t.Errorf("%s: Precheck returned before it had checked every proof", c.name)
					}
				})
			}
			if running.Wait(); time.Since(began) != c.wait {
				t.Errorf("%s: waited %v, want %v", c.name, time.Since(began), c.wait)
			}
		}
	})
}

// Timers and fillers race for one log's open batch. A batch that both checked would panic, and one that neither did would hang.
func TestEachGatheredBatchIsCheckedOnce(t *testing.T) {
	u, _ := answeredSearches(t, kt.Ed25519, 1)
	v := must(kt.NewVerifier(u.Config(), kt.NewGatheringMemo(16, 10*time.Microsecond)))
	wrong := slices.Repeat([]kt.VRFClaim{{Label: []byte("a")}}, 3)
	var running sync.WaitGroup
	for i := range 6 {
		running.Go(func() {
			for range 100 {
				v.Precheck(wrong[i%3:])
			}
		})
	}
	if running.Wait(); v.Remembers(wrong[0]) {
		t.Error("a wrong proof is remembered")
	}
}
