package client_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// run gives a test a directory, and a clock on which waiting takes no real time.
func run(t *testing.T, test func(t *testing.T, d *directory)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, newDirectory(t))
		time.Sleep(time.Hour) // for the requests that a client has stopped waiting for
	})
}

var memo = kt.NewMemo(1 << 14)

// phone is a client, its disk, and the network between it and a directory.
type phone struct {
	*client.Client
	t       testing.TB
	d       *directory
	disk    *disk
	network network // may be nil
	tune    []func(*client.Options)
	app
}

// network stands between a phone and the directory.
type network func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error)

func (d *directory) phone(tune ...func(*client.Options)) *phone {
	p := &phone{t: d.t, d: d, disk: &disk{records: map[string][]byte{}}, tune: tune}
	p.restart()
	return p
}

// restart forgets everything that is not on the disk.
func (p *phone) restart() {
	var err error
	p.Client, err = client.New(p.options())
	check(p.t, err)
}

func (p *phone) options() client.Options {
	options := client.Options{
		Configuration: *p.d.logs[0].Config, URLs: urls(0), Transport: p, Storage: p.disk, Memo: memo,
		Runtime: dated{client.SystemRuntime(), func() time.Time { return p.d.now() }},
		Archive: func(ctx context.Context, name string) ([]byte, error) { return p.d.fetchFile(ctx, name) },
		Tokens: func(_ context.Context, label []byte) (string, error) {
			if label == nil {
				return "reader", nil
			}
			return "owner of " + string(label), nil
		},
	}
	for _, tune := range p.tune {
		tune(&options)
	}
	return options
}

// dated is a runtime with another wall clock.
type dated struct {
	client.Runtime
	now func() time.Time
}

func (r dated) Now() time.Time { return r.now() }

func (p *phone) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if request.Op == api.OpUpdate && isWrite(*request) {
		p.offers.Add(1)
	}
	deliver := func() (*api.Reply, error) { return p.d.RoundTrip(ctx, url, request) }
	if p.network != nil {
		return p.network(url, request, deliver)
	}
	return deliver()
}

var errCrashed = errors.New("crashed")

// disk is a Storage that can fail from some save on, having applied that save or not.
type disk struct {
	records map[string][]byte
	saves   int
	failAt  int // counted from one; zero for never
	applies bool
	saving  func() // if set, it is called as each save begins
}

func (d *disk) Load() (records []client.Record, _ error) {
	for _, key := range slices.Sorted(maps.Keys(d.records)) {
		records = append(records, client.Record{Key: key, Value: d.records[key]})
	}
	return records, nil
}

func (d *disk) Save(changes []client.Record) error {
	if d.saving != nil {
		d.saving()
	}
	d.saves++
	failed := d.failAt > 0 && d.saves >= d.failAt
	if !failed || d.applies && d.saves == d.failAt {
		for _, change := range changes {
			if d.records[change.Key] = change.Value; len(change.Value) == 0 {
				delete(d.records, change.Key)
			}
		}
	}
	if failed {
		return errCrashed
	}
	return nil
}

var ctx = context.Background()

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// expect looks a label up. An empty value stands for an absent label.
func (p *phone) expect(label, value string, log int) client.Answer {
	p.t.Helper()
	answer, err := p.Lookup(ctx, []byte(label))
	check(p.t, err)
	expectAnswer(p.t, answer, value, log)
	return answer
}

func expectAnswer(t testing.TB, answer client.Answer, value string, log int) {
	t.Helper()
	if answer.Found != (value != "") || string(answer.Value) != value || answer.Log.Index != log {
		t.Fatalf("got %q (found: %v) from log %d, want %q from log %d", answer.Value, answer.Found, answer.Log.Index, value, log)
	}
	if answer.Size == 0 || answer.Timestamp == 0 || answer.Root == (kt.Hash{}) {
		t.Fatalf("the answer's head is incomplete: %+v", answer.Head)
	}
}

func (p *phone) update(label, value string) client.Answer {
	p.t.Helper()
	answer, err := p.Update(ctx, []byte(label), []byte(value))
	check(p.t, err)
	return answer
}

// overwrite is update for a phone that must first be told of another version, by one conflict.
func (p *phone) overwrite(label, value string) client.Answer {
	p.t.Helper()
	if _, err := p.Update(ctx, []byte(label), []byte(value)); !errors.As(err, new(*client.ConflictError)) {
		p.t.Fatalf("got %v, want a conflict", err)
	}
	return p.update(label, value)
}

func (p *phone) own(label string) client.Answer {
	p.t.Helper()
	answer, err := p.Own(ctx, []byte(label))
	check(p.t, err)
	return answer
}

// monitor expects no alarm, and exactly these values as news.
func (p *phone) monitor(news ...string) client.Report {
	p.t.Helper()
	report, err := p.Monitor(ctx)
	check(p.t, err)
	if got := valuesOf(report); !slices.Equal(got, news) {
		p.t.Fatalf("the changes are %q, want %q: %+v", got, news, report.Changes)
	}
	check(p.t, p.Acknowledge(ctx, report))
	return report
}

func valuesOf(report client.Report) (values []string) {
	for _, change := range report.Changes {
		if change.Erased {
			change.Value = []byte("(erased)")
		} else if change.Withheld {
			change.Value = []byte("(withheld)")
		}
		values = append(values, string(change.Value))
	}
	return values
}

// alarmed monitors, and expects one of the lies.
func (p *phone) alarmed(lies ...client.Lie) client.Report {
	p.t.Helper()
	report, err := p.Monitor(ctx)
	expectLie(p.t, err, lies...)
	return report
}

func expectLie(t testing.TB, err error, lies ...client.Lie) *client.MisbehaviorError {
	t.Helper()
	lie, ok := errors.AsType[*client.MisbehaviorError](err)
	if !ok || !slices.Contains(lies, lie.Lie) {
		t.Fatalf("got %v, want one of %q", err, lies)
	}
	return lie
}

func expectRefusal(t testing.TB, err error) *client.RefusedError {
	t.Helper()
	refusal, ok := errors.AsType[*client.RefusedError](err)
	if !ok {
		t.Fatalf("got %v, want a refusal", err)
	}
	return refusal
}

func second[T any](_ T, err error) error { return err }
