package deploy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// rollCall is what the nodes said when they were asked for their revisions. A node that is in neither field is known not to be running.
type rollCall struct {
	revisions map[string]uint64 // by name
	unheard   []string          // those that may be running, but are stalled or out of reach
}

func (c rollCall) hasMost(nodes []*layout.Node) bool {
	silent := slices.DeleteFunc(layout.Names(nodes), func(name string) bool { _, told := c.revisions[name]; return told })
	return 2*len(silent) < len(nodes)
}

// hasCore reports whether most sequencers, witnesses or replicas of some log have answered. Fewer nodes may be ones that a later revision removed.
func (c rollCall) hasCore(cluster *layout.Cluster) bool {
	return slices.ContainsFunc(cluster.Logs, func(l *layout.Log) bool {
		return c.hasMost(l.Sequencers) || c.hasMost(l.Witnesses) || c.hasMost(l.Replicas())
	})
}

// eachRevision asks the nodes that the folder knows. Any may be down, or not yet started.
func (f *Folder) eachRevision(ctx context.Context, limit time.Duration, check func(holder string, r Revision) error) (rollCall, error) {
	var mu sync.Mutex
	call := rollCall{revisions: map[string]uint64{}}
	err := eachNode(f.Layout().Nodes(), func(n *layout.Node) error {
		usage, err := Vitals.Call(ctx, f.Net(), n.Name, &rpc.None{}, limit)
		unheard := err != nil && (errors.Is(err, host.ErrTimeout) || mayBeRunning(n))
		mu.Lock()
		if err == nil {
			call.revisions[n.Name] = usage.Revision
		} else if unheard {
			call.unheard = append(call.unheard, n.Name)
		}
		mu.Unlock()
		switch {
		case err == nil:
			return check("the running node "+n.Name, usage.revision())
		case api.Is(err, api.Forbidden): // as one of 0.4.0 tells a node folder
			return fmt.Errorf("the running node %s does not tell %s its revision: run this from the operator's folder", n.Name, f.Dir)
		case !errors.Is(err, context.DeadlineExceeded) && f.hasLaterAuthority(n):
			return fmt.Errorf("the running node %s has a certificate from an authority that replaced that of %s, so the folder is out of date: %s", n.Name, f.Dir, restoreAdvice)
		}
		return nil
	})
	slices.Sort(call.unheard)
	return call, err
}

// mayBeRunning is false only if a node's machine says that nothing listens at its address.
// Any other failure, such as a name that does not resolve, may lie with this machine or its network.
func mayBeRunning(n *layout.Node) bool {
	_, err := handshake(n.Address, &tls.Config{InsecureSkipVerify: true})
	return !errors.Is(err, syscall.ECONNREFUSED)
}

// hear makes a roll call, and fails if unheard nodes may have a later revision. The word of most sequencers or most witnesses
// of some log rules that out. So does the first log's voucher, since no log has then started.
func (f *Folder) hear(ctx context.Context, ask func(context.Context, time.Duration) (rollCall, error)) (call rollCall, err error) {
	speaks := func(l *layout.Log) bool { return call.hasMost(l.Sequencers) || call.hasMost(l.Witnesses) }
	for _, limit := range []time.Duration{askLimit, askPatience} { // the machines may only be busy
		call, err = ask(ctx, limit)
		if err != nil || len(call.unheard) == 0 || slices.ContainsFunc(f.Layout().Logs, speaks) || f.neverStarted() {
			return call, err
		}
	}
	return call, api.Errorf(api.Unavailable, "cannot tell whether %s is out of date, since too few nodes answered, and %s may be running. Run this again once `keyferry status` shows them. "+
		"If they are down or lost, check that no operator has a later config/, and add --nodes-down", f.Dir, some(call.unheard))
}

// neverStarted reports whether the folder still has its first log's voucher.
func (f *Folder) neverStarted() bool { return f.HasVoucher(f.Layout().Logs[0]) }

// some names the first few of a list of nodes.
func some(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
