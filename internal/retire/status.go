package retire

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// What can stand in the way of retirement, besides a cohort.
const (
	notSealed = "the log is not sealed: finish the move, then run `keyferry migrate seal`"
	noCohorts = "no cohort is enrolled: run `keyferry cohort enrol`"
	notFrozen = "enrolment is not frozen: run `keyferry cohort freeze`"
	noReceipt = "no receipt is recorded: run `keyferry receipt record`"
)

// Status is how far a log's retirement has come.
type Status struct {
	Log     string            `json:"log"`
	Cohorts []protocol.Cohort `json:"cohorts"`
	// Sealed, Frozen and Recorded say what the newest log holds: the final head, the list of
	// cohorts and the receipt.
	Sealed   bool `json:"sealed"`
	Frozen   bool `json:"frozen"`
	Recorded bool `json:"receipt_recorded"`
	// Retired says that its archive has been exported, so that its nodes may stop.
	Retired bool `json:"retired"`
	// Blockers says in words what remains to be done. With none, the log may retire.
	Blockers []string `json:"blockers"`
}

// Status reports on the named log's retirement.
func (o Operator) Status(ctx context.Context, log string) (*Status, error) {
	d, err := o.open(ctx, log)
	if err != nil {
		return nil, err
	}
	return d.status(ctx)
}

func (d *retirement) status(ctx context.Context) (*Status, error) {
	roll, err := callRegistrar(ctx, d.Operator, protocol.Cohorts, new(d.log.ID()), callLimit)
	if err != nil {
		return nil, err
	}
	s := &Status{
		Log: d.log.Name, Cohorts: roll.Cohorts, Blockers: []string{},
		Sealed: d.has(chain.TopicFinal), Frozen: d.has(chain.TopicEnrolment), Recorded: d.has(chain.TopicReceipt),
	}
	if !s.Recorded {
		s.Blockers = append(s.beforeReceipt(), noReceipt)
	} else if s.Retired, err = d.hasRetired(ctx, d.log); err != nil {
		return nil, err
	}
	earlier, err := d.awaitedEarlier(ctx)
	s.Blockers = append(s.Blockers, earlier...)
	return s, err
}

// missing names the cohorts that release 0.2.0 froze, and whose rosters were lost with its disk.
func missing(cohorts []protocol.Cohort) (blockers []string) {
	for _, c := range cohorts {
		if c.Missing {
			blockers = append(blockers, fmt.Sprintf("cohort %q is on the frozen list, but the registrar lacks its roster: enrol it again", c.Name))
		}
	}
	return blockers
}

// beforeReceipt lists what must happen before a receipt can be recorded.
func (s *Status) beforeReceipt() (blockers []string) {
	if !s.Sealed {
		blockers = append(blockers, notSealed)
	}
	if len(s.Cohorts) == 0 {
		blockers = append(blockers, noCohorts)
	}
	if !s.Frozen {
		blockers = append(blockers, notFrozen)
	}
	return slices.Concat(blockers, missing(s.Cohorts), unsettled(s.Cohorts))
}

func unsettled(cohorts []protocol.Cohort) (blockers []string) {
	for _, c := range cohorts {
		if !c.Settled() {
			blockers = append(blockers, fmt.Sprintf("cohort %q is neither finished nor excepted: %d of %d devices have closed", c.Name, c.Closed, c.Devices))
		}
	}
	return blockers
}

func refusal(blockers []string) error {
	return api.Errorf(api.Unfinished, "the log cannot retire yet:\n  %s", strings.Join(blockers, "\n  "))
}
