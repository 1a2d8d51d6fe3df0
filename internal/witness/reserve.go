package witness

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// reserve implements protocol.Reserve.
func (w *witness) reserve(ctx context.Context, r *protocol.Reservation) (*protocol.WitnessState, error) {
	if r.Signed.Size > 0 && (!contains(r, r.Signed) || w.config.VerifyHead(r.Signed) != nil) {
		return nil, api.Errorf(api.Invalid, "the reservation does not follow a head that this log signed")
	}
	return w.change(ctx, func(held protocol.WitnessState) protocol.WitnessState { return reserved(held, r) })
}

// reserved returns a witness's state after it is asked for a reservation. The state stays as it was
// unless the reserved log contains the latest head that the witness holds, signed or reserved.
func reserved(held protocol.WitnessState, r *protocol.Reservation) protocol.WitnessState {
	if !held.Holds(r.At(held.Latest().Size)) {
		return held
	}
	held.Reserved, held.Voted, held.Warm = r.Last(), r.At(r.Voted()), true
	for _, entry := range r.Entries {
		held.Dated = max(held.Dated, entry.Timestamp)
	}
	if r.Signed.Size > held.Head.Size && contains(r, held.Head) {
		held.Head = r.Signed
	}
	return held
}

// contains reports whether a reservation shows that its log extends a head. Every log extends the empty one.
func contains(r *protocol.Reservation, head kt.SignedRoot) bool {
	return r.At(head.Size) == protocol.Checkpoint{Size: head.Size, Root: head.Root}
}

// followed returns a witness's state after a replica has shown what follows the head asked about.
// A reservation may have brought a later head meanwhile, of which the replica's proof says nothing.
func followed(held protocol.WitnessState, asked kt.SignedRoot, shown protocol.WitnessState) protocol.WitnessState {
	if len(shown.Fork) > 0 || held.Head.Size == asked.Size && shown.Head.Size > asked.Size {
		held.Head, held.Fork = shown.Head, shown.Fork
	}
	return held
}

// setClosure implements protocol.SetClosure.
func (w *witness) setClosure(ctx context.Context, closure *protocol.Closure) (*protocol.WitnessState, error) {
	if *closure > protocol.ClosedForGood {
		return nil, api.Errorf(api.Invalid, "there is no closure %d", *closure)
	}
	state, err := w.change(ctx, func(held protocol.WitnessState) protocol.WitnessState {
		if held.Closure != protocol.ClosedForGood {
			if held.Closure, held.ClosureStamp = *closure, 0; *closure != protocol.Open {
				held.ClosureStamp = drawNonzero()
			}
		}
		return held
	})
	if err != nil {
		return nil, err
	} else if *closure == protocol.Open && state.Closure != protocol.Open {
		return nil, api.Errorf(api.Forbidden, "a recovery's notice has ended log %q for good", w.env.Self.Log)
	}
	return w.withLists(*state), nil
}
