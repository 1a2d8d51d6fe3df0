package load

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// The bare load times an exchange of bytes over TLS that takes no other work. Run between the same
// machines as a drill, at the same size and rate, it shows how much of a lookup's wait is the network's.

// BareServer is one that Serve runs.
type BareServer struct {
	Address string
	TLS     *tls.Config
}

// BareConfig describes one shard of the exchanges.
type BareConfig struct {
	Servers []BareServer
	Shard   Shard
	Rate    float64 // a second, by all shards together
	Bytes   int     // in each reply
	// Start, if set, is asked when to begin, once the connections are open.
	Start          func(context.Context) (time.Time, error)
	WarmUp, Length time.Duration
}

const (
	// patience is how long connecting may take, and how long replies are awaited after the last request.
	patience = 5 * time.Second
	// backlog is how many requests one connection may have unsent, and how many unanswered.
	backlog = 1 << 15
)

// RunBare sends each request, in an open loop, to a server chosen at random. Like an edge's lookups, they
// share one connection to each. The report has them as lookups.
func RunBare(ctx context.Context, c BareConfig) (_ *measure.Report, err error) {
	if !(0 < c.Rate && c.Rate <= 1e8) || c.Bytes < 1 || c.Bytes > MaxBareReply || c.Length <= 0 || len(c.Servers) == 0 {
		return nil, fmt.Errorf("it takes a server, a positive rate and length, and replies of 1 to %d bytes", MaxBareReply)
	}
	record := measure.NewRecorder(measure.Setup{Drill: "bare", Shards: c.Shard.Count}, c.Shard.Index)
	var pipes []*pipe
	for _, server := range c.Servers {
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: patience}, Config: server.TLS}
		conn, err := dialer.DialContext(ctx, "tcp", server.Address)
		if err != nil {
			return nil, fmt.Errorf("is `machine echo` running there? %w", err)
		}
		defer conn.Close()
		pipes = append(pipes, &pipe{conn, record, c.Bytes, make(chan time.Time, backlog), make(chan measure.Sample, backlog)})
	}
	var start time.Time
	if c.Start != nil {
		start, err = c.Start(ctx)
		if err != nil {
			return nil, err
		}
	}
	start, err = Anchor(start)
	if err != nil {
		return nil, err
	}
	record.Start = start.Add(c.WarmUp)
	err = c.exchange(ctx, record, pipes)
	return record.Report(), err
}

func (c *BareConfig) exchange(ctx context.Context, record *measure.Recorder, pipes []*pipe) (err error) {
	var running sync.WaitGroup
	for _, p := range pipes {
		running.Go(p.send)
		running.Go(p.receive)
	}
	stop, cancel := context.WithDeadline(ctx, record.Start.Add(c.Length))
	defer cancel()
	random := rand.New(rand.NewPCG(uint64(c.Shard.Index), 0))
	for scheduled := range Arrivals(stop, c.Rate/float64(c.Shard.Count), record.Start, c.WarmUp, random) {
		pipes[random.IntN(len(pipes))].offer(scheduled)
	}
	record.Note(func(run *measure.Run) { run.Length = time.Since(record.Start) })
	for _, p := range pipes {
		close(p.unsent)
		err = errors.Join(err, p.conn.SetDeadline(time.Now().Add(patience)))
	}
	running.Wait()
	return errors.Join(err, ctx.Err())
}

// pipe is one connection, on which replies come in the order of the requests.
type pipe struct {
	conn       net.Conn
	record     *measure.Recorder
	bytes      int
	unsent     chan time.Time
	unanswered chan measure.Sample
}

func (p *pipe) offer(scheduled time.Time) {
	select {
	case p.unsent <- scheduled:
	default:
		p.record.Add(&measure.Sample{Scheduled: scheduled, Ended: time.Now(), Timeout: time.Second, Missed: "never sent"})
	}
}

func (p *pipe) send() {
	defer close(p.unanswered)
	out, request := bufio.NewWriterSize(p.conn, 1<<16), make([]byte, requestSize)
	binary.BigEndian.PutUint32(request, uint32(p.bytes))
	for scheduled := range p.unsent {
		p.unanswered <- measure.Sample{Scheduled: scheduled, Sent: time.Now(), Timeout: time.Second}
		// If a write fails, so does the reading of its reply.
		_, _ = out.Write(request)
		if len(p.unsent) == 0 {
			_ = out.Flush()
		}
	}
}

func (p *pipe) receive() {
	in := bufio.NewReaderSize(p.conn, 1<<16)
	for sample := range p.unanswered {
		read, err := in.Discard(p.bytes)
		sample.Ended, sample.Bytes = time.Now(), uint64(read)
		if err != nil {
			sample.Missed = "no reply from " + p.conn.RemoteAddr().String()
		}
		p.record.Add(&sample)
	}
}
