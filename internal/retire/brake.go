package retire

import (
	"context"
	"fmt"
	"io/fs"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// LeastClosedPercent is the share of the distinct enrolled devices that must have closed a log, unless the operator overrides that.
const LeastClosedPercent = 90

const howToOverride = "wait, or give `keyferry receipt record` --override REASON, which the receipt then publishes for good"

// brake refuses a draft of a receipt that comes too soon or counts too few devices, or else adds the operator's override to it.
// A receipt that is recorded already is past the brake.
func (d *retirement) brake(ctx context.Context, draft *receipt.Receipt, evidence fs.FS) error {
	if d.has(chain.TopicReceipt) || d.Trial && d.Override == "" {
		return nil
	}
	early, err := d.windowLeft(ctx)
	if err != nil {
		return err
	}
	devices, err := draft.Count(evidence)
	if err != nil {
		return fmt.Errorf("the registrar's evidence: %w", err)
	}
	switch blockers := append(d.tooSoon(early), tooFew(devices.Closed, devices.Enrolled)...); {
	case len(blockers) == 0:
	case d.Override == "":
		return refusal(append(blockers, howToOverride))
	case d.publicKey() != draft.Operator:
		return errOtherOperator
	default:
		draft.Overrule(d.Key, d.Override, early)
	}
	return nil
}

// awaitWindow holds a log for its window if its receipt was recorded with no brake, as by release 0.6.1.
// Such a receipt can gain neither statements nor an override, so its count must not hold the log for ever.
func (d *retirement) awaitWindow(ctx context.Context, recorded *receipt.Receipt) error {
	if d.Trial || recorded.Override != nil {
		return nil
	}
	early, err := d.windowLeft(ctx)
	if err == nil && early > 0 {
		return refusal(d.tooSoon(early))
	}
	return err
}

func (d *retirement) tooSoon(early time.Duration) []string {
	if early == 0 {
		return nil
	}
	return []string{fmt.Sprintf("phones have the log's window of %v after its seal in which to close it, and %v of that is left",
		d.log.Config().Window, early.Round(time.Second))}
}

func tooFew(closed, devices uint64) []string {
	if 100*closed >= LeastClosedPercent*devices {
		return nil
	}
	return []string{fmt.Sprintf("only %d of %d enrolled devices have closed it, which is under %d%%", closed, devices, LeastClosedPercent)}
}

// windowLeft compares the timestamps of two signed heads, so the clock of the operator's machine has no say.
func (d *retirement) windowLeft(ctx context.Context) (time.Duration, error) {
	sealed, err := d.headTime(ctx, d.log, chain.TopicSealed)
	if err != nil {
		return 0, err
	}
	now, err := d.headTime(ctx, d.home, chain.TopicFinal)
	return max(d.log.Config().Window-now.Sub(sealed), 0), err
}

// headTime returns the time of a head of a log that holds some record about the retiring one.
func (d *retirement) headTime(ctx context.Context, in *layout.Log, topic chain.Topic) (time.Time, error) {
	verifier, err := kt.NewVerifier(in.Config(), nil)
	if err != nil {
		return time.Time{}, err
	}
	proofs, err := d.prove(ctx, in, d.log, topic)
	if err != nil {
		return time.Time{}, err
	}
	_, found, err := topic.ReadKept(verifier, d.log.ID(), proofs[0])
	if err != nil {
		return time.Time{}, fmt.Errorf("log %q: %w", in.Name, err)
	}
	return time.UnixMilli(int64(found.View.Timestamp())), nil
}

func (o Operator) checkOverride() error {
	if err := receipt.CheckReason(o.Override); o.Override != "" && err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	return nil
}
