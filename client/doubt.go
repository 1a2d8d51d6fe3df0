package client

import (
	"context"
	"errors"
	"strconv"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// A proof that fails bears no signature, and nor does a refusal, so anything on the way could have
// made either. Yet they are all that a log which has hidden a version can send. So the client asks
// again, and accuses the log only if the failure keeps coming from addresses that deliver the log's
// signed head intact. Bytes that are not even a proof never accuse it.

// strikesToAccuse is how many such failures one request must meet.
const strikesToAccuse = 3

// suspicion is a lie that rests on unsigned bytes.
type suspicion struct{ lie *MisbehaviorError }

func (s suspicion) Error() string { return s.lie.Error() }

var errGarbled = api.Errorf(api.Unavailable, "the answer is not the log's; is a proxy or a sign-in page in the way?")

// disowned handles the refusal of a request that states only what the log has proven before.
// If that were no alarm, a log could get out of any proof by calling the request invalid.
func (r *round) disowned(label []byte) func(*api.Error) error {
	return func(refusal *api.Error) error {
		if refusal.Code == api.Invalid || refusal.Code == api.NotFound || refusal.Code == api.Erased {
			return suspicion{r.log.lied(LieRewritten, label, "it denies a version that it has shown: "+strconv.Quote(refusal.Message))}
		}
		return refusal
	}
}

// blame turns a failed check into an accusation, or else has the round asked again.
func (r *round) blame(ctx context.Context, d *delivery, label []byte, err error) error {
	suspected, unsigned := errors.AsType[suspicion](err)
	switch {
	case errors.Is(err, kt.ErrFork):
		return r.log.lied(LieFinalHead, label, err.Error())
	case errors.Is(err, kt.ErrMalformed):
		return r.distrust(d, errGarbled)
	case errors.Is(err, kt.ErrProof):
		suspected.lie = r.log.lied(LieProof, label, err.Error())
	case !unsigned:
		return err
	}
	if !d.deliversHeads(ctx) {
		return r.distrust(d, errGarbled)
	}
	d.strikes++
	if d.strikes >= strikesToAccuse {
		return suspected.lie
	}
	d.Prolong() // or on a slow network a lie would always pass for an outage
	return r.distrust(d, api.Errorf(api.Unavailable, "an answer did not verify: %s", suspected.lie.Detail))
}

// distrust has the round asked again, of another replica if there is one.
func (r *round) distrust(d *delivery, why *api.Error) error {
	d.Distrust()
	return r.abandon(why)
}

// deliversHeads reports whether the address that gave the latest answer can show any head that the log has signed.
func (d *delivery) deliversHeads(ctx context.Context) bool {
	reply, err := d.Again().Send(ctx, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
	if err == nil {
		_, err = d.log.verifier.Head(kt.Basis{AnyAge: true}, reply.Body)
	}
	return err == nil
}
