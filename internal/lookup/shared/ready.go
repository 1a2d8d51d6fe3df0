package shared

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// readyLogs asks another shared server for which logs it is ready.
var readyLogs = rpc.Method[rpc.None, []string]{Name: "ready-logs", Callers: []layout.Role{layout.Lookup}}

const (
	surveyInterval, surveyLimit = 500 * time.Millisecond, time.Second
	// mostAsked is how many peers a server compares itself with.
	mostAsked = 8
)

// readiness says what a server can do at one moment.
type readiness struct {
	ready   []string // the logs for which it is
	lacking bool     // some other log lists it too
	// following says that one of the ready logs still signs, which shows that the server is not cut off.
	following bool
}

// survey is what a server has heard from its peers. The zero survey is of a server that had no need to ask, or nobody to ask.
type survey struct {
	asked   int
	answers [][]string // each one's ready logs
}

// Ready reports whether a balancer that sends every log's phones to the same servers should send them here.
func (s *Server) Ready() bool { return isReady(s.readiness(), s.survey.Load()) }

// ReadyFor reports whether the phones of one log should be sent here.
func (s *Server) ReadyFor(log string) bool {
	instance := s.slot(log).running.Load()
	return instance != nil && instance.Ready()
}

// ReadyForAny reports whether those of some log should.
func (s *Server) ReadyForAny() bool { return len(s.readiness().ready) > 0 }

// isReady lets a server that lacks a log stand back only for peers that are better off: most of them must have all that it
// has, and more. So a log that has halted, died or just been added takes no server out of service for the other logs.
// The survey is nil until the server has first asked.
func isReady(own readiness, peers *survey) bool {
	switch {
	case len(own.ready) == 0:
		return false
	case !own.lacking:
		return true
	case peers == nil:
		return false
	case !own.following && 2*len(peers.answers) < peers.asked: // it may be cut off, together with those that answer
		return false
	}
	better := 0
	for _, theirs := range peers.answers {
		lacks := func(log string) bool { return !slices.Contains(theirs, log) }
		if len(theirs) > len(own.ready) && !slices.ContainsFunc(own.ready, lacks) {
			better++
		}
	}
	return 2*better <= len(peers.answers)
}

func (s *Server) readiness() (own readiness) {
	for _, n := range s.env.Layout().Instances(s.env.Self.Name) {
		if instance := s.slot(n.Log).running.Load(); instance != nil && instance.Ready() {
			own.ready, own.following = append(own.ready, n.Log), own.following || !instance.Sealed()
		} else {
			own.lacking = true
		}
	}
	return own
}

// watchPeers asks the peers for as long as this server lacks a log, until ctx ends.
func (s *Server) watchPeers(ctx context.Context) {
	for host.Sleep(ctx, s.env.Host, surveyInterval) == nil {
		if s.readiness().lacking {
			s.survey.Store(s.askPeers(ctx))
		} else {
			s.survey.Store(new(survey))
		}
	}
}

func (s *Server) askPeers(ctx context.Context) *survey {
	peers := layout.Names(s.env.Layout().Lookups)
	if own := slices.Index(peers, s.env.Self.Name); own >= 0 {
		peers = slices.Concat(peers[own+1:], peers[:own])
	}
	heard := &survey{asked: min(len(peers), mostAsked)}
	answers := make([]*[]string, heard.asked)
	_ = host.Each(s.env.Host, heard.asked, mostAsked, func(i int) error { // silence is one of the results
		peer := peers[i*len(peers)/heard.asked] // its neighbours in the file may all share its region
		if answer, err := readyLogs.Call(ctx, s.env.Net, peer, &rpc.None{}, surveyLimit); err == nil {
			answers[i] = answer
		}
		return nil
	})
	for _, answer := range answers {
		if answer != nil {
			heard.answers = append(heard.answers, *answer)
		}
	}
	return heard
}
