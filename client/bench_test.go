package client_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

// crowded returns a directory whose proofs have some depth, and a frontier of average length.
func crowded(b *testing.B) *directory {
	d := newDirectory(b)
	for i := range 4000 {
		d.logs[0].Put(fmt.Append(nil, "other ", i), user("x"))
	}
	d.set("alice", "a")
	d.pass(time.Hour, 0b1010_1010_1010_1010-int(d.logs[0].Size()))
	return d
}

// BenchmarkLookup replays one reply, to compare a whole lookup with the checking of its proof alone.
func BenchmarkLookup(b *testing.B) {
	d := crowded(b)
	label := []byte("alice")
	for name, memo := range map[string]*kt.Memo{"phone": nil, "fleet": memo} {
		p := d.phone(func(o *client.Options) {
			o.Storage, o.Memo = client.NoStorage, memo
		})
		p.expect("alice", "a", 0)
		request := kt.SearchRequest{Last: d.logs[0].Size(), Label: label}
		reply, err := d.RoundTrip(ctx, "0/a", &api.Request{Op: api.OpSearch, Body: request.Encode()})
		check(b, err)
		p.network = func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) { return reply, nil }
		b.Run(name+"/whole", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := p.Lookup(ctx, label); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(name+"/proof", func(b *testing.B) {
			verifier, _ := kt.NewVerifier(d.logs[0].Config, memo)
			head, _, _ := d.logs[0].Answer("head", kt.HeadRequest{}.Encode(), false)
			view, _ := verifier.Head(kt.Basis{AnyAge: true}, head)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := verifier.Search(kt.Basis{View: view, AnyAge: true}, request, reply.Body, false); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkCatchUp wakes a phone after nine months, a move, and some updates by another device.
// Its time includes the log's.
func BenchmarkCatchUp(b *testing.B) {
	for _, missed := range []int{0, 3, 20, 200} {
		b.Run(fmt.Sprint(missed, " updates"), func(b *testing.B) {
			d := crowded(b)
			sleeper := d.phone()
			sleeper.own("alice")
			for i := range missed + 1 {
				if d.pass(270*day/time.Duration(missed+1), 27_000/(missed+1)); i < missed {
					d.set("alice", fmt.Sprint(i))
				}
			}
			d.migrate()
			for b.Loop() {
				d.cost(func() { check(b, second(sleeper.Clone().Monitor(ctx))) })
			}
			b.ReportMetric(float64(d.trips), "trips")
			b.ReportMetric(float64(d.questions), "questions")
			b.ReportMetric(float64(d.bytes)/1000, "kB")
		})
	}
}

func BenchmarkDevice(b *testing.B) {
	p := crowded(b).phone()
	p.own("alice")
	state := p.Export()
	for name, f := range map[string]func(){
		"Clone": func() { p.Clone() }, "Export": func() { p.Export() }, "Restore": func() { p.Restore(state) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f()
			}
			b.ReportMetric(float64(len(state)), "state-bytes")
		})
	}
}

// BenchmarkWeek wakes a phone after a week, in a log that is 18 months old.
func BenchmarkWeek(b *testing.B) {
	d := crowded(b)
	d.pass(540*day, 100_000)
	sleeper := d.phone()
	sleeper.own("alice")
	sleeper.monitor()
	d.pass(window, 1300)
	for b.Loop() {
		d.cost(func() { check(b, second(sleeper.Clone().Monitor(ctx))) })
	}
	b.ReportMetric(float64(d.trips), "trips")
	b.ReportMetric(float64(d.bytes)/1000, "kB")
}

// BenchmarkMovedContacts has a phone monitor each day for three weeks, after 500 of its contacts have moved out of a log that is not
// sealed. As at an entry a second, the distinguished entries are just over six days apart.
func BenchmarkMovedContacts(b *testing.B) {
	const days, entriesADay = 21, 168
	d := crowded(b)
	d.declare()
	d.pass(days*day, days*entriesADay)
	var labels [][]byte
	for i := range benchsize.Of(500, 5) {
		labels = append(labels, fmt.Append(nil, "other ", i))
		d.move(string(labels[i]))
	}
	moved := d.phone(func(o *client.Options) { o.Storage = client.NoStorage })
	check(b, second(moved.Sync(ctx, labels)))
	moved.monitor()
	for b.Loop() {
		moved.d = d.fork()
		p := moved.Clone()
		moved.d.cost(func() {
			for range days {
				moved.d.pass(day, entriesADay)
				check(b, second(p.Monitor(ctx)))
			}
		})
	}
	b.ReportMetric(float64(moved.d.trips)/days, "trips/day")
	b.ReportMetric(float64(moved.d.questions)/days, "questions/day")
	b.ReportMetric(float64(moved.d.bytes)/days/1000, "kB/day")
}
