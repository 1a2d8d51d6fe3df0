package bench

import (
	"crypto/tls"
	"errors"
	"log"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

const floorRole = "floor"

// floor is a process on one core that answers every request over TLS and the gateway's HTTP stack with so many
// bytes, and does nothing else. Given a node's bundle, it tells its address. Then, for each new length,
// it tells the processor time that it has used.
type floor struct {
	*site.Child
	address string
}

// measure returns the processor time that the handler used on the requests of send.
func (f *floor) measure(length int, send func(url string) error) (time.Duration, error) {
	var before, after time.Duration
	if err := f.Ask(length, &before); err != nil {
		return 0, err
	}
	err := errors.Join(send("https://"+f.address), f.Ask(length, &after))
	return after - before, err
}

// RunIfFloor is to be called first in main. In the process that a bench starts for its bare
// handler, it serves until standard input ends, and exits.
func RunIfFloor() { site.RunIfChild(floorRole, serveFloor) }

func serveFloor(bench site.Talk) error {
	runtime.GOMAXPROCS(1)
	var bundle string
	if err := bench.Decode(&bundle); err != nil {
		return err
	}
	folder, err := deploy.Open(bundle)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		Certificates: []tls.Certificate{*folder.WebCertificate()}, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	})
	if err != nil {
		return err
	}
	var body atomic.Pointer[[]byte]
	server := &fasthttp.Server{
		WriteBufferSize: 64 << 10, NoDefaultServerHeader: true, NoDefaultDate: true,
		Handler: func(exchange *fasthttp.RequestCtx) {
			exchange.SetContentType(api.ContentType)
			exchange.Response.SetBodyRaw(*body.Load())
		},
	}
	go func() { log.Fatal(server.Serve(listener)) }()
	var length int
	for err = bench.Ask(listener.Addr().String(), &length); err == nil; err = bench.Ask(host.ProcessorTime(), &length) {
		body.Store(new(make([]byte, length)))
	}
	return err
}
