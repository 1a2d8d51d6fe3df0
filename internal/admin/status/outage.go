package status

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// electionTime is how long a log may take to replace its leader, which is a fault that it is built to bear.
const electionTime = 5 * time.Second

// Err returns nil if every log can do its job. Otherwise it says why not, and is a temporary
// refusal unless a log has halted.
func (r *Report) Err() error {
	if r.shutOut {
		return api.Errorf(api.Unavailable, "%s: %s", shutOut, letIn)
	}
	var (
		outages []error
		halted  bool
	)
	wayOn := "move it to one with more partition_bits"
	for _, l := range r.Logs {
		if l.Outage != "" {
			outages, halted = append(outages, fmt.Errorf("log %s: %s", l.Name, l.Outage)), halted || l.Halted != ""
		} else if l.Full {
			outages = append(outages, fmt.Errorf("log %s: it is full, so no update is being saved: %s", l.Name, wayOn))
		}
		if l.Move != nil && l.Move.Declared && !l.Sealed {
			wayOn = operator.Overflow // of the next
		}
	}
	err := errors.Join(outages...)
	if err == nil || halted {
		return err
	}
	return api.Errorf(api.Unavailable, "%v", err)
}

const (
	shutOut = "the nodes are running, but they refuse this folder's certificate, or it refuses theirs"
	letIn   = "get this folder's latest config/ from an operator, since it may have missed a rotation, and check this machine's clock"
)

// isOverCertificates reports whether a call reached a running node, and failed in the handshake.
func isOverCertificates(err error) bool {
	alert, _ := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || alert != nil && alert.Op == "remote error"
}

