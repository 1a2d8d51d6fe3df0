package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// errRetired ends work in a log that its archive now stands in for.
var errRetired = monitor.ErrRetired

func ignoreRetired(err error) error {
	if errors.Is(err, errRetired) {
		return nil
	}
	return err
}

// delivery gets a round to a log, however often it has to be asked.
type delivery struct {
	*fetch.Delivery
	log     *state.Identity
	strikes int    // see strikesToAccuse
	ahead   []byte // the body of a search that has been sent before any round planned it
}

func (d *device) deliver(ctx context.Context, log *state.Identity, e fetch.Effort, label []byte) *delivery {
	return &delivery{Delivery: d.network.Begin(ctx, d.target(log), e, label, d.order), log: log}
}

// work runs rounds against a log until the task asks nothing.
func (d *device) work(ctx context.Context, log int, e fetch.Effort, task monitor.Task) error {
	return d.resume(ctx, log, e, task, nil)
}

// resume is work for a task whose first question may have been sent ahead, by way of via. That changes when the answer
// arrives and nothing else: a round takes it only if it plans the very same request, and checks it as it would any other.
func (d *device) resume(ctx context.Context, log int, e fetch.Effort, task monitor.Task, via *delivery) error {
	for behind := false; ; {
		r, err := d.plan(log, task, behind)
		if err != nil || r.Empty() {
			return err
		}
		if via != nil && via.ahead != nil {
			via.Prolong()
			request := &r.Requests[0]
			if len(r.Requests) == 1 && request.Op == api.OpSearch && bytes.Equal(request.Body, via.ahead) && r.Basis.Final == nil {
				r.Crossing = true // as a search ahead is
			} else {
				via = nil
			}
		}
		if via == nil {
			via = d.deliver(ctx, r.Log.Identity, e, r.Subject())
		}
		err = d.run(ctx, r, via)
		behind, via.ahead = r.Deferred != nil && r.Deferred.Code == api.Behind, nil
		if err == nil && r.Deferred != nil {
			again := via.Retry
			if r.Gained() {
				again = via.Continue
			}
			if err = again(ctx, r.Deferred); err == nil {
				continue
			}
		}
		if err != nil {
			err = d.explain(ctx, log, err)
			via.End(ctx.Err() != nil)
			return err
		}
		via.End(false)
		via = nil
	}
}

// plan holds the lock, so what a task reads of the state is no newer than the view that the answers will extend.
func (d *device) plan(log int, task monitor.Task, behind bool) (r *monitor.Round, _ error) {
	err := d.decide(func(s *state.State) (err error) {
		if log < 0 || log >= len(s.Logs) {
			return ErrNoLog
		}
		r, err = monitor.Plan(s, log, d.options.Runtime.Now(), task, behind)
		return err
	})
	return r, err
}

// run sends a round's questions, checks the answers, and stores what they show.
func (d *device) run(ctx context.Context, r *monitor.Round, via *delivery) error {
	results, err := d.send(ctx, r, via)
	if err == nil && r.HintsAtSeal(results) {
		if err := ignoreRetired(d.work(ctx, r.Log.Index, fetch.Lookup, monitor.Survey())); err != nil {
			return err
		}
		l, _ := d.snapshot(r.Log.Index)
		r.Basis.Final = l.Final
	}
	if err == nil {
		r.Yield = d.options.Yield
		err = r.Check(results, d.options.Runtime.Now())
	}
	if err := via.blame(ctx, r, err); err != nil {
		return d.raise(err)
	}
	return d.commit(ctx, r)
}

func (d *device) send(ctx context.Context, r *monitor.Round, via *delivery) (_ []api.BatchResult, err error) {
	request := fetch.Join(r.Requests)
	request.MinSize, request.Crossing = r.MinSize, r.Crossing
	if (request.Op == api.OpSearch || request.Op == api.OpBatch) && r.Basis.Final == nil {
		request.Nonce = api.TimeNonce(d.options.Runtime.Now())
	}
	if !request.Op.Public() {
		if request.Token, err = d.token(ctx, r.Owner); err != nil {
			return nil, err
		}
	}
	reply, err := meterOf(ctx).send(ctx, via, &request)
	r.CutShort = err != nil && via.Broken() >= monitor.LongReply
	if err != nil && r.Owner != nil && via.Arrived() >= monitor.LongReply { // also if the call's time has ended it
		d.edit(func(s *state.State) { state.SetCutShort(s, r.Log.Index, true) })
	}
	return fetch.Split(len(r.Requests), reply, err)
}

func (d *device) commit(ctx context.Context, r *monitor.Round) error {
	for ancestor := r.Basis.View; ; {
		d.mu.Lock()
		done, err := r.Commit(ancestor)
		d.mu.Unlock()
		if err != nil {
			return d.raise(err)
		}
		if done {
			return d.flush(ctx)
		}
		// Tasks take turns, since those that met the same head then need only one proof between them.
		leave, err := d.enter(ctx, fmt.Sprint(gateLog, r.Log.Index))
		if err != nil {
			return err
		}
		ancestor = nil
		err = d.work(unannounced(ctx), r.Log.Index, fetch.Lookup, monitor.Reconcile(r.View.Head(), &ancestor))
		if leave(); err != nil {
			return err
		}
	}
}

// A proof that fails bears no signature, and nor does a refusal, so anything on the way could have
// made either. Yet they are all that a log which has hidden a version can send. So the client asks
// again, and raises an unproven alarm only if the failure keeps coming from addresses that deliver the
// log's signed head intact. Bytes that are not even a proof are always an outage.

// strikesToAccuse is how many such failures one request must meet.
const strikesToAccuse = 3

var errGarbled = api.Errorf(api.Unavailable, "the answer is not the log's; is a proxy or a sign-in page in the way?")

// blame returns a round's failure or an accusation, or else has the round asked again.
func (via *delivery) blame(ctx context.Context, r *monitor.Round, err error) error {
	suspicion, unsigned := errors.AsType[monitor.Suspicion](err)
	switch {
	case errors.Is(err, kt.ErrStale) && via.ahead != nil: // it went out before the least size was known
		r.Abandon(nil)
	case errors.Is(err, kt.ErrStale), errors.Is(err, kt.ErrAhead):
		r.Abandon(api.Errorf(api.Behind, "%v; check this device's clock", err))
	case errors.Is(err, kt.ErrMalformed), unsigned && !via.deliversHeads(ctx):
		via.Distrust()
		r.Abandon(errGarbled)
	case !unsigned:
		return err
	case via.strikes+1 == strikesToAccuse:
		suspicion.Alarm.Unproven = true
		return suspicion.Alarm
	default:
		via.strikes++
		via.Prolong() // or on a slow network a lie would always pass for an outage
		via.Distrust()
		r.Abandon(api.Errorf(api.Unavailable, "an answer did not verify: %s", suspicion.Alarm.Detail))
	}
	return nil
}

// deliversHeads reports whether the address that gave the latest answer can show any head that the log has signed.
func (via *delivery) deliversHeads(ctx context.Context) bool {
	reply, err := via.Again().Send(ctx, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
	if err == nil {
		_, err = via.log.Verifier.Head(kt.Basis{AnyAge: true}, reply.Body)
	}
	return err == nil
}
