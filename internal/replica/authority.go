package replica

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func (r *Replica) admitPut(ctx context.Context, caller layout.Identity, puts *protocol.Puts) (*protocol.PutResults, error) {
	if !mayPut(caller, r.cell.Place().Log, puts) {
		return nil, api.Errorf(api.Forbidden, "%s may not make that write to log %q", caller.Name, r.env.Self.Log)
	}
	if puts.Intent == protocol.Seal {
		if err := r.requireAnnounced(ctx); err != nil {
			return nil, err
		}
	}
	return r.writer.servePut(ctx, puts)
}

// admitLeft tells only the next log which labels have left this one. A replica's peers pass that on.
func (r *Replica) admitLeft(ctx context.Context, caller layout.Identity, labels *protocol.Labels) (*protocol.Flags, error) {
	own, theirs := r.env.Self.Log, r.env.Layout().Log(caller.Log)
	if caller.Role != layout.Operator && caller.Log != own && (theirs == nil || theirs.Predecessor != own) {
		return nil, api.Errorf(api.Forbidden, "%s does not belong to the successor of log %q", caller.Name, own)
	}
	return r.serveLeft(ctx, labels)
}

// forPredecessor admits a question about labels only from the previous log, this one or the operator.
func (r *Replica) forPredecessor(serve func(context.Context, *protocol.Labels) (*protocol.Flags, error),
) func(context.Context, layout.Identity, *protocol.Labels) (*protocol.Flags, error) {
	return func(ctx context.Context, caller layout.Identity, labels *protocol.Labels) (*protocol.Flags, error) {
		if log := r.cell.Place().Log; caller.Role != layout.Operator && caller.Log != log.Name && caller.Log != log.Predecessor {
			return nil, api.Errorf(api.Forbidden, "%s does not belong to the predecessor of log %q", caller.Name, log.Name)
		}
		return serve(ctx, labels)
	}
}

// admitInclude proves copies only to the movers that make them, and rows to publishers.
func (r *Replica) admitInclude(ctx context.Context, caller layout.Identity, keys *protocol.Keys) (*protocol.Inclusion, error) {
	if caller.Role == layout.Mover && caller.Log != r.cell.Place().Log.Predecessor {
		return nil, api.Errorf(api.Forbidden, "%s moves no labels into log %q", caller.Name, r.env.Self.Log)
	}
	return r.serveInclude(ctx, keys)
}

// mayPut gives each role the writes that its job needs. The log's own replicas only pass on what
// one of them has admitted.
func mayPut(caller layout.Identity, log *layout.Log, puts *protocol.Puts) bool {
	switch caller.Role {
	case layout.Replica:
		return puts.Here && caller.Log == log.Name
	case layout.Mover:
		from, to := caller.Log == log.Name, caller.Log == log.Predecessor
		return puts.Intent == protocol.Copy && to || puts.Intent == protocol.Tombstone && from || puts.Intent == protocol.Precompute && (from || to)
	case layout.Registrar:
		return puts.Intent == protocol.Record
	default:
		return caller.Role == layout.Operator
	}
}
