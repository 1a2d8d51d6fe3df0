package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// ErrNoReceipt reports that no log of the chain has a recorded receipt yet.
var ErrNoReceipt = errors.New("no retirement receipt is recorded yet")

// Attest tells the registrar of each log whose history this device has closed, so that the log's
// retirement need not wait for it, and returns how many statements count. Call it after a Monitor
// that closes a log, until it succeeds. Repeating it is harmless.
//
// The key is the one that the device is enrolled with. For a log in whose cohorts it is not,
// the error has the code api.Forbidden. It is refused as api.Unfinished while Monitor has yet to follow an owned label
// out of a sealed log.
func (c *Client) Attest(ctx context.Context, key ed25519.PrivateKey) (counted int, err error) {
	return guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) (int, error) { return c.attest(ctx, key) })
}

func (c *Client) attest(ctx context.Context, key ed25519.PrivateKey) (counted int, err error) {
	for _, l := range c.Logs() {
		if l.History != HistoryClosed {
			continue
		}
		if _, refusal := c.askRegistrar(ctx, l.Log, api.OpStatement, receipt.Sign(key, l.Log.ID, l.SignedRoot).Encode()); refusal == nil {
			counted++
		} else if api.Is(refusal, api.Retired) { // its receipt is recorded, and nothing waits for the device
			continue
		} else if err == nil || api.Is(err, api.Forbidden) { // one that is worth repeating matters more
			err = refusal
		}
	}
	return counted, cmp.Or(read(c.d, requireFollowed), err)
}

var errUnfollowed = api.Errorf(api.Unfinished, "an owned label has yet to be followed out of it; call Monitor first")

func requireFollowed(s *state.State) error {
	if l := monitor.Lingering(s); l != nil {
		return Log(l.Name).refused(time.Second, errUnfollowed)
	}
	return nil
}

// Standing returns how each recorded receipt counted a device. The receipts are read from the
// directory, and the registrar's answer is checked against them. No standings mean that the device
// was not shown to be in any cohort. A false answer is a receipt.ErrInvalid. A receipt whose evidence the
// registrar no longer has is left out, and if that leaves none, the error has the code api.Retired.
func (c *Client) Standing(ctx context.Context, device receipt.DeviceKey) (standings []receipt.Standing, err error) {
	return guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) ([]receipt.Standing, error) { return c.standing(ctx, device) })
}

func (c *Client) standing(ctx context.Context, device receipt.DeviceKey) (standings []receipt.Standing, err error) {
	unanswered := ErrNoReceipt // until the registrar answers for some receipt
	for log, final := range c.endedLogs {
		r, err := readReceiptOf(ctx, c.d, log.ID, final)
		if err != nil {
			return nil, err
		} else if r == nil {
			continue
		}
		switch more, err := c.standingIn(ctx, log, r, device); {
		case err == nil:
			unanswered, standings = nil, append(standings, more...)
		case !api.Is(err, api.Retired):
			return nil, err
		case unanswered != nil:
			unanswered = err
		}
	}
	return standings, unanswered
}

// finalHead returns where a log ends, as the device has it by the time of the call, and whether the log itself said so.
type finalHead func() (head kt.SignedRoot, sealed bool)

// endedLogs yields each log that may have a receipt: those that a notice has made the device forget, and then its own.
func (c *Client) endedLogs(yield func(Log, finalHead) bool) {
	if recovery := read(c.d, func(s *state.State) state.Recovery { return s.Recovery }); recovery.First {
		for _, end := range recovery.Notice.Ends {
			head := kt.SignedRoot{TreeHead: kt.TreeHead{Size: end.Size}, Root: end.Root}
			if !yield(Log{ID: end.Log}, func() (kt.SignedRoot, bool) { return head, false }) {
				return
			}
		}
	}
	// The last log has no receipt, but asking for one is how the logs after it are found.
	for i, known := 0, 1; i < known; i, known = i+1, c.d.logs() {
		if !yield(c.Logs()[i].Log, c.d.finalHead(i)) {
			return
		}
	}
}

// readReceipt returns a log's verified receipt, or nil if it has none.
func readReceipt(ctx context.Context, d *device, log int) (*receipt.Summary, error) {
	l, _ := d.snapshot(log)
	return readReceiptOf(ctx, d, l.ID, d.finalHead(log))
}

func (d *device) finalHead(log int) finalHead {
	return func() (kt.SignedRoot, bool) {
		l, _ := d.snapshot(log)
		return l.Head(), true
	}
}

func readReceiptOf(ctx context.Context, d *device, log kt.Hash, final finalHead) (*receipt.Summary, error) {
	recorded, err := readRecord(ctx, d, chain.TopicReceipt, log)
	if err != nil || recorded.Absent {
		return nil, err
	}
	frozen, err := readRecord(ctx, d, chain.TopicEnrolment, log)
	if err != nil || frozen.Absent { // records are not all copied forward in one entry
		return nil, err
	}
	r, err := receipt.ParseRecord(recorded.Opened.Bytes)
	if head, sealed := final(); err == nil && r.Log != log {
		err = errors.New("it is about another log")
	} else if err == nil {
		if err = r.Settles(frozen.Opened.Bytes, head); err != nil && !sealed {
			return nil, nil // a notice may end a log before its seal, and the receipt is then of a history that was given up
		}
	}
	if err != nil {
		return nil, d.lied(Log(recorded.Log), LieMalformed, nil, fmt.Sprint("a retirement receipt: ", err))
	}
	return r, nil
}

// readRecord is Record as a step of another call.
func readRecord(ctx context.Context, d *device, topic chain.Topic, about kt.Hash) (monitor.Sighting, error) {
	q := &monitor.Query{Label: topic.Label(about)}
	_, err := resolve(ctx, d, fetch.Lookup, []*monitor.Query{q})
	return q.Sighting, err
}

func (c *Client) standingIn(ctx context.Context, log Log, r *receipt.Summary, device receipt.DeviceKey) ([]receipt.Standing, error) {
	answer, err := c.askRegistrar(ctx, log, api.OpStanding, receipt.Inquiry{Log: log.ID, Device: device}.Encode())
	if err != nil {
		return nil, err
	}
	return r.Standing(device, answer)
}

var errNoRegistrar = api.Errorf(api.Unavailable, "no registrar is known yet; once there is one, the operator must publish the archive")

// findRegistrar reads and stores the list of addresses if the device knows of no registrar, since the app may be older than that.
func findRegistrar(ctx context.Context, d *device, about Log) error {
	switch {
	case d.network.Registrar() != "":
		return nil
	case !d.network.AwaitAddresses(ctx):
		return errors.New("client: Options.Registrar is not set")
	case d.network.Registrar() == "":
		return cmp.Or(ctx.Err(), about.refused(time.Minute, errNoRegistrar))
	}
	return d.flush(ctx)
}

// askRegistrar is as patient as catching up is, and backs off in the same way.
func (c *Client) askRegistrar(ctx context.Context, about Log, op api.Op, body []byte) ([]byte, error) {
	if err := findRegistrar(ctx, c.d, about); err != nil {
		return nil, err
	}
	token, err := c.d.token(ctx, nil)
	if err != nil {
		return nil, err
	}
	reply, err := c.d.network.ToRegistrar(about.refused).Send(ctx, &api.Request{Op: op, Body: body, Token: token})
	if err != nil {
		return nil, fmt.Errorf("the registrar: %w", err)
	}
	return reply.Body, nil
}
