package record

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt"
)

// loadLadder gives r a front with the ladder of some greatest version, in which each rung's position is its number.
func loadLadder(r *Record, greatest kt.Version) (ladder []kt.Version) {
	ladder = kt.AppendLadder(nil, greatest)
	r.Stored.Front = Summary{Count: greatest + 1}.startFront(nil, []byte("label"))
	for _, v := range slices.Sorted(slices.Values(ladder)) {
		r.Stored.Front = appendPiece(r.Stored.Front, v, rungOf(v))
	}
	r.Load(1 << 32)
	return ladder
}

func rungOf(v kt.Version) piece {
	return startPiece(nil).withVersion(&Version{Position: kt.Position(v)}, false).with(proofPart, make([]byte, 82))
}

func TestAFrontGivesItsPiecesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var r Record
	for _, greatest := range []kt.Version{1 << 30, 0, 5, 70000, 3000} {
		ladder := loadLadder(&r, greatest)
		for range 200 {
			v, want := ladder[random.IntN(len(ladder))]+kt.Version(random.IntN(2)), piece(nil)
			if slices.Contains(ladder, v) {
				want = rungOf(v)
			}
			if got := r.inFront(v); !bytes.Equal(got, want) {
				t.Fatalf("version %d of %d has the piece %x", v, greatest, got)
			}
		}
	}
}

// BenchmarkLadder finds the pieces that a search of a label with 3,000 versions reads.
func BenchmarkLadder(b *testing.B) {
	var r Record
	ladder := loadLadder(&r, 3000)
	for b.Loop() {
		r.Load(1 << 32)
		for range 3 {
			for _, v := range ladder {
				r.inFront(v)
			}
		}
	}
}
