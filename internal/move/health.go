package move

import (
	"context"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

// stallSlack is how much longer than two periods a log may go without a head. It allows for the asking.
const stallSlack = time.Second

// health judges a log by a run of surveys. Servers go on answering when their log has lost its leader, has halted or
// waits after a cold start, so only a new head shows that it can save. Its zero value has seen none.
type health struct {
	size    kt.Size
	grownAt time.Duration // by this machine's uptime, so that no two clocks are compared
	grown   bool
}

// outage says why a log cannot take labels and give them to phones, or is empty.
func (h *health) outage(s Survey, log *layout.Log, now time.Duration) string {
	var size kt.Size
	for _, n := range layout.ReplicasOf(log.VotingCells()) {
		if state := s[n.Name].State; answers(state) {
			size = max(size, state.Head.Size)
		}
	}
	if size > h.size {
		*h = health{size, now, h.size > 0}
	}
	if outage := s.Outage(log); outage != "" || h.grown && now-h.grownAt <= 2*log.Period+stallSlack {
		return outage
	}
	return fmt.Sprintf("the %s log has not been seen to sign a head lately", log.Name)
}

// awaitHealth returns once a log is seen to work.
func (o Operator) awaitHealth(ctx context.Context, log *layout.Log) error {
	var h health
	for began := o.Host.Uptime(); ; {
		late := o.Host.Uptime()-began > patience+log.Period
		switch outage := h.outage(o.Survey(ctx, log), log, o.Host.Uptime()); {
		case outage == "":
			return nil
		case late:
			return api.Errorf(api.Unavailable, "every phone would then depend on log %q, but %s", log.Name, outage)
		}
		if err := host.Sleep(ctx, o.Host, min(pause, log.Period)); err != nil {
			return err
		}
	}
}
