package simtest

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// unnoting is an erasure log in which a fill notes nothing, as in release 0.5.0.
type unnoting struct{ recovery.ErasureLog }

func (unnoting) Note(context.Context, recovery.Basis) error { return nil }

// outsetFile is how that release listed a fill's erasures in the operator's folder.
type outsetFile []string

func (o *outsetFile) Code(c *wire.Codec) {
	c.Bool(new(bool))
	wire.Uint(c, new(uint64))
	wire.Uint(c, new(uint64))
	wire.Slice(c, (*[]string)(o), func(id *string, c *wire.Codec) { wire.String(c, id) })
	c.Bool(new(bool))
}

func TestAColleagueLearnsWhichErasuresAnEarlierReleasesFillApplied(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	id := r.eraseUnshared(r.folder, "alice")
	first := r.job("new", r.kill("old"))
	first.ErasureLog = unnoting{first.ErasureLog}
	r.need(durable.File{Name: idOf(first.Target) + ".outset", Magic: "keyferry recovery outset 1\n"}.Save(r.state, &outsetFile{id}))
	notice, state := r.fill(first).Notice, r.state
	r.need(notice.Sign(holderKey))
	r.state = sim.NewDisk(2) // the colleague's
	first.State = r.state
	shipped, err := first.Publish(ctx, notice)
	r.need(err)
	r.shipped = shipped
	r.dismiss("old")

	r.fill(r.job(r.addLog(), r.kill("new")))
	r.refuses(r.job("third"), "have not reached the copies")
	sharing := r.job("")
	sharing.State = state
	r.need(second(sharing.ErasureLog.Gather(ctx, nil, false)))
	r.need(sharing.NoteEarlierFills(ctx))
	r.publish("third")
	r.expect("alice", "erased")
}

// unchecking is an erasure log in which a fill does not note that it has compared its ends with the witnesses', as in release 0.6.0.
type unchecking struct{ recovery.ErasureLog }

func (t unchecking) Note(ctx context.Context, b recovery.Basis) error {
	b.EndsChecked, b.Lossless = false, false
	return t.ErasureLog.Note(ctx, b)
}

// headless has each witness be sure that it holds no later head, since release 0.6.0 did not ask.
type headless struct{ rpc.Network }

func (n headless) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method == protocol.WitnessStatus.Name {
		return json.Marshal(protocol.WitnessState{Incarnation: 1, Warm: true})
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

func TestAnEarlierReleasesFillFromAStaleCopyTakesNoNoticeUnasked(t *testing.T) {
	for wayOn, want := range map[string]string{"its head is named": "revoked", "another log is filled": "current"} {
		t.Run(wayOn, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			stale, latest := r.supersede("revoked", "current")
			stale.running = false // as a copy, and so with no --head
			first := r.job("new", stale)
			first.ErasureLog, first.Unwitnessed = unchecking{first.ErasureLog}, true
			first.Net = headless{first.Net}
			r.fill(first)
			r.refuses(r.job("new"), "To give those updates up")
			if r.refuses(r.job("new", stale), "To give those updates up"); want == "revoked" {
				r.need(fillAndPublish(ctx, trusting(r.job("new"), stale)))
				r.publish("new")
			} else {
				r.recover(trusting(r.job(r.addLog(), latest, r.kill("new")), latest))
			}
			r.expect("alice", want)
		})
	}
}

func TestSharingEndsAKilledFillThatAnEarlierReleaseCancelled(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "personal")
	r.killFill(r.job("new", r.kill("old")), 1)
	r.cancelAsEarlierRelease("new")
	sharing := r.job("")
	r.need(second(sharing.ErasureLog.Gather(ctx, nil, false)))
	r.need(sharing.NoteEarlierFills(ctx))
	if r.erase("alice"); len(r.unapplied()) > 0 {
		t.Error("a complete erasure is said to be missed")
	}
}
