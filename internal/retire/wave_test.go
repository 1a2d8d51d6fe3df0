package retire_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

var (
	waveDir         = flag.String("dir", "", "for BenchmarkWave, the folder of a running cluster whose old log is sealed")
	waveStatements  = flag.Int("statements", 2_000_000, "in BenchmarkWave")
	waveCohorts     = flag.Int("cohorts", 1, "that BenchmarkWave enrols")
	waveConnections = flag.Int("connections", 19_000, "that BenchmarkWave opens")
)

// BenchmarkWave enrols real keys in a running cluster, and sends their statements over HTTPS. Each
// connection sends its next when the last is answered. One device of each cohort never signs.
// Run it with -benchtime 1x.
func BenchmarkWave(b *testing.B) {
	if *waveDir == "" {
		b.Skip("it needs -dir")
	}
	folder, err := deploy.Open(*waveDir)
	if err != nil {
		b.Fatal(err)
	}
	defer folder.Close()
	statements, err := enrolWave(b, folder)
	if err != nil {
		b.Fatal(err)
	}
	w := &wave{folder: folder, statements: statements, waits: make([]time.Duration, len(statements))}
	b.ResetTimer()
	if err := host.Each(host.OS{}, *waveConnections, *waveConnections, w.connect); err != nil {
		b.Fatal(err)
	}
	b.StopTimer()
	slices.Sort(w.waits)
	b.ReportMetric(float64(len(statements))/b.Elapsed().Seconds(), "statements/s")
	b.ReportMetric(w.waits[len(w.waits)/2].Seconds(), "s-median")
	b.ReportMetric(w.waits[len(w.waits)*99/100].Seconds(), "s-p99")
	b.ReportMetric(float64(w.refused.Load()), "refused")
}

func enrolWave(b *testing.B, folder *deploy.Folder) ([]receipt.Statement, error) {
	run, log := rand.Text(), folder.Layout().Log("old").ID()
	record, err := operator.Operator{Host: host.OS{}, Net: folder.Net(), Layout: folder.Layout}.Read(b.Context(), "new", chain.TopicFinal.Label(log))
	if err != nil {
		return nil, err
	}
	final, err := chain.ParseFinal(record)
	if err != nil {
		return nil, err
	}
	statements := make([]receipt.Statement, *waveStatements)
	_ = host.Each(host.OS{}, len(statements), runtime.GOMAXPROCS(0), func(i int) error {
		statements[i] = receipt.Sign(deviceKey(run, i), log, final)
		return nil
	})
	op := retire.Operator{Host: host.OS{}, Net: folder.Net(), Layout: folder.Layout}
	for cohort := 0; cohort < *waveCohorts && err == nil; cohort++ {
		name := fmt.Sprint(run[:4], "-", cohort)
		keys := roster(name+" asleep", 1)
		for i := cohort; i < len(statements); i += *waveCohorts {
			keys = append(keys, statements[i].Device)
		}
		_, err = op.Enrol(b.Context(), "old", name, retire.Keys(keys))
	}
	return statements, err
}

type wave struct {
	folder        *deploy.Folder
	statements    []receipt.Statement
	waits         []time.Duration
	next, refused atomic.Int64
}

// ramp is how long the connections take to open.
const ramp = 3 * time.Second

func (w *wave) connect(number int) error {
	time.Sleep(ramp * time.Duration(number) / time.Duration(*waveConnections))
	address := w.folder.Layout().Registrar.Public
	conn, err := w.dial(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	token := w.folder.Minter().Owner(fmt.Append(nil, number), time.Hour)
	in, head := bufio.NewReaderSize(conn, 512), fmt.Sprintf("POST /v1/statement HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n", address, token)
	for i := w.next.Add(1) - 1; i < int64(len(w.statements)) && err == nil; i = w.next.Add(1) - 1 {
		began, body := time.Now(), w.statements[i].Encode()
		err = w.send(conn, in, fmt.Appendf(nil, "%sContent-Length: %d\r\n\r\n%s", head, len(body), body))
		w.waits[i] = time.Since(began)
	}
	return err
}

// dial tries again, since a busy node refuses handshakes.
func (w *wave) dial(address string) (conn *tls.Conn, err error) {
	for range 30 {
		conn, err = tls.Dial("tcp", address, &tls.Config{RootCAs: w.folder.Credentials().Roots()})
		if err == nil {
			break
		}
		time.Sleep(time.Second)
	}
	return conn, err
}

// send repeats a request for as long as the registrar says to try later.
func (w *wave) send(out io.Writer, in *bufio.Reader, request []byte) error {
	for {
		if _, err := out.Write(request); err != nil {
			return err
		}
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return err
		}
		refusal, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode == http.StatusOK {
			return err
		} else if response.Header.Get("Retry-After") == "" {
			return fmt.Errorf("%s: %s", response.Status, refusal)
		}
		w.refused.Add(1)
		time.Sleep(time.Second)
	}
}
