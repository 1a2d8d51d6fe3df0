package bench

import (
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// heads is the size of the log. A search visits the frontier from its last distinguished entry on,
// so with a head a second and a week's window, only the low 20 bits of the size matter. Here 7 of
// bits 6 to 19 are set, which is the average. The rest change with each second of the run.
const heads kt.Size = 1<<20 + 0b0101_0101_0101_0100_0000

const (
	lastDistinguished kt.Position = 1<<20 - 1
	stride                        = 7919 // a prime, so that neighbouring accounts are written far apart
)

// class is a run of accounts that have the same number of versions.
type class struct {
	name     string
	versions int
	first    population.Account
	count    int
	// weight is how many lookups of one-version labels take about as long as one of these.
	weight int
}

func (c class) account(i int) population.Account { return c.first + population.Account(i%c.count) }

// directory is the labels of a bench, and a past of one head a second.
type directory struct {
	people                    population.Population
	plain, busy, huge, absent class
}

func newDirectory(people population.Population, labels int) directory {
	d := directory{people: people}
	next := population.Account(0)
	add := func(name string, versions, count, weight int) class {
		next += population.Account(count)
		return class{name, versions, next - population.Account(count), count, weight}
	}
	d.plain = add("1 version", 1, labels, 1)
	d.busy = add("16 versions", 16, 1+labels/400, 5)
	d.huge = add("1000 versions", 1000, 1+labels/40_000, 25)
	d.absent = add("absent", 0, 1<<30, 5)
	return d
}

func (d directory) versions() int {
	return d.plain.count + d.busy.count*d.busy.versions + d.huge.count*d.huge.versions
}

func (d directory) plan() past.Plan {
	timeline := past.EverySecond(heads, time.Now())
	return past.Plan{Timeline: timeline, Labels: int(d.absent.first), History: func(i int) past.History {
		account, c := population.Account(i), d.plain
		if account >= d.huge.first {
			c = d.huge
		} else if account >= d.busy.first {
			c = d.busy
		}
		return spread(timeline, d.people.Label(account), c.versions, i*stride, func(v int) []byte { return d.value(account, v) })
	}}
}

// writtenBetween returns the accounts of one version that some entries added.
func (d directory) writtenBetween(first, last kt.Position) (accounts []population.Account) {
	for i := range d.plain.count {
		if p := kt.Position(i * stride % int(heads)); first <= p && p <= last {
			accounts = append(accounts, d.plain.account(i))
		}
	}
	return accounts
}

func (d directory) value(a population.Account, version int) []byte {
	return d.people.Value(a, population.Serial(version))
}
