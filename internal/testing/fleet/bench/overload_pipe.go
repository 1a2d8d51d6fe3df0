package bench

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
)

// The kinds of frame on a pipeline.
const helloFrame, requestFrame, answerFrame, refusalFrame = 0, 1, 2, 3

// rawPipe floods a pipeline with no task for each search. Package pipeline would stall under five times
// a replica's capacity, and its bursts would be measured in place of the replica.
type rawPipe struct {
	*target
	protocol string
	searches [][]byte
}

func (t *target) newRawPipe(protocol, token string) *rawPipe {
	p := &rawPipe{target: t, protocol: protocol}
	for account := range longAccount {
		search := api.PipedRequest{Op: api.OpSearch, Body: t.search(account).Body, Token: []byte(token), Nonce: api.TimeNonce(time.Now())}
		p.searches = append(p.searches, search.Append(nil))
	}
	return p
}

func appendFrame(out []byte, kind byte, call int, payload []byte) []byte {
	out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, uint32(len(payload))), uint32(call))
	return append(append(out, kind), payload...)
}

// promptAnswer is the target for a lookup's wait.
const promptAnswer = 25 * time.Millisecond

// answers counts those that came within patience of when they were due, and within promptAnswer.
type answers struct{ inTime, prompt int }

// progress is what a pipeline's reader tells its writer.
type progress struct{ endings, window atomic.Int64 }

// run sends searches for a time, and returns how many it sent in a second. It keeps to a rate, or if that is zero, to a number
// in flight. Like an edge, it keeps to any window by shedding the oldest searches. With no connection, nothing is answered.
func (p *rawPipe) run(ctx context.Context, rate float64, inFlight int, d time.Duration) (sent float64, got answers) {
	c, err := p.dial(ctx, p.protocol)
	if err != nil {
		return 0, got
	}
	defer c.NetConn().Close()
	began, heard, counted := time.Now(), new(progress), make(chan answers)
	_ = c.SetDeadline(began.Add(d)) // it ends both the reading and the writing
	go func() { counted <- countAnswers(bufio.NewReaderSize(c, 1<<20), rate, began, heard) }()
	out, next, calls := appendFrame(nil, helloFrame, 0, []byte(api.OpSearch)), 0, 0
	for err == nil && time.Since(began) < d {
		endings := int(heard.endings.Load())
		due := max(int(rate*time.Since(began).Seconds()), endings+inFlight)
		if window := int(heard.window.Load()); window > 0 && rate > 0 {
			next = max(next, due-max(window+endings-calls, 0))
		}
		for ; next < due; next, calls = next+1, calls+1 {
			out = appendFrame(out, requestFrame, next, p.searches[next%len(p.searches)])
		}
		_, err = c.Write(out)
		out = out[:0]
		time.Sleep(time.Millisecond)
	}
	return float64(calls) / d.Seconds(), <-counted
}

// countAnswers reads until the connection fails.
func countAnswers(in *bufio.Reader, rate float64, began time.Time, heard *progress) (got answers) {
	var header [9]byte
	for {
		_, errHeader := io.ReadFull(in, header[:])
		length, call, kind := int(binary.BigEndian.Uint32(header[:])), binary.BigEndian.Uint32(header[4:]), header[8]
		lead, _ := in.Peek(min(length, 3)) // a failure shows below
		window, _ := api.CutGrant(lead)
		if _, errBody := in.Discard(length); errors.Join(errHeader, errBody) != nil {
			return got
		}
		if kind == answerFrame || kind == refusalFrame {
			heard.endings.Add(1)
		}
		if kind != answerFrame {
			continue
		}
		heard.window.Store(int64(window))
		waited := time.Since(began).Seconds() - float64(call)/rate
		if waited < patience.Seconds() || rate == 0 {
			got.inTime++
		}
		if waited < promptAnswer.Seconds() {
			got.prompt++
		}
	}
}
