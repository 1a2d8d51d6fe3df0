package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// floorVariable names the bundle whose certificate the bare handler shows.
const floorVariable = "KEYFERRY_BENCH_FLOOR"

// floor is a process on one core that answers every request over TLS and the gateway's HTTP stack with so many
// bytes, and does nothing else. It prints its address. Then, for each line that gives it a new
// length, it prints the processor time that it has used.
type floor struct {
	process *exec.Cmd
	in      io.WriteCloser
	out     io.Reader
	address string
}

func startFloor(ctx context.Context, dir string, replica *layout.Node) (*floor, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	f := &floor{process: exec.CommandContext(ctx, program)}
	f.process.Env, f.process.Stderr = append(os.Environ(), "GOMAXPROCS=1", floorVariable+"="+deploy.Bundle(dir, replica.Name)), os.Stderr
	f.in, err = f.process.StdinPipe()
	if err != nil {
		return nil, err
	}
	f.out, err = f.process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := f.process.Start(); err != nil {
		return nil, err
	}
	if _, err := fmt.Fscanln(f.out, &f.address); err != nil {
		f.stop()
		return nil, fmt.Errorf("the bare handler did not start: %w", err)
	}
	return f, nil
}

func (f *floor) stop() {
	f.in.Close()
	_ = f.process.Wait() // it has said what went wrong, if anything did
}

// measure returns the processor time that the handler used on the requests of send.
func (f *floor) measure(length int, send func(url string) error) (time.Duration, error) {
	before, err := f.tell(length)
	if err == nil {
		err = send("https://" + f.address)
	}
	if err != nil {
		return 0, err
	}
	after, err := f.tell(length)
	return after - before, err
}

func (f *floor) tell(length int) (used time.Duration, err error) {
	if _, err = fmt.Fprintln(f.in, length); err == nil {
		_, err = fmt.Fscanln(f.out, &used)
	}
	return used, err
}

// RunIfFloor is to be called first in main. In the process that a bench starts for its bare
// handler, it serves until standard input ends, and exits.
func RunIfFloor() {
	if bundle := os.Getenv(floorVariable); bundle != "" {
		if err := serveFloor(bundle); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

func serveFloor(bundle string) error {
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
	fmt.Println(listener.Addr())
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		length, err := strconv.Atoi(lines.Text())
		if err != nil {
			return err
		}
		body.Store(new(make([]byte, length)))
		fmt.Println(int64(site.OwnCPU()))
	}
	return nil
}
