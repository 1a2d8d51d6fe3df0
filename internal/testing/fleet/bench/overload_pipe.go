package bench

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"keyferry.example/keyferry/api"
)

// The kinds of frame on a pipeline.
const helloFrame, requestFrame, answerFrame, refusalFrame = 0, 1, 2, 3

// rawPipe floods a pipeline with no task for each search. Package pipeline would stall under five times
// a replica's capacity, and its bursts would be measured in place of the replica.
type rawPipe struct {
	*target
	searches [][]byte
}

func (t *target) newRawPipe() *rawPipe {
	p, token := &rawPipe{target: t}, []byte(t.newToken(edgeRate))
	for account := range longAccount {
		search := api.PipedRequest{Op: api.OpSearch, Body: t.search(account).Body, Token: token, Nonce: api.TimeNonce(time.Now())}
		p.searches = append(p.searches, search.Append(nil))
	}
	return p
}

func appendFrame(out []byte, kind byte, call int, payload []byte) []byte {
	out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, uint32(len(payload))), uint32(call))
	return append(append(out, kind), payload...)
}

// run sends searches for a time, and returns how many were sent and answered in a second. It keeps to
// a rate, or if that is zero, to a number in flight. With no connection, nothing is answered.
func (p *rawPipe) run(ctx context.Context, rate float64, inFlight int, d time.Duration) (sent, answered float64) {
	c, err := p.dial(ctx, api.PipelineProtocol)
	if err != nil {
		return 0, 0
	}
	defer c.NetConn().Close()
	began, ended, answers := time.Now(), make(chan struct{}, inFlight), make(chan int)
	_ = c.SetDeadline(began.Add(d)) // it ends both the reading and the writing
	go func() { answers <- countAnswers(bufio.NewReaderSize(c, 1<<20), rate, began, ended) }()
	out, calls, endings := appendFrame(nil, helloFrame, 0, []byte(api.OpSearch)), 0, 0
	for err == nil && time.Since(began) < d {
		for ; len(ended) > 0; endings++ {
			<-ended
		}
		due := max(int(rate*time.Since(began).Seconds()), endings+inFlight)
		for ; calls < due; calls++ {
			out = appendFrame(out, requestFrame, calls, p.searches[calls%len(p.searches)])
		}
		_, err = c.Write(out)
		out = out[:0]
		time.Sleep(time.Millisecond)
	}
	return float64(calls) / d.Seconds(), float64(<-answers) / d.Seconds()
}

// countAnswers reads until the connection fails, and counts those that came within patience.
func countAnswers(in *bufio.Reader, rate float64, began time.Time, ended chan<- struct{}) (answered int) {
	var header [9]byte
	for {
		_, errHeader := io.ReadFull(in, header[:])
		_, errBody := in.Discard(int(binary.BigEndian.Uint32(header[:])))
		if errors.Join(errHeader, errBody) != nil {
			return answered
		}
		call, kind := binary.BigEndian.Uint32(header[4:]), header[8]
		if kind == answerFrame && (rate == 0 || time.Since(began).Seconds()-float64(call)/rate < patience.Seconds()) {
			answered++
		}
		if rate == 0 && (kind == answerFrame || kind == refusalFrame) {
			ended <- struct{}{}
		}
	}
}
