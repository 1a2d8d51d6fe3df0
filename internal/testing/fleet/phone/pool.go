package phone

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// Demand is requests a second. It sets how many connections are kept, and how many there may be:
// without a limit, slow answers bring handshakes, which make the answers slower still.
type Demand struct {
	Lookups, Updates float64
	// Sleepers is instead how many close a log at a time.
	Sleepers float64
}

// lane keeps slow requests from taking the connections that quick ones need.
type lane int

const (
	lookupLane lane = iota
	batchLane
	updateLane
	lanes
)

func laneOf(op api.Op) lane {
	switch op {
	case api.OpSearch, api.OpHead:
		return lookupLane
	case api.OpUpdate:
		return updateLane
	}
	return batchLane
}

const (
	// lookupWait is the average wait up to which lookups find a free connection.
	lookupWait = 50 * time.Millisecond
	// answerLimit is far longer than a phone waits, since giving up costs the connection.
	answerLimit = 20 * time.Second
	unplanned   = 1024
)

// queueLimits is how long a request waits for a connection, by lane.
var queueLimits = [lanes]time.Duration{250 * time.Millisecond, 5 * time.Second, 5 * time.Second}

// connections returns how many a lane usually needs, and how many it may have.
func (d Demand) connections(l lane) (usual, most int) {
	switch {
	case d == Demand{}:
		return 0, unplanned
	case d.Sleepers > 0:
		return 0, 16 + int(d.Sleepers)
	case l == lookupLane:
		most = 16 + int((d.Lookups+d.Updates)*lookupWait.Seconds())
		return most, most
	case l == updateLane: // an update takes up to an epoch, and several if it meets the move
		return 1 + int(1.5*d.Updates), 32 + int(6*d.Updates)
	}
	return 2 + int(d.Updates/4), 128 + int(4*d.Updates) // a device in ten seconds of monitoring for every other update
}

type poolID struct {
	url string
	lane
}

func (t *Transport) pool(url string, l lane) *fasthttp.HostClient {
	pool, ok := t.pools.Load(poolID{url, l})
	if !ok {
		_, most := t.Demand.connections(l)
		pool, _ = t.pools.LoadOrStore(poolID{url, l}, &fasthttp.HostClient{
			Addr: strings.TrimPrefix(url, "https://"), IsTLS: true,
			TLSConfig: &tls.Config{RootCAs: t.Roots, MinVersion: tls.VersionTLS13, ClientSessionCache: tls.NewLRUClientSessionCache(1)},
			MaxConns:  most, MaxConnWaitTimeout: queueLimits[l], ReadTimeout: answerLimit, WriteTimeout: answerLimit,
			MaxIdleConnDuration: 4 * time.Minute, // less than a replica's
			MaxResponseBodySize: api.MaxReply, NoDefaultUserAgentHeader: true, DisablePathNormalizing: true,
			RetryIfErr: func(_ *fasthttp.Request, _ int, err error) (resetTimeout, again bool) {
				return false, l != updateLane && wasClosed(err) // whether to repeat an update is for the client to decide
			},
		})
	}
	return pool.(*fasthttp.HostClient)
}

func wasClosed(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// Connect opens the connections that a server usually needs, or only a few if it is a spare.
func (t *Transport) Connect(url string, spare bool) (err error) {
	for l := range lanes {
		usual, _ := t.Demand.connections(l)
		if spare || t.pipes != nil {
			usual = min(usual, 2)
		}
		err = cmp.Or(err, t.open(url, t.pool(url, l), usual))
	}
	return err
}

// open holds n connections at once. Each makes a request, or the replica would soon drop it.
func (t *Transport) open(url string, pool *fasthttp.HostClient, n int) error {
	var (
		post     fasthttp.Request
		response fasthttp.Response
	)
	t.describe(&post, url, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
	for range n {
		held, err := pool.AcquireConn(answerLimit, false)
		if err != nil {
			return err
		}
		conn := held.Conn()
		if err = conn.SetDeadline(time.Now().Add(answerLimit)); err == nil {
			_, err = post.WriteTo(conn)
		}
		if err == nil {
			err = response.Read(bufio.NewReader(conn))
		}
		if err != nil {
			pool.CloseConn(held)
			return err
		}
		defer pool.ReleaseConn(held)
	}
	return nil
}

// Close ends the pipelines for good.
func (t *Transport) Close() {
	if t.pipes != nil {
		t.pipes.Close()
	}
}

// HangUp closes the HTTP connections that are idle.
func (t *Transport) HangUp() {
	for _, pool := range t.pools.Range {
		pool.(*fasthttp.HostClient).CloseIdleConnections()
	}
}
