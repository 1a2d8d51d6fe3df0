package drill

import (
	"context"
	"encoding/gob"
	"log"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
)

// A shard's sleepers wake in a process of their own, which yields the processors to the shard's load.
// So neither their work nor their garbage delays a lookup in the generator. The process reads a
// bedroom and then the final head, and writes an outcome for each step of each sleeper. The shard
// judges those, since it alone knows what was written.

const sleepersRole = "sleepers"

// bedroom is all that the process is told beforehand.
type bedroom struct {
	Dir      string
	Access   site.Access
	States   [][]byte
	InFlight int
	Patience time.Duration
	Profile  string // if set, the file for a CPU profile of the wave
}

// outcome says that a sleeper has proved its head, has closed, or has failed.
type outcome struct {
	Sleeper int
	Report  *client.Report // once it has closed
	Failure string
	After   time.Duration // the return
	Bytes   uint64        // so far
	// Refusals counts the calls that it had to repeat, and Refusal is why the last one was.
	Refusals int
	Refusal  string
	CPU      time.Duration // of the process, since the return
}

// RunIfSleepers is to be called early in main. In the process that a wave starts for its sleepers,
// it runs them and exits.
func RunIfSleepers() { site.RunIfChild(sleepersRole, runSleepers) }

func runSleepers(shard site.Talk) error {
	m := &morning{outcomes: shard.Encoder}
	if err := shard.Decode(&m.bedroom); err != nil {
		return err
	}
	if err := m.connect(); err != nil {
		return err
	}
	if err := shard.Ask(true, &m.final); err != nil {
		return err
	}
	if m.Profile != "" {
		file, err := os.Create(m.Profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	go collectEarly(context.Background())
	go m.wake(context.Background())
	return shard.Decode(new(bool)) // which ends when the shard hangs up
}

// morning is the sleepers' return to a sealed log.
type morning struct {
	bedroom
	template *client.Client
	final    kt.SignedRoot
	began    time.Time
	idle     time.Duration // the processor time used before

	mu       sync.Mutex
	outcomes *gob.Encoder
}

type sleeper struct {
	outcome
	phone *client.Client
}

func (m *morning) connect() error {
	edge, err := site.Reach(m.Dir, m.Access)
	if err != nil {
		return err
	}
	options := edge.LookupOptions()
	options.Moved = nil
	m.template, err = client.New(options)
	return err
}

// wake brings every sleeper back now. Each asks first for the final head and then catches up, so
// an edge that serves them in order makes all the first requests before any of the second.
func (m *morning) wake(ctx context.Context) {
	m.began, m.idle = time.Now(), site.OwnCPU()
	awake := make([]sleeper, len(m.States))
	for _, step := range []func(context.Context, *sleeper) error{m.prove, m.close} {
		_ = host.Each(host.OS{}, len(awake), m.InFlight, func(i int) error { // each failure is in an outcome
			if s := &awake[i]; s.Failure == "" {
				s.Sleeper = i
				m.tell(s, step(ctx, s))
			}
			return nil
		})
	}
}

func (m *morning) tell(s *sleeper, failure error) {
	if failure != nil {
		s.Failure, s.phone = failure.Error(), nil
	}
	s.After, s.CPU = time.Since(m.began), site.OwnCPU()-m.idle
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.outcomes.Encode(&s.outcome); err != nil {
		log.Fatal("the sleepers' process: ", err)
	}
	s.Report, s.Refusals, s.Refusal = nil, 0, ""
}

// ask makes one of a sleeper's calls until it is not refused, and counts its bytes.
func (m *morning) ask(ctx context.Context, s *sleeper, call func(context.Context) error) error {
	meter := &phone.Meter{LastMile: true}
	defer func() { s.Bytes += meter.Bytes.Load() }()
	return phone.Persist(ctx, m.began.Add(m.Patience), func() error {
		err := call(meter.On(ctx))
		if err != nil {
			s.Refusals, s.Refusal = s.Refusals+1, err.Error()
		}
		return err
	})
}

// errEarlyHead is what a server gives that has yet to hear of the seal.
var errEarlyHead = &client.RefusedError{Err: api.Errorf(api.Behind, "the head is not yet the final one")}

func (m *morning) prove(ctx context.Context, s *sleeper) (err error) {
	s.phone, err = m.template.Restore(m.States[s.Sleeper])
	if err != nil {
		return err
	}
	m.States[s.Sleeper] = nil
	return m.ask(ctx, s, func(ctx context.Context) error {
		head, err := s.phone.Refresh(ctx, 0)
		switch {
		case err != nil:
			return err
		case head.Size < m.final.Size && !head.Sealed:
			return errEarlyHead
		}
		return dormant.CheckFinal(&head, m.final)
	})
}

func (m *morning) close(ctx context.Context, s *sleeper) error {
	var report client.Report
	err := m.ask(ctx, s, func(ctx context.Context) (err error) {
		report, err = s.phone.Monitor(ctx)
		return err
	})
	for i := range report.Logs {
		report.Logs[i].Uncompared = nil // an error cannot be encoded
	}
	s.Report, s.phone = &report, nil
	return err
}
