package simtest

import (
	"context"
	"testing"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
)

// unnoting is a trail in which a fill notes nothing, as in release 0.5.0.
type unnoting struct{ recovery.Trail }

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
	first.Trail = unnoting{first.Trail}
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
	r.need(second(sharing.Trail.Gather(ctx, nil, false)))
	r.need(sharing.NoteEarlierFills(ctx))
	r.publish("third")
	r.expect("alice", "erased")
}
