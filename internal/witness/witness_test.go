package witness_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// scene is a witness, one replica that shows it a log, and one sequencer that takes its reports.
type scene struct {
	*sim.World
	t        *testing.T
	shown    *kttest.Log
	garble   bool
	reported kt.SignedRoot
	witness  *sim.Machine
	exit     error
}

func newScene(t *testing.T) *scene {
	s := &scene{World: sim.New(t, 1), t: t, shown: kttest.New(kt.Ed25519, 1, time.Hour)}
	s.shown.Advance(5, time.Second)
	add := func(r layout.Role, program sim.Program) []*layout.Node {
		self := layout.Identity{Name: string(r), Role: r, Log: "log"}
		s.Add(self).Start(program)
		return []*layout.Node{{Identity: self}}
	}
	s.Layout = &layout.Cluster{Logs: []*layout.Log{{
		Name: "log", Configuration: s.shown.Config.Encode(), Period: time.Second,
		Sequencers: add(layout.Sequencer, s.serve),
		Cells:      []*layout.Cell{{Replicas: add(layout.Replica, s.serve)}},
		Witnesses:  add(layout.Witness, witness.Run),
	}}}
	s.witness = s.Machine("witness")
	s.witness.OnExit = func(err error) { s.exit = err }
	s.expect(s.shown.Head(), false)
	return s
}

func (s *scene) serve(ctx context.Context, env *role.Env) error {
	protocol.ReplicaStatus.Handle(env.Mux, func(context.Context, *rpc.None) (*protocol.ReplicaState, error) {
		return &protocol.ReplicaState{Phase: protocol.Serving, Head: s.shown.Head()}, nil
	})
	protocol.Ask.Handle(env.Mux, func(_ context.Context, q *protocol.Question) (*protocol.Answer, error) {
		body, _, err := s.shown.Answer(string(q.Request.Op), q.Request.Body, false)
		if s.garble {
			body[len(body)-1]++
		}
		return &protocol.Answer{Body: body}, err
	})
	protocol.Report.Handle(env.Mux, func(_ context.Context, head *kt.SignedRoot) (*rpc.None, error) {
		s.reported = *head
		return &rpc.None{}, nil
	})
	return env.Host.Wait(ctx, nil, time.Hour)
}

// expect lets the witness settle, and checks what it says and reports, before and after a power cut.
func (s *scene) expect(head kt.SignedRoot, forked bool) *protocol.WitnessState {
	s.t.Helper()
	s.reported = kt.SignedRoot{}
	s.Sleep(5 * time.Second)
	said, err := protocol.WitnessStatus.Call(s.t.Context(), s.Operator.Net, "witness", &rpc.None{}, time.Second)
	s.witness.PowerCut()
	kept, unread := witness.Check(s.witness.Disk)
	if s.witness.Restart(); err != nil || unread != nil {
		s.t.Fatal(err, unread)
	}
	for _, got := range []*protocol.WitnessState{said, &kept} {
		if got.Head.Root != head.Root || s.reported.Root != head.Root || (got.Fork != nil) != forked {
			s.t.Fatalf("it holds size %d with %d bytes of evidence, and reported size %d", got.Head.Size, len(got.Fork), s.reported.Size)
		}
	}
	return said
}

func TestAWitnessNeverGoesBack(t *testing.T) {
	s := newScene(t)
	s.witness.Skew = 1000 * time.Hour
	latest := s.shown.Commit(time.Second)
	s.expect(latest, false)
	s.shown = s.shown.At(3)
	s.expect(latest, false)
}

func TestAGarbledAnswerIsNoFork(t *testing.T) {
	s := newScene(t)
	held := s.shown.Head()
	s.garble = true
	s.shown.Advance(2, time.Second)
	s.expect(held, false)
}

func TestTheEvidenceOfAForkIsKeptAndConvincesAnyone(t *testing.T) {
	for _, longer := range []int{0, 7} {
		s := newScene(t)
		honest, other := s.shown, s.shown.Fork()
		held := honest.Commit(time.Second)
		s.expect(held, false)
		other.Advance(1+longer, 2*time.Second)
		s.shown = other
		s.expect(held, true)
		honest.Advance(20, time.Second)
		s.shown = honest
		evidence := s.expect(held, true)

		stranger, _ := kt.NewVerifier(honest.Config, nil)
		if _, err := stranger.Consistency(kt.Basis{AnyAge: true}, evidence.Head, evidence.Fork); !errors.Is(err, kt.ErrFork) {
			t.Errorf("checking the evidence: %v", err)
		}
	}
}

func TestAWitnessWillNotStartWithADamagedOrForeignFolder(t *testing.T) {
	s := newScene(t)
	s.witness.Disk.FlipBit("witnessed", 200)
	if s.Sleep(time.Second); !errors.Is(s.exit, durable.ErrDamaged) {
		t.Errorf("with a flipped bit: %v", s.exit)
	}
	s.witness.Disk.FlipBit("witnessed", 200)
	s.Layout.Logs[0].Configuration = kttest.New(kt.Ed25519, 2, time.Hour).Config.Encode()
	s.witness.Restart()
	if s.Sleep(time.Second); !strings.Contains(s.exit.Error(), "another log") {
		t.Errorf("with another log's head: %v", s.exit)
	}
}
