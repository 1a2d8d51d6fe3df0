package relay_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/layout"
)

// TestRivalRoutesCostMoreThanTheySave models the ways for 32 edges to use fewer of ten servers, at 400 searches a second for each pair.
// Each rival must leave the busiest server more than today's routes do, once one is lost.
func TestRivalRoutesCostMoreThanTheySave(t *testing.T) {
	const edges, servers, rate, draws = 32, 10, 4000.0, 200
	holdersAmong := func(ids ...int) (holders [][]int) {
		l := &layout.Log{PartitionBits: 8}
		for _, id := range ids {
			l.Lookups = append(l.Lookups, &layout.Node{Identity: layout.Identity{Name: fmt.Sprint("lookup-", id)}})
		}
		for _, nodes := range l.LookupHolders() {
			holders = append(holders, []int{ids[slices.Index(l.Lookups, nodes[0])], ids[slices.Index(l.Lookups, nodes[1])]})
		}
		return holders
	}
	usual, sided := holdersAmong(0, 1, 2, 3, 4, 5, 6, 7, 8, 9), [][]int(nil)
	for p := range usual {
		sided = append(sided, []int{p % 5, 5 + p/5%5})
	}
	random := rand.New(rand.NewPCG(1, 2))
	// A rule returns an edge's cost for each server. Of two holders that cost alike, each gets half.
	shun := func(k int, drawn bool) func(int) []int {
		return func(edge int) []int {
			costs, order := make([]int, servers), random.Perm(servers)
			for i := range k {
				if !drawn {
					order[i] = (edge*k + i) % servers
				}
				costs[order[i]] = k - i
			}
			return costs
		}
	}
	side := func(of func(int) int) func(int) []int {
		return func(edge int) []int {
			s := of(edge)
			return []int{s, s, s, s, s, 1 - s, 1 - s, 1 - s, 1 - s, 1 - s}
		}
	}
	var today float64
	for i, rival := range []struct {
		name    string
		holders [][]int
		rule    func(edge int) []int
	}{
		{"today", usual, shun(0, true)},
		{"shun 2, drawn", usual, shun(2, true)},
		{"shun 2, numbered", usual, shun(2, false)},
		{"shun 4, drawn", usual, shun(4, true)},
		{"rank all, drawn", usual, shun(servers, true)},
		{"sides, drawn", sided, side(func(int) int { return random.IntN(2) })},
		{"sides, numbered", sided, side(func(edge int) int { return edge % 2 })},
	} {
		var packets, busiest, afterLoss float64
		for draw := range draws {
			var well, hurt [servers]float64
			for edge := range edges {
				var own [servers]float64
				costs, part := rival.rule(edge), rate/float64(2*len(rival.holders))
				for _, pair := range rival.holders {
					for half := range 2 {
						first, second := pair[half], pair[1-half]
						if costs[second] < costs[first] {
							first, second = second, first
						}
						if own[first], well[first] = own[first]+part, well[first]+part; first == draw%servers {
							first = second
						}
						hurt[first] += part
					}
				}
				for _, r := range own {
					const space = 0.006
					packets += r / (r*space + math.Exp(-r*space)) / servers / draws
				}
			}
			busiest += slices.Max(well[:]) / (edges * rate / servers) / draws
			afterLoss += slices.Max(hurt[:]) / (edges * rate / servers) / draws
		}
		t.Logf("%-17s %4.0f packets a second at each server; the busiest has %.2f of the mean, and %.2f with one lost", rival.name, packets, busiest, afterLoss)
		if i == 0 {
			today = afterLoss
		} else if afterLoss <= today {
			t.Errorf("%s is no worse", rival.name)
		}
	}
}
