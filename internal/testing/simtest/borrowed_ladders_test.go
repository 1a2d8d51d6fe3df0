package simtest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// searchSince is a lookup by a phone that holds a head, which may be answered before the server's latest.
func searchSince(label string, last kt.Size) *api.Request {
	return &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Last: last}.Encode()}
}

func isLadder(m sim.Message) bool { return m.Method == "borrow-ladder" && m.Answer && m.Refusal == nil }

// TestBorrowedLadderSeeds keeps labels popular through their move and the seal, while the lookup cells' feeds and loans are late,
// and their replicas stall, restart and are resharded. From the instant that a voter shows a tombstone, none may answer without it.
func TestBorrowedLadderSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runBorrowedLadderSeed(t, seed) })
	}
}

func runBorrowedLadderSeed(t *testing.T, seed uint64) {
	c := newCluster(t, sim.New(t, seed), shape{logs: 2, sequencers: 1, movers: 1, cells: []int{2, 1, 1}, lookupCells: []int{3, 2}, bits: 3})
	c.replicaBudget = 1 << 20
	c.awaitServing()
	labels, load := c.accounts(24), &crowd{cluster: c}
	loans, tombstones := 0, 0
	c.Net.Delay = func(m sim.Message) time.Duration {
		switch {
		case m.Method == protocol.Pull.Name && m.Answer && (m.To.Name == "old-d-1" || m.To.Name == "old-e-2"):
			return c.Between(0, 400*time.Millisecond)
		case isLadder(m):
			loans++
			return c.Between(0, 100*time.Millisecond)
		}
		return 0
	}
	load.stall("old-d-2")
	load.every(15*time.Second, c.Machine("old-d-3").Restart)
	successor := c.Layout.Log("new").ID()
	tombstone := append([]byte{byte(chain.KindTombstone)}, successor[:]...)
	for _, label := range labels {
		left, phone := time.Duration(0), c.newPhone(pick(c, []string{"old-d-1", "old-d-2", "old-e-1", "old-e-2"}))
		load.every(2*time.Second, func() {
			if _, err := phone.Lookup(ctx, []byte(label)); err != nil {
				c.oracle.failed(err)
			}
		})
		load.every(100*time.Millisecond, func() {
			if shown, _ := c.showsTombstone("old-b-1", label); shown && left == 0 {
				left = c.Elapsed()
			}
			if left == 0 && c.Chance(0.9) || left > 0 && c.Elapsed() > left+2*time.Second && c.Chance(0.95) {
				return
			}
			for _, server := range layout.Names(c.Layout.Log("old").Entrances()) {
				request, hadLeft := searchSince(label, kt.Size(c.Rand.IntN(2))), left > 0
				request.Nonce = api.TimeNonce(c.Now())
				c.Operator.Host.Go(func() {
					switch reply, err := c.RoundTrip(ctx, server, request); {
					case err != nil || !hadLeft:
					case bytes.Contains(reply.Body, tombstone):
						tombstones++
					default:
						c.fail("P3: %s answered for %s with no tombstone, %v after a voter showed it", server, label, c.Elapsed()-left)
					}
				})
			}
		})
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
	for began := c.Elapsed(); c.Elapsed() < began+30*time.Second; c.awaitResharded() {
		c.Sleep(c.Between(0, 10*time.Second))
		c.reshardSomehow()
	}
	c.eventually(3*time.Minute, "all have moved", func() bool { return c.progress().Done })
	c.migrate("old", operator.Pace{})
	c.Sleep(3 * time.Second)
	if load.stop(); loans == 0 || tombstones < len(labels) {
		t.Errorf("%d loans and %d tombstones show nothing", loans, tombstones)
	}
	c.finish()
}

// A phone that holds a head is answered at the one before the latest, where the label still has its value.
func TestNoLadderShowsAValueOnceItsBorrowerHasConfirmedTheErasure(t *testing.T) {
	for name, lendersLag := range map[string]time.Duration{"an earlier loan": 0, "late lenders": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := startLookupCells(t, 4)
			label := c.confide(1)[0]
			_, other := c.holderAndOther(label)
			log := c.Layout.Log("old")
			partition := log.PartitionBits.OfLabel(c.placementHash(label))
			lenders := []string{log.CellOf("old-d-1").Holder(partition).Name, log.CellOf("old-e-1").Holder(partition).Name}
			c.Sleep(2 * time.Second)
			loans := 0
			c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond, time.Millisecond
			c.Net.Delay = func(m sim.Message) time.Duration {
				if isLadder(m) {
					loans++
				}
				if m.Method == protocol.Pull.Name && m.Answer && slices.Contains(lenders, m.To.Name) {
					return lendersLag
				}
				return 0
			}
			// These are the latest head that the borrower had before it showed the value, and the first with no value.
			latest, erased := kt.Size(0), kt.Size(math.MaxInt64)
			load := &crowd{cluster: c}
			load.every(5*time.Millisecond, func() {
				c.Operator.Host.Go(func() {
					reached := status(c, protocol.ReplicaStatus, other).Head.Size
					switch reply, err := c.RoundTrip(ctx, other, searchSince(label, 1)); {
					case err != nil:
					case bytes.Contains(reply.Body, []byte(secretOf(label))):
						latest = max(latest, reached)
					default:
						erased = min(erased, kt.UnverifiedSize(reply.Body))
					}
				})
			})
			c.Sleep(3 * time.Second)
			c.mustErase(label)
			c.Sleep(time.Second)
			if load.stop(); loans == 0 || latest+1 != erased {
				t.Errorf("with %d loans, the value was shown after head %d, and erased by %d", loans, latest, erased)
			}
		})
	}
}

