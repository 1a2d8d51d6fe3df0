package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/benchsize"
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

// mixed is proveFor, except that one search in eight also waits to hear of the fence, as in a move, and an update for its head.
func mixed(work time.Duration) Backend {
	prove := proveFor(work)
	return func(ctx context.Context, q *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		if q.Op == api.OpUpdate {
			_ = host.Sleep(ctx, host.OS{}, rand.N(time.Second)) // only the benchmark's end stops it
		} else if rand.N(8) == 0 {
			_ = host.Sleep(ctx, host.OS{}, 3*time.Millisecond)
		}
		return prove(ctx, q, pass, out)
	}
}

// distance puts a relay before the rig that delays all bytes. It returns the count of the
// segments that the rig has sent and received, and of those that were not bare acknowledgements.
func (r *rig) distance(oneWay time.Duration) (segments func() (all, full uint32)) {
	listener, server, sockets := must(net.Listen("tcp", "127.0.0.1:0")), r.address, new(sync.Map)
	r.Cleanup(func() { listener.Close() })
	r.address = listener.Addr().String()
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far := must(net.Dial("tcp", server))
			sockets.Store(must(far.(*net.TCPConn).SyscallConn()), nil)
			go delay(near, far, oneWay)
			go delay(far, near, oneWay)
		}
	}()
	return func() (all, full uint32) {
		for socket := range sockets.Range {
			socket.(syscall.RawConn).Control(func(fd uintptr) {
				info := must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
				all, full = all+info.Segs_in+info.Segs_out, full+info.Data_segs_in+info.Data_segs_out
			})
		}
		return all, full
	}
}

func delay(from, to net.Conn, by time.Duration) {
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
		packets <- packet{time.Now().Add(by), bytes.Clone(buffer[:n])}
	}
}

// BenchmarkPipelinePackets has 32 edges send searches at random times to a server about a millisecond away, with an update for every 25.
// The server takes itself to have eight cores, of which some share is busy. The rate is each edge's.
// It reports the packets of both directions for each search, those of them that are bare acknowledgements, and the searches' waits.
func BenchmarkPipelinePackets(b *testing.B) {
	const edges, cores = 32, 8
	for _, rate := range []float64{50, 130, 400, 1000}[:benchsize.Of(4, 1)] {
		for _, percent := range []int{5, 25, 60} {
			b.Run(fmt.Sprintf("rate=%v/busy=%d", rate, percent), func(b *testing.B) {
				r, began := newRigOf(b, host.OS{}, cores, 1<<30, mixed(20*time.Microsecond)), time.Now()
				r.pipes.Advisor.Used = func() time.Duration { return time.Since(began) * time.Duration(cores*percent) / 100 }
				segments, transports := r.distance(500*time.Microsecond), make([]api.Transport, edges)
				for i := range transports {
					transport := pipeline.New(pipeline.Options{Roots: r.credentials.Roots()})
					defer transport.Close()
					transports[i] = transport
				}
				r.searchAtRandom(transports, benchsize.Of(int(3*edges*rate), 0), edges*rate) // which opens the connections, and settles the advice
				all, full := segments()
				waits := r.searchAtRandom(transports, b.N, edges*rate)
				allAfter, fullAfter := segments()
				b.ReportMetric(float64(allAfter-all)/float64(b.N), "packets")
				b.ReportMetric(float64(allAfter-all-(fullAfter-full))/float64(b.N), "bare")
				b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

// searchAtRandom returns the searches' waits, in order of length.
func (r *rig) searchAtRandom(transports []api.Transport, n int, rate float64) []time.Duration {
	q, random := api.Request{Op: api.OpSearch, Token: r.minter.Lookup(time.Hour, 0)}, rand.New(rand.NewPCG(1, 1))
	var searches sync.WaitGroup
	waits, next := make([]time.Duration, n), time.Now()
	for i := range waits {
		next = next.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(next))
		transport := transports[random.IntN(len(transports))]
		if i%25 == 0 {
			searches.Go(func() {
				must(transport.RoundTrip(r.Context(), "https://"+r.address, &api.Request{Op: api.OpUpdate, Token: q.Token}))
			})
		}
		searches.Go(func() {
			began := time.Now()
			must(transport.RoundTrip(r.Context(), "https://"+r.address, &q))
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

// BenchmarkPipelineOverhead has 32 edges each send a packet of nine searches every 8 ms. It reports the processor time
// of a search beyond its 60 µs of proving, which includes the edge's system calls and decryption.
func BenchmarkPipelineOverhead(b *testing.B) {
	const edges, searches, work = 32, 9, 60 * time.Microsecond
	r := newRigOf(b, host.OS{}, 8, 1<<30, proveFor(work))
	packet := bytes.Repeat(frame(request, 1, r.searchPayload("label")), searches)
	r.pipes.Advisor = nil // so that only answers come back
	var all sync.WaitGroup
	rounds, before := b.N/edges/searches+1, host.ProcessorTime()
	b.ReportAllocs()
	for i := range edges {
		all.Go(func() {
			conn, answers := r.dialPipe(greeting), make([]byte, searches*(9+1+4<<10))
			time.Sleep(time.Duration(i) * 8 * time.Millisecond / edges)
			ticks := time.Tick(8 * time.Millisecond)
			for range rounds {
				must(conn.Write(packet))
				must(io.ReadFull(conn, answers))
				<-ticks
			}
		})
	}
	all.Wait()
	b.ReportMetric(float64((host.ProcessorTime()-before)/time.Duration(rounds*edges*searches)-work), "cpu-ns")
}
