package retire

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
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

// Answer serves one of api.RegistrarOps. It does not keep the request.
func (r *Registrar) Answer(ctx context.Context, request *api.Request) (reply api.Reply, err error) {
	if r.phones.Take(ctx, 0) != nil {
		return reply, &api.Error{Code: api.Overloaded, Message: "the registrar is busy", RetryAfter: retryAfter}
	}
	defer r.phones.Release()
	switch request.Op {
	case api.OpStatement:
		err = r.count(ctx, request.Body)
	case api.OpStanding:
		reply.Body, err = r.standing(request.Body)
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

func (r *Registrar) seats(log kt.Hash, device receipt.DeviceKey) (seats []seat, err error) {
	for _, e := range r.manifest.Load().of(log) {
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

func (r *Registrar) count(ctx context.Context, body []byte) error {
	s, err := receipt.ParseStatement(body)
	if err != nil {
		return api.Errorf(api.Invalid, "malformed statement")
	}
	seats, err := r.admit(ctx, s)
	if err != nil {
		return err
	}
	for _, seat := range seats {
		if err := seat.open.journal.add(ctx, newMark(seat.index, s.Signature)); err != nil {
			return err
		}
		if seat.open.finished() {
			r.finished.Fire()
		}
	}
	r.outcomes.WithLabelValues(outcomeCounted).Inc()
	return nil
}

// admit returns the seats in which a statement counts.
func (r *Registrar) admit(ctx context.Context, s receipt.Statement) ([]seat, error) {
	if !s.Genuine() {
		return nil, r.reject(outcomeForged, api.Invalid, "the statement is not signed by the device that it names")
	}
	seats, err := r.seats(s.Log, s.Device)
	if err != nil {
		return nil, err
	} else if len(seats) == 0 {
		return nil, r.reject(outcomeUnenrolled, api.Forbidden, "this device is in no cohort of that log")
	}
	final, err := r.final(ctx, s.Log)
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

func (r *Registrar) standing(body []byte) (answer []byte, err error) {
	q, err := receipt.ParseInquiry(body)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "malformed inquiry")
	}
	seats, err := r.seats(q.Log, q.Device)
	for _, seat := range seats {
		m, err := seat.open.membership(seat.Cohort.Name, seat.index)
		if err != nil {
			return nil, err
		}
		answer = m.Append(answer)
	}
	return answer, err
}

// finalHead is a log's final head, once it is known, and the search for it until then.
type finalHead struct {
	known  atomic.Pointer[kt.SignedRoot]
	search *host.Rounds[struct{}, kt.SignedRoot]
}

// final returns the final head of a log that has cohorts.
func (r *Registrar) final(ctx context.Context, log kt.Hash) (kt.SignedRoot, error) {
	stored, ok := r.finals.Load(log)
	if !ok {
		search := func([]struct{}) (kt.SignedRoot, error) { return r.readFinal(log) }
		stored, _ = r.finals.LoadOrStore(log, &finalHead{search: host.NewRounds(r.env.Host, search)})
	}
	f := stored.(*finalHead)
	if known := f.known.Load(); known != nil {
		return *known, nil
	}
	head, _, err := f.search.Join(ctx, struct{}{}, host.Forever)
	if err == nil {
		f.known.Store(&head)
	}
	return head, err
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
