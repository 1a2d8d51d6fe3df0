package replica

import (
	"cmp"
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// serveLookupServers answers the calls for what a lookup server of 0.5.0 lacks. A full replica refuses them as it reads them.
func (r *Replica) serveLookupServers(mux *rpc.Mux) {
	protocol.ReadExcerpt.Screen(mux, func(q *protocol.ExcerptRequest) error { return r.env.Scheduler.Screen(excerptClass(q)) })
	protocol.ReadExcerpt.Handle(mux, r.serveExcerpt)
	cell.WholePaths.Screen(mux, func(*cell.PathQueries) error { return r.env.Scheduler.Screen(admission.Monitor) })
	cell.WholePaths.Handle(mux, r.serveWholePaths)
}

// excerptClass puts monitoring after updates, and has it refused while its caller still listens.
func excerptClass(request *protocol.ExcerptRequest) admission.Class {
	if request.Monitoring {
		return admission.Monitor
	}
	return admission.Peer
}

// serveExcerpt implements protocol.ReadExcerpt. It opens the label as a proof would, so it shows no erased value.
func (r *Replica) serveExcerpt(ctx context.Context, request *protocol.ExcerptRequest) (*protocol.Excerpt, error) {
	var q query.Query
	if err := q.Parse(&api.Request{Op: api.OpOwnerClose, Body: request.Closing}, nil, &r.preparer.Placement); err != nil {
		return nil, err
	}
	v, err := r.follower.Await(ctx, q.Least, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	if !r.holdings.holds(v, &q) {
		return nil, read.ErrNotHeld
	}
	q.Turn = r.env.Scheduler.Turn(ctx, excerptClass(request))
	defer q.Turn.End()
	if err := q.Turn.Begin(); err != nil { // before the record is loaded, which is half of the work
		return nil, err
	}
	s := session{holdings: r.holdings}
	defer s.Close()
	readers, err := s.Open(ctx, &q, v, cmp.Or(q.Least, v.Size()))
	if err == nil {
		err = q.Turn.Begin() // Open ends the turn if it waits
	}
	if err != nil {
		return nil, err
	}
	return protocol.NewExcerpt(readers.Label, q.OwnerClose.Start.Value), v.Store.Err()
}

// serveWholePaths implements cell.WholePaths.
func (r *Replica) serveWholePaths(ctx context.Context, queries *cell.PathQueries) (*protocol.Blob, error) {
	v, err := r.follower.Await(ctx, queries.Size(), follow.LagLimit)
	if err != nil {
		return nil, err
	}
	turn := r.env.Scheduler.Turn(ctx, admission.Monitor)
	defer turn.End()
	if err := turn.Begin(); err != nil {
		return nil, err
	}
	var prefix cell.Reader
	prefix.Reset(ctx, r.cell, v.Store.Log(), v.Disk(), cell.Background, &turn)
	answer, err := queries.Answer(&prefix)
	return answer, cmp.Or(v.Store.Err(), err)
}
