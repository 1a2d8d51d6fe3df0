package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// explain is given the error that ended some work in a log, and returns it or a better account of it.
func (d *device) explain(ctx context.Context, log int, failure error) error {
	return d.consultArchive(ctx, log, d.reportRollback(ctx, log, failure))
}

// reportRollback shows the log this device's head, if a failure could mean that the log has lost it. A log that
// was restored from a backup, witnesses and all, lacks heads that only phones still hold. At first it refuses those
// phones as being ahead of it, and later its proofs fail. Once shown such a head, it halts.
func (d *device) reportRollback(ctx context.Context, log int, failure error) error {
	lie, lied := errors.AsType[*MisbehaviorError](failure)
	l, _ := d.snapshot(log)
	head := l.Head()
	if head.Size == 0 || !api.Is(failure, api.Behind) && (!lied || lie.Lie != LieProof) {
		return failure
	}
	// One attempt is enough, since the device's next call would fail and report again.
	reply, err := d.network.Once(ctx, d.target(l.Identity), d.order, &api.Request{Op: api.OpReport, Body: api.EncodeReport(head)})
	switch {
	case err == nil:
		return cmp.Or(d.refutes(&l, head, reply), failure)
	case api.Is(err, api.Halted) && !lied:
		return Log(l.Name).refused(fetch.MostBackoff, err)
	}
	return failure
}

// refutes returns an alarm if the answer to a consistency request gives a signed head another root.
func (d *device) refutes(l *state.Log, head kt.SignedRoot, reply *api.Reply) error {
	_, evidence, _ := fork.Link(l.Verifier, kt.Basis{AnyAge: true}, head, reply.Body)
	return d.raise(monitor.Forked(l, evidence))
}

// consultArchive returns errRetired if a failure says that a log is gone, and its archive agrees. The device
// then goes on without the log.
func (d *device) consultArchive(ctx context.Context, log int, cause error) error {
	refused, ok := errors.AsType[*RefusedError](cause)
	silent := ok && refused.Log.Index == log && fetch.Unheard(refused.Err)
	if d.options.Archive == nil || errors.Is(cause, errRetired) || !silent && !api.Is(cause, api.Retired) {
		return cause
	}
	l, _ := d.snapshot(log)
	if l.Retired {
		return errRetired
	}
	var files *archive.Archive
	var err error
	if silent && !fetch.CatchesUp(ctx) {
		files, err = awaitIndex(ctx, d, &l)
	} else {
		files, err = archive.Open(ctx, d.options.Archive, l.Config)
	}
	if err != nil || silent && !api.Is(refused.Err, api.Unavailable) && showsHead(ctx, d, l.Identity) { // so it is the log itself that lags
		return cause
	}
	if l.Head().Size > 0 {
		err = d.proveWith(ctx, &l, files, l.Head())
	}
	if err == nil {
		err = d.decide(func(s *state.State) error { return monitor.Retire(s, s.Logs[log], files) })
	}
	if err == nil {
		err = d.flush(ctx)
	}
	return cmp.Or(err, error(errRetired))
}

// showsHead reports whether a log's address has any head that the log has signed.
func showsHead(ctx context.Context, d *device, log *state.Identity) bool {
	_, err := askHead(ctx, d, log)
	return err == nil
}

// askHead asks one replica for its head, as a client with no view. It may be of any age.
func askHead(ctx context.Context, d *device, log *state.Identity) (fork.Shown, error) {
	reply, err := d.network.Once(ctx, d.target(log), d.order, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
	if err != nil {
		return fork.Shown{}, err
	}
	return fork.Read(log.Verifier, api.OpHead, reply.Body)
}

func (d *device) proveWith(ctx context.Context, l *state.Log, files *archive.Archive, head kt.SignedRoot) error {
	if head.Size > files.Final.Size {
		return d.raise(monitor.Forked(l, fork.PastSeal(files.Seal, files.Final, head)))
	}
	extension, err := files.Extension(ctx, head.Size)
	if err != nil {
		return Log(l.Name).refused(time.Minute, err)
	}
	return d.raise(monitor.Forked(l, fork.OffArchive(head, files.Final, extension)))
}
