package gateway

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/pipeline"
)

// proveFor is a backend that computes for some time, and answers with 4 kB that do not compress.
func proveFor(work time.Duration) Backend {
	proof := make([]byte, 4<<10)
	rand.NewChaCha8([32]byte{}).Read(proof)
	return func(_ context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		for began := time.Now(); time.Since(began) < work; {
		}
		return api.Reply{Body: append(out, proof...)}, nil
	}
}

// distance puts a relay before the rig that delays all bytes, and returns the count of its reads.
func (r *rig) distance(oneWay time.Duration) *atomic.Int64 {
	listener, server, reads := must(net.Listen("tcp", "127.0.0.1:0")), r.address, new(atomic.Int64)
	r.Cleanup(func() { listener.Close() })
	r.address = listener.Addr().String()
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far := must(net.Dial("tcp", server))
			go delay(near, far, oneWay, reads)
			go delay(far, near, oneWay, reads)
		}
	}()
	return reads
}

func delay(from, to net.Conn, by time.Duration, reads *atomic.Int64) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	packets := make(chan packet, 1<<12)
	defer close(packets)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			to.Write(p.bytes)
		}
	}()
	buffer := make([]byte, 60000)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		reads.Add(1)
		packets <- packet{time.Now().Add(by), bytes.Clone(buffer[:n])}
	}
}

// BenchmarkPipelinePackets sends searches at random times to a server 2 ms away, and reports the
// packets of both directions for each search, and its wait.
func BenchmarkPipelinePackets(b *testing.B) {
	for _, rate := range []float64{550, 1100, 5000} {
		for _, gather := range []time.Duration{time.Nanosecond, 2 * time.Millisecond, 4 * time.Millisecond, 8 * time.Millisecond} {
			b.Run(fmt.Sprintf("rate=%v/gather=%v", rate, gather), func(b *testing.B) {
				r := newRig(b, 1<<30, proveFor(60*time.Microsecond))
				packets := r.distance(time.Millisecond)
				transport := pipeline.New(pipeline.Options{Roots: r.credentials.Roots(), Gather: gather})
				defer transport.Close()
				r.transport = transport
				waits := r.searchAtRandom(b.N, rate)
				b.ReportMetric(float64(packets.Load())/float64(b.N), "packets")
				b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

// searchAtRandom returns the searches' waits, in order of length.
func (r *rig) searchAtRandom(n int, rate float64) []time.Duration {
	q, random := api.Request{Op: api.OpSearch, Token: r.minter.Lookup(time.Hour, 0)}, rand.New(rand.NewPCG(1, 1))
	must(r.send(q))
	var searches sync.WaitGroup
	waits, next := make([]time.Duration, n), time.Now()
	for i := range waits {
		next = next.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(next))
		searches.Go(func() {
			began := time.Now()
			must(r.transport.RoundTrip(r.Context(), "https://"+r.address, &q))
			waits[i] = time.Since(began)
		})
	}
	searches.Wait()
	slices.Sort(waits)
	return waits
}

// BenchmarkPipelineLimit keeps 256 searches in progress from one transport, with one token or a new one for each.
func BenchmarkPipelineLimit(b *testing.B) {
	for _, tokens := range []string{"one", "new"} {
		b.Run("tokens="+tokens, func(b *testing.B) {
			r := newRig(b, 1<<30, proveFor(0)).piped(true)
			minted := slices.Repeat([]string{r.minter.Lookup(time.Hour, 0)}, b.N)
			for i := 0; i < b.N && tokens == "new"; i++ {
				minted[i] = r.minter.Owner(fmt.Append(nil, i), time.Hour)
			}
			var next, refused atomic.Int64
			var callers sync.WaitGroup
			b.ReportAllocs()
			b.ResetTimer()
			for range 256 {
				callers.Go(func() {
					for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
						if _, err := r.transport.RoundTrip(b.Context(), "https://"+r.address, &api.Request{Op: api.OpSearch, Token: minted[i-1]}); err != nil {
							refused.Add(1)
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(refused.Load()), "refused")
		})
	}
}
