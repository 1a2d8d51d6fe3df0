package drill

import (
	"context"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/internal/transport/peer"
	"keyferry.example/keyferry/kt"
)

// Sleepers wake in a process of their own, which yields the processors to its shard's load. So neither their work nor
// their garbage delays a lookup in the generator. The process reads a bedroom and then the final head. It then takes errands from
// its own shard's roll, and from the others' when that has none. A sleeper's own shard judges it, since that alone knows what was written.

const (
	sleepersRole = "sleepers"
	// Each of the feeders holds one loan, so together they hold a quarter as many errands as are in flight.
	feeders, loansInFlight = 4, 16
	// Scouts look for rolls that are falling behind. Such a roll answers slowly, so they take several loans' worth at a time.
	scouts, loansPerScout = 2, 4
	// tellingPause lets outcomes share a call. A feeder that finds no work waits idlePause for each shard.
	tellingPause, idlePause = 10 * time.Millisecond, 20 * time.Millisecond
	retellingPause          = time.Second // follows a call that failed
	// These bound one try of a call to another shard.
	borrowLimit, tellingLimit = 3 * time.Second, 20 * time.Second
)

// bedroom is all that the process is told beforehand.
type bedroom struct {
	Dir      string
	Access   site.Access
	Rolls    []string // the addresses of the shards that share their sleepers
	Own      int      // an index into Rolls
	InFlight int
	Patience time.Duration
	Profile  string // if set, the file for a CPU profile of the wave
	// SharedBudget is that of the Setting.
	SharedBudget bool
}

// outcome says that an errand was done, has failed, or was refused and goes on.
type outcome struct {
	Sleeper int
	Step    sleeperStep
	Bytes   uint64         // so far
	State   []byte         // once it has proved its head
	Report  *client.Report // once it has closed
	Failure string
	Refusal string
}

// outcomes is what one process tells one shard at a time.
type outcomes struct {
	Name message
	All  []outcome
	CPU  time.Duration // that the process has used since it last told any shard
}

// RunIfSleepers is to be called early in main. In the process that a wave starts for its sleepers,
// it runs them and exits.
func RunIfSleepers() { site.RunIfChild(sleepersRole, runSleepers) }

