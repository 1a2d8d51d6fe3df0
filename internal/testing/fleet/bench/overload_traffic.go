package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/kt"
)

// patience is how long a caller waits. A later answer does not count.
const patience = 2 * time.Second

// edgeRate is that of a token which the replica's capacity limits first.
const edgeRate = 1e8

var tokensMinted atomic.Int64

// newToken returns a lookup token that is like no other. A rate of zero is the default.
func (t *target) newToken(rate float64) string {
	return t.site.Minter().Lookup(time.Hour+time.Duration(tokensMinted.Add(1))*time.Minute, rate)
}

func (t *target) search(account int) api.Request {
	return api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Last: t.size, Label: label(account)}.Encode(), Nonce: api.TimeNonce(time.Now())}
}

func (t *target) anySearch() api.Request { return t.search(rand.N(longAccount)) }

// post returns the bytes of a request.
func post(q api.Request, token string) []byte {
	return append(postHeader(q, token, len(q.Body)), q.Body...)
}

func postHeader(q api.Request, token string, length int) []byte {
	return fmt.Appendf(nil, "POST %s%s HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer %s\r\n%s: %d\r\nContent-Length: %d\r\n\r\n",
		api.PathPrefix, q.Op, token, api.HeaderMinSize, q.MinSize, length)
}

// conn is an HTTP connection with nothing between the caller and TLS, so that a load is cheap to make.
type conn struct {
	*tls.Conn
	in *bufio.Reader
}

func (t *target) dial(ctx context.Context, protocols ...string) (*conn, error) {
	config := &tls.Config{RootCAs: t.site.Credentials().Roots(), NextProtos: protocols}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: patience, KeepAlive: -1}, Config: config}
	c, err := dialer.DialContext(ctx, "tcp", t.address)
	if err != nil {
		return nil, err
	}
	return &conn{c.(*tls.Conn), bufio.NewReader(c)}, nil
}

// exchange returns an *api.Error for a refusal, after which the connection is still good.
func (c *conn) exchange(request []byte, use func(body []byte)) error {
	_ = c.SetDeadline(time.Now().Add(patience)) // the write reports a closed connection
	if _, err := c.Write(request); err != nil {
		return err
	}
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	if err := response.Read(c.in); err != nil {
		return err
	}
	if response.StatusCode() != fasthttp.StatusOK {
		return api.ParseRefusal(response.StatusCode(), response.Body())
	}
	if use != nil {
		use(response.Body())
	}
	return nil
}

// once makes a request on a connection of its own.
func (t *target) once(ctx context.Context, request []byte) error {
	c, err := t.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.exchange(request, nil)
}

// pool is open connections. It replaces one that has failed when that is next wanted.
type pool struct {
	*target
	idle chan *conn
}

func (t *target) newPool(ctx context.Context, size int) (*pool, error) {
	p := &pool{t, make(chan *conn, size)}
	return p, host.Each(host.OS{}, size, 16, func(int) error {
		c, err := t.dial(ctx)
		p.idle <- c
		return err
	})
}

// send waits for an idle connection.
func (p *pool) send(ctx context.Context, request []byte, use func(body []byte)) (err error) {
	c := <-p.idle
	defer func() { p.idle <- c }()
	if c == nil {
		c, err = p.dial(ctx)
	}
	if err != nil {
		return err
	}
	err = c.exchange(request, use)
	if err != nil && !errors.As(err, new(*api.Error)) {
		c.Close()
		c = nil
	}
	return err
}

func (p *pool) close() {
	for range cap(p.idle) {
		if c := <-p.idle; c != nil {
			c.Close()
		}
	}
}

// tally is what became of some requests.
type tally struct {
	mu             sync.Mutex
	waits          measure.Histogram
	due, sent      int
	answered, late int // late ones were answered after the load had ended
}

func (y *tally) missed() float64 { return 1 - float64(y.answered)/float64(y.due) }

func (y *tally) p99() float64 { return y.waits.Millis(0.99) }

// offer makes calls at a steady rate, whatever becomes of them, and times each from when it was due.
// One that is due while maxInFlight are under way is missed.
func offer(ctx context.Context, rate float64, d time.Duration, maxInFlight int, call func() error) *tally {
	var (
		y        tally
		calls    sync.WaitGroup
		inFlight atomic.Int64
	)
	began := time.Now()
	for ; y.due < int(rate*d.Seconds()) && ctx.Err() == nil; y.due++ {
		due := began.Add(time.Duration(float64(y.due) / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		if inFlight.Load() >= int64(maxInFlight) {
			continue
		}
		y.sent++
		inFlight.Add(1)
		calls.Go(func() {
			defer inFlight.Add(-1)
			if call() == nil {
				y.note(time.Since(due), time.Since(began) > d)
			}
		})
	}
	calls.Wait()
	return &y
}

func (y *tally) note(wait time.Duration, late bool) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.waits.Add(wait)
	y.answered++
	if late {
		y.late++
	}
}

// capacity returns the answers a second to callers who each ask again as soon as they are answered.
func capacity(callers int, d time.Duration, call func() error) float64 {
	var answered atomic.Int64
	began := time.Now()
	_ = host.Each(host.OS{}, callers, callers, func(int) error { // failures only go uncounted
		for time.Since(began) < d {
			if call() == nil {
				answered.Add(1)
			}
		}
		return nil
	})
	return float64(answered.Load()) / time.Since(began).Seconds()
}