// isHangUp reports whether a node reset the connection. One that refuses a certificate does so, and the reset can overtake its alert.
func isHangUp(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// noteShutOut keeps a folder that missed a rotation from calling a sound cluster down. No log counts as working, either.
func (r *Report) noteShutOut() {
	var refusing, answering int
	for _, n := range r.Nodes {
		if n.refuses {
			refusing++
		} else if n.Usage != nil {
			answering++
		}
	}
	if r.shutOut = refusing > answering; !r.shutOut {
		return
	}
	for _, n := range r.Nodes {
		n.RestartRisk = shutOut
		if n.refuses || n.hungUp {
			n.State = "refuses-certificate"
		}
	}
	for _, l := range r.Logs {
		l.Outage = shutOut + ": " + letIn
	}
}

// judge finds out why a log cannot answer lookups or save updates, by the test that the movers and the seal use.
// Where the sequencers show that no head will come, that test would only take longer to say less.
func (l *Log) judge(ctx context.Context, o operator.Operator, of *layout.Log, nodes map[string]*Node, survey operator.Survey) string {
	switch {
	case len(of.Cells) == 0: // retired
		return ""
	case l.Halted != "":
		return "it has halted: " + l.Halted
	case l.successor != kt.Hash{} && o.Layout().LogWithID(l.successor) == nil:
		return "it has named a successor that this folder lacks, and accounts may have moved there. Copy the latest config/, or put that log back in the cluster file, and delete none of its data"
	case l.Waiting != "":
		return "it is waiting: " + l.Waiting
	case l.Leader != "" && lacksSigner(of.Sequencers, nodes):
		return cmp.Or(survey.Outage(of), "none of its sequencers has a signer that works")
	case !l.Sealed && len(of.Sequencers) > 0 && countRunning(of.Sequencers, nodes) <= len(of.Sequencers)/2:
		return cmp.Or(survey.Outage(of), "too few of its sequencers are running to save updates")
	}
	if down := awaitedSequencers(of.Sequencers, nodes); !l.Sealed && len(down) > 0 {
		return fmt.Sprintf("its sequencers cannot start until they hear from %s. If that machine is gone for good, start the node on another, with an empty data folder",
			strings.Join(down, ", "))
	}
	outage, last := o.Judge(ctx, of, survey, electionTime)
	if outage != "" { // the list of nodes must show what the verdict rests on
		for _, n := range slices.Concat(of.Replicas(), of.Lookups) {
			if server, asked := last[n.Name]; asked {
				nodes[n.Name].note(server)
			}
		}
	}
	return cmp.Or(outage, lackOfTokenKeys(of, nodes))
}

// lacksSigner reports whether the signer has failed at every sequencer that answers.
func lacksSigner(sequencers []*layout.Node, nodes map[string]*Node) bool {
	return !slices.ContainsFunc(sequencers, func(n *layout.Node) bool {
		s := nodes[n.Name].Sequencer
		return s != nil && !s.Signer.Failed()
	})
}

const noTokenKeys = "no server that phones call has fresh token keys: check the cluster file's keys URL, and that the servers can reach it"

// lackOfTokenKeys is an outage that no probe shows, since the operator's own tokens need no fetch.
func lackOfTokenKeys(of *layout.Log, nodes map[string]*Node) string {
	hasKeys := func(n *layout.Node) bool { return nodes[n.Name].Usage != nil && !nodes[n.Name].Usage.LacksTokenKeys }
	return onlyIf(!slices.ContainsFunc(of.Entrances(), hasKeys), noTokenKeys)
}

// survey has what the servers said.
func (r *Report) survey() operator.Survey {
	survey := operator.Survey{}
	for _, n := range r.Nodes {
		survey[n.Name] = operator.Server{State: n.Replica, Room: n.Memory}
	}
	return survey
}

// checkEndings finds the logs that sign no more, although no later log has taken over from them, and those that a recovery has left.
// One that cannot say has an outage of its own.
func (r *Report) checkEndings(ctx context.Context, o operator.Operator) {
	cluster, serving := o.Layout(), map[string]bool{}
	for _, l := range r.Logs {
		serving[l.Name] = l.Outage == ""
	}
	_ = host.Each(o.Host, len(r.Logs), len(r.Logs), func(i int) error { // failures are in the report
		l, of := r.Logs[i], cluster.Logs[i]
		later := slices.DeleteFunc(cluster.After(of.Name), func(next *layout.Log) bool { return r.Log(next.Name).TreeSize == 0 })
		if !l.Sealed && len(of.Sequencers) > 0 {
			return l.checkAbandoned(ctx, o, of, slices.DeleteFunc(later, func(next *layout.Log) bool { return !serving[next.Name] }))
		}
		if len(later) == 0 || later[0] != cluster.After(of.Name)[0] {
			return nil
		}
		if ending, err := o.Ending(ctx, of, later); ending != operator.Unended || err != nil {
			return err
		}
		l.Unended, l.Outage = true, "no later log records its end, but the cluster file has taken its nodes away: put them back"
		if l.Sealed {
			l.Outage = "it is sealed, but the next log has yet to record its final head, so no account can be made. If this lasts, `keyferry migrate seal` says why"
		}
		return nil
	})
}

const abandoned = "a recovery has left it, so whatever it saves is lost: keep its nodes stopped, and take them out of the cluster file once the notice is published"

// hasJustBeenSealed looks again, since the seal may have come after the nodes were asked. It also holds if none of them answers.
func (l *Log) hasJustBeenSealed(ctx context.Context, o operator.Operator, of *layout.Log) bool {
	for _, server := range o.Survey(ctx, of) {
		if server.State != nil && server.State.Sealed {
			return true
		}
	}
	return l.TreeSize == 0
}

func (l *Log) checkAbandoned(ctx context.Context, o operator.Operator, of *layout.Log, later []*layout.Log) error {
	ending, err := o.Ending(ctx, of, later)
	if l.ended = ending == operator.Ended; ending == operator.Abandoned {
		l.Outage = abandoned
	} else if ending == operator.Ended && !l.hasJustBeenSealed(ctx, o, of) {
		l.Outage, l.Waiting = operator.Unsealed, ""
	}
	return err
}

// HasEnded reports whether a later log records this one's seal. That is asked only of a log whose own nodes show none.
func (l *Log) HasEnded() bool { return l.ended }

// checkClosures finds the logs that a recovery has closed. Until its notice is recorded, only their witnesses know of that.
func (r *Report) checkClosures(ctx context.Context, net rpc.Network) {
	nodes := r.byName()
	for _, l := range r.Logs {
		if l.Outage == "" {
			continue
		}
		witnesses := r.cluster.Log(l.Name).Witnesses
		var closed atomic.Int32
		_ = host.Each(host.OS{}, len(witnesses), callers, func(i int) error { // a silent witness says nothing either way
			name := witnesses[i].Name
			if nodes[name].Usage == nil {
				return nil
			}
			state, err := protocol.WitnessStatus.Call(ctx, net, name, &rpc.None{}, callLimit)
			if err == nil && state.Closure != protocol.Open {
				closed.Add(1)
			}
			return nil
		})
		l.closed = 2*int(closed.Load()) > len(witnesses)
	}
}

// Waits says what keeps a server from running, from copying or from voting, or is empty.
func (n *Node) Waits() string {
	if n.Usage != nil && n.Usage.Idle != "" {
		return n.Usage.Idle
	}
	if n.Replica != nil && n.Replica.Uncounted != "" {
		return n.Replica.Uncounted
	}
	if n.Replica != nil && n.Replica.Waiting == "" && n.Replica.Resharding != "" {
		return "resharding: " + n.Replica.Resharding
	}
	if n.Replica == nil || n.Replica.Waiting == "" {
		return ""
	}
	return "waiting " + n.Replica.Waiting
}

// awaitedSequencers names the sequencers that are down, if too few have started for the rest to do without them.
func awaitedSequencers(of []*layout.Node, nodes map[string]*Node) (down []string) {
	started := 0
	for _, n := range of {
		if node := nodes[n.Name]; node.Usage == nil {
			down = append(down, n.Name)
		} else if node.Sequencer == nil || !node.Sequencer.Recovering {
			started++
		}
	}
	if 2*started > len(of) {
		return nil
	}
	return down
}

// countRunning counts the nodes that answered.
func countRunning(of []*layout.Node, nodes map[string]*Node) (count int) {
	for _, n := range of {
		if nodes[n.Name].Usage != nil {
			count++
		}
	}
	return count
}