// A ladder has only the greatest version, so a replica must pass on every other question however often it is asked.
// A search with a commitment is how a token reaches a label that it does not list.
func TestARepeatedSearchOfAnyKindGetsTheHoldersAnswer(t *testing.T) {
	c := startLookupCells(t, 4)
	labels := c.accounts(16)
	for i, label := range labels[:6] {
		c.addVersions(label, i, []byte("\x00again"))
	}
	c.moveHalf(labels)
	c.Sleep(2 * time.Second)
	config, tombstones := c.config("old"), 0
	for _, label := range append(labels, "nobody") {
		holder, other := c.holderAndOther(label)
		searches := []kt.SearchRequest{{}, {Last: 1}, {Version: kt.Some[kt.Version](0)}, {Version: kt.Some[kt.Version](4)}, {Seen: kt.Hash{1}}}
		if latest := c.searchAgain(holder, label); label != "nobody" {
			value := config.UnverifiedValue(latest)
			// The version and the opening come just before the value and its length.
			lead := latest[:bytes.LastIndex(latest, append(binary.BigEndian.AppendUint32(nil, uint32(len(value))), value...))]
			opening := kt.Opening(lead[len(lead)-len(kt.Opening{}):])
			seen := kt.Commit(opening, []byte(label), kt.Version(binary.BigEndian.Uint32(lead[len(lead)-len(opening)-4:])), value)
			searches = append(searches, kt.SearchRequest{Seen: seen}, kt.SearchRequest{Seen: seen, Ticket: kt.Ticket{1}}, kt.SearchRequest{Seen: seen, Ticket: kt.TicketOf(opening[:])})
		}
		for _, search := range searches {
			search.Label = []byte(label)
			question := protocol.Question{Request: api.Request{Op: api.OpSearch, Body: search.Encode()}, At: kt.UnverifiedHead(c.searchAgain(other, label))}
			got, refusal := protocol.Ask.Call(ctx, c.Operator.Net, other, &question, 3*time.Second)
			want, wanted := protocol.Ask.Call(ctx, c.Operator.Net, holder, &question, 3*time.Second)
			if fmt.Sprint(refusal) != fmt.Sprint(wanted) || refusal == nil && !bytes.Equal(got.Body, want.Body) {
				t.Errorf("%+v: got %v, and from the holder %v", search, refusal, wanted)
			} else if refusal == nil && search.Seen != (kt.Hash{}) {
				tombstones++
			}
		}
	}
	if tombstones == 0 {
		t.Error("no commitment was accepted")
	}
}
