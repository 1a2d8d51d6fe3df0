package retire

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// What became of a statement, as the metrics name it.
const (
	outcomeCounted    = "counted" // now or earlier
	outcomeForged     = "forged"
	outcomeUnenrolled = "unenrolled"
	outcomeOtherHead  = "other-head"
)

var (
	errBusy          = &api.Error{Code: api.Overloaded, Message: "the registrar is busy", RetryAfter: retryAfter}
	errNotSaved      = &api.Error{Code: api.Unavailable, Message: "the registrar could not save the statement", RetryAfter: retryAfter}
	errRosterMissing = &api.Error{Code: api.Unavailable, Message: "the registrar lacks a roster that may hold this device", RetryAfter: retryAfter}
)

// Answer serves one of api.RegistrarOps. It does not keep the request.
func (r *Registrar) Answer(ctx context.Context, request *api.Request) (reply api.Reply, err error) {
	if r.inFlight.Take(ctx, 0) != nil {
		return reply, errBusy
	}
	defer r.inFlight.Release()
	switch request.Op {
	case api.OpStatement:
		err = r.count(ctx, request.Body)
	case api.OpStanding:
		reply.Body, err = r.standing(ctx, request.Body)
	default:
		err = api.Errorf(api.Invalid, "the registrar has no such operation")
	}
	return reply, err
}

// seat is a device's place in one cohort.
type seat struct {
	*entry
	index uint32
}

// seats refuses if it cannot look in every roster: a device that is told where it counts stops asking.
func (r *Registrar) seats(ctx context.Context, log kt.Hash, device receipt.DeviceKey) (seats []seat, err error) {
	if l, err := r.ledger(log); err != nil {
		return nil, nil //nolint:nilerr // nobody is enrolled for a log that the cluster lacks
	} else if l.gone.Load() {
		return nil, errGone
	}
	l, err := r.await(ctx, log, reconcileLimit)
	if api.Is(err, api.Retired) {
		return nil, errGone
	} else if err != nil {
		return nil, errReconciling
	}
	entries := r.manifest.Load().Entries
	for i := range entries {
		e := &entries[i]
		if e.Log != log {
			continue
		} else if e.open == nil && (l.receipt.known.Load() != nil || r.hasLeft(log)) { // nothing waits for the operator to enrol it again
			return nil, errGone
		} else if e.open == nil {
			return nil, errRosterMissing
		} else if e.open.batcher.Load() == nil {
			return nil, errReconciling
		}
		index, found, err := e.open.roster.find(device)
		if err != nil {
			return nil, err
		}
		if found {
			seats = append(seats, seat{e, index})
		}
	}
	return seats, nil
}

// hasLeft reports that a log has no replicas in the cluster file. If it has no receipt by then, it can get none.
func (r *Registrar) hasLeft(id kt.Hash) bool {
	log := r.env.Layout().LogWithID(id)
	return log == nil || len(log.Cells) == 0
}

func (r *Registrar) count(ctx context.Context, body []byte) error {
	s, err := receipt.ParseStatement(body)
	if err != nil {
		return api.Errorf(api.Invalid, "malformed statement")
	}
	seats, err := r.admit(ctx, s)
	if err != nil {
		return err
	}
	var saving []host.Ticket[mark, *write]
	for _, seat := range seats {
		if !seat.open.journal.has(seat.index) {
			saving = append(saving, seat.open.batcher.Load().rounds.Enter(newMark(seat.index, s.Signature)))
		}
	}
	for _, ticket := range saving {
		w, _, err := ticket.Wait(ctx, host.Forever)
		if err != nil || r.env.Host.Wait(ctx, w.done, host.Forever) != nil || w.err != nil {
			return errNotSaved
		}
	}
	r.outcomes.WithLabelValues(outcomeCounted).Inc()
	return nil
}

// admit returns the seats in which a statement counts.
func (r *Registrar) admit(ctx context.Context, s receipt.Statement) ([]seat, error) {
	if r.checking.Take(ctx, 0) != nil {
		return nil, errBusy
	}
	defer r.checking.Release()
	if !s.Genuine() {
		return nil, r.reject(outcomeForged, api.Invalid, "the statement is not signed by the device that it names")
	}
	seats, err := r.seats(ctx, s.Log, s.Device)
	if err != nil {
		return nil, err
	} else if len(seats) == 0 {
		return nil, r.reject(outcomeUnenrolled, api.Forbidden, "this device is in no cohort of that log")
	}
	l, err := r.ledger(s.Log)
	if err != nil {
		return nil, err
	}
	final, err := l.final.await(ctx)
	if err != nil {
		return nil, err
	} else if s.Size != final.Size || s.Root != final.Root {
		return nil, r.reject(outcomeOtherHead, api.Invalid, "the statement names another head than the log's final one")
	}
	return seats, nil
}

func (r *Registrar) reject(outcome string, code api.Code, message string) error {
	r.outcomes.WithLabelValues(outcome).Inc()
	return &api.Error{Code: code, Message: message}
}

func (r *Registrar) standing(ctx context.Context, body []byte) (answer []byte, err error) {
	q, err := receipt.ParseInquiry(body)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "malformed inquiry")
	}
	if r.checking.Take(ctx, 0) != nil {
		return nil, errBusy
	}
	defer r.checking.Release()
	seats, err := r.seats(ctx, q.Log, q.Device)
	if len(seats) == 0 {
		return nil, err
	}
	l, err := r.ledger(q.Log)
	if err != nil {
		return nil, err
	}
	recorded, err := l.receipt.await(ctx)
	if err != nil {
		return nil, errNoReceiptSeen
	}
	for _, seat := range seats {
		answer, err = recorded.appendSeat(answer, seat)
		if err != nil {
			return nil, err
		}
	}
	return answer, nil
}

// fact is something that a log records once and for all, and the search for it until it is known.
type fact[T any] struct {
	known  atomic.Pointer[T]
	search *host.Rounds[struct{}, T]
}

func (f *fact[T]) await(ctx context.Context) (T, error) {
	if known := f.known.Load(); known != nil {
		return *known, nil
	}
	found, _, err := f.search.Join(ctx, struct{}{}, host.Forever)
	if err == nil {
		f.known.Store(&found)
	}
	return found, err
}

// readFinal asks the later logs, since the sealed one may have been stopped.
func (r *Registrar) readFinal(log kt.Hash) (kt.SignedRoot, error) {
	label := &protocol.Labels{Each: [][]byte{chain.TopicFinal.Label(log)}}
	for _, later := range slices.Backward(r.env.Layout().Logs) {
		if later.ID() == log {
			break
		}
		item, err := protocol.ReadRecord.CallAny(context.Background(), r.env.Net, new(rpc.Rotation), layout.Names(later.Replicas()), label, time.Second)
		if err == nil {
			return chain.ParseFinal(item.Value)
		}
	}
	return kt.SignedRoot{}, &api.Error{Code: api.Unavailable, Message: "the registrar has not seen the log's final head", RetryAfter: retryAfter}
}