func runSleepers(shard site.Talk) error {
	m := new(morning)
	if err := shard.Decode(&m.bedroom); err != nil {
		return err
	}
	if err := m.connect(); err != nil {
		return err
	}
	if len(m.Rolls) > 1 { // or nobody else could do what it leaves
		go m.hands.watch()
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
	m.began = time.Now()
	go collectEarly(context.Background(), 0)
	go m.work(context.Background(), m.run)
	return shard.Decode(new(bool)) // which ends when the shard hangs up
}

// morning is the sleepers' return to a sealed log.
type morning struct {
	bedroom
	template *client.Client
	final    kt.SignedRoot
	began    time.Time
	toldCPU  atomic.Int64 // the processor time that has been accounted for
	messages atomic.Uint64
	hands    hands
}

func (m *morning) newMessage() message { return message{m.Own, m.messages.Add(1)} }

// lender is one shard's roll, as the process sees it.
type lender struct {
	address    string
	own        bool
	unlent     atomic.Int64 // as of its last loan
	unanswered atomic.Int64 // requests that are being repeated
	untold     chan outcome
	done       atomic.Bool
}

// call fails only for another shard.
func (l *lender) call(ctx context.Context, path string, limit time.Duration, question, answer any) (ok bool) {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if !l.own {
		return callGob(limited, l.address, path, question, answer) == nil
	}
	err := callGob(ctx, l.address, path, question, answer)
	if err != nil && ctx.Err() == nil {
		log.Fatal("the sleepers' process: ", err)
	}
	return err == nil
}

// insist repeats a call until it is answered, or ctx ends.
func (l *lender) insist(ctx context.Context, path string, question, answer any) (ok bool) {
	for !l.call(ctx, path, tellingLimit, question, answer) {
		if host.Sleep(ctx, host.OS{}, retellingPause) != nil {
			return false
		}
	}
	return true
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

// work has run do errands, InFlight at a time, until ctx ends.
func (m *morning) work(ctx context.Context, run func(_ context.Context, _ errand, tell func(outcome))) {
	m.toldCPU.Store(int64(host.ProcessorTime()))
	var running sync.WaitGroup
	defer running.Wait()
	lenders, tasks := make([]*lender, len(m.Rolls)), make(chan func())
	for i, address := range m.Rolls {
		lenders[i] = &lender{address: address, own: i == m.Own, untold: make(chan outcome, 2*m.InFlight)}
		running.Go(func() { m.tell(ctx, lenders[i]) })
	}
	for range m.InFlight {
		running.Go(func() {
			for task := range tasks {
				task()
			}
		})
	}
	defer close(tasks)
	b := &borrower{morning: m, own: lenders[m.Own], others: slices.Delete(slices.Clone(lenders), m.Own, m.Own+1)}
	b.start = func(l *lender, e errand) {
		tasks <- func() {
			defer m.hands.held.Add(-1)
			run(ctx, e, func(o outcome) { l.untold <- o })
		}
	}
	defer b.tasks.Wait()
	for range feeders {
		b.tasks.Go(func() { b.feed(ctx) })
	}
	for range scouts {
		b.tasks.Go(func() { b.scout(ctx) })
	}
}

// tell passes outcomes on to their shard, and repeats a call that fails, since nobody else can judge them.
func (m *morning) tell(ctx context.Context, l *lender) {
	for ctx.Err() == nil {
		told := outcomes{Name: m.newMessage()}
		select {
		case o := <-l.untold:
			told.All = append(told.All, o)
		case <-ctx.Done():
			return
		}
		for range len(l.untold) {
			told.All = append(told.All, <-l.untold)
		}
		used := host.ProcessorTime()
		told.CPU = used - time.Duration(m.toldCPU.Swap(int64(used)))
		l.insist(ctx, settlePath, &told, new(bool))
		_ = host.Sleep(ctx, host.OS{}, tellingPause) // if ctx has ended, so does the loop
	}
}

// errEarlyHead is what a server gives that has yet to hear of the seal.
var errEarlyHead = &client.RefusedError{Err: api.Errorf(api.Behind, "the head is not yet the final one")}

// run does an errand, and repeats its call until that is not refused.
func (m *morning) run(ctx context.Context, e errand, tell func(outcome)) {
	refused := func(err error) { tell(outcome{Sleeper: e.Sleeper, Step: e.Step, Refusal: err.Error()}) }
	o, meter := outcome{Sleeper: e.Sleeper, Step: e.Step}, &phone.Meter{LastMile: true, Refused: refused}
	if !m.SharedBudget {
		ctx = peer.WithOwnBudget(ctx)
	}
	sleeper, err := m.template.Restore(e.State)
	if err == nil {
		err = phone.Persist(ctx, m.began.Add(m.Patience), func() error {
			err := m.take(meter.On(ctx), sleeper, &o)
			if err != nil {
				refused(err)
			}
			return err
		})
	}
	if o.Bytes = e.Bytes + meter.Bytes.Load(); err != nil {
		o.Failure = err.Error()
	}
	tell(o)
}

// take tries a sleeper's step, and notes in o what comes of it.
func (m *morning) take(ctx context.Context, sleeper *client.Client, o *outcome) error {
	if o.Step == closing {
		report, err := sleeper.Monitor(ctx)
		for i := range report.Logs {
			report.Logs[i].Uncompared = nil // an error cannot be encoded
		}
		o.Report = &report
		return err
	}
	head, err := sleeper.Refresh(ctx, 0)
	switch {
	case err != nil:
		return err
	case head.Size < m.final.Size && !head.Sealed:
		return errEarlyHead
	}
	o.State = sleeper.Export()
	return dormant.CheckFinal(&head, m.final)
}
