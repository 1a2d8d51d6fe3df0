package status

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
)

const mostLooks, lookPause = 3, time.Second

// Confirm returns a report from collect. It looks again at an outage that a short stall of a busy machine could explain.
func Confirm(ctx context.Context, collect func() *Report) *Report {
	r := collect()
	for look := 1; look < mostLooks && r.mayBeAStall() && host.Sleep(ctx, host.OS{}, lookPause) == nil; look++ {
		r = collect()
	}
	return r
}

func (r *Report) mayBeAStall() bool {
	silence := slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.silent })
	waiting := slices.ContainsFunc(r.Logs, func(l *Log) bool { return l.Waiting != "" })
	halted := slices.ContainsFunc(r.Logs, func(l *Log) bool { return l.Halted != "" })
	return (silence || waiting) && !halted && r.Err() != nil
}
