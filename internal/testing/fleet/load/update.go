package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// writers is the state of the updates. But for busy and kept, only a stream that holds drawing touches it.
type writers struct {
	drawing sync.Mutex
	// own is how many of the shard's accounts there were at the start, and next the number of the
	// next one to sign up.
	own, next population.Account
	active    population.Zipf
	byRank    []ranked // with Mix.Aim
	written   map[population.Account]bool
	// busy has the accounts with an update in flight. A label takes one update an epoch,
	// which a Zipf law alone would ask of the busiest many times over.
	// An account is busy from when it is drawn, however late its update is sent.
	busy    sync.Map
	claimed population.Account // the last one drawn
	// kept has the busiest accounts' devices, and then some recent ones. Any other is set up anew,
	// and so must check every version since the last distinguished entry.
	kept    [busiestDevices + recentDevices]atomic.Pointer[keptDevice]
	devices int
}

const busiestDevices, recentDevices = 4096 * devicesPerAccount, 4096

func keptAt(id population.Account) population.Account {
	return min(id, busiestDevices+id%recentDevices)
}

type ranked struct {
	rank    epoch.Rank
	account population.Account
}

// keptDevice is one between its updates. Its state is exported, so that the collector need not trace it.
type keptDevice struct {
	id    population.Account // devicesPerAccount times the account, plus its own number
	name  string
	state []byte
}

func (l *Load) prepareWriters() {
	l.own = l.below(l.People.Accounts)
	l.next, l.active, l.written = l.own, population.NewZipf(l.own, l.Skew), map[population.Account]bool{}
	if !l.Aim {
		return
	}
	for n := range l.own {
		l.byRank = append(l.byRank, ranked{l.Rank(l.People.Label(l.nth(n))), l.nth(n)})
	}
	slices.SortFunc(l.byRank, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
}

func (l *Load) update(ctx context.Context, r *rand.Rand) job {
	if r.Float64()*l.Updates < l.updatersFirst() {
		if daily := l.updateThenMonitor(ctx); daily != nil {
			return daily
		}
	}
	account, first := l.claim(l.idle(r)), r.IntN(devicesPerAccount)
	devices := []keptDevice{l.device(account, first)}
	if r.Float64() < raceShare {
		devices = append(devices, l.device(account, (first+1)%devicesPerAccount))
	}
	away := absence(r.Float64())
	return func(scheduled time.Time) {
		defer l.busy.Delete(account)
		phones := make([]phone.Phone, len(devices))
		for i, d := range devices {
			if d.state != nil {
				phones[i] = l.restore(d.name, d.state)
			} else { // it holds the heads of any other phone, and owns nothing yet
				phones[i] = phone.Phone{Name: d.name, Client: l.Readers.at(scheduled.Add(-away)).client.Clone()}
			}
		}
		l.save(ctx, account, scheduled, phones...)
		for i, d := range devices {
			l.kept[keptAt(d.id)].Store(&keptDevice{d.id, d.name, phones[i].Export()})
		}
	}
}

// save has one or more of a claimed account's devices each send a value at once.
func (l *Load) save(ctx context.Context, account population.Account, scheduled time.Time, phones ...phone.Phone) {
	send := func(i int) {
		value := l.People.Value(account, population.SerialAt(scheduled)+population.Serial(i))
		l.Observer.Update(ctx, phones[i], l.People.Label(account), value, scheduled)
	}
	var rivals sync.WaitGroup
	for i := 1; i < len(phones); i++ {
		rivals.Go(func() { send(i) })
	}
	send(0)
	rivals.Wait()
	l.lastSaved.Store(uint64(account))
}

// claim marks an account as written, and as busy.
func (l *Load) claim(account population.Account) population.Account {
	l.claimed, l.written[account] = account, true
	l.busy.Store(account, true)
	return account
}

// idle draws an account that is not busy. If it draws only busy ones, a new account signs up.
func (l *Load) idle(r *rand.Rand) population.Account {
	if l.own > 0 && r.Float64() >= signUpShare {
		for range 16 {
			account := l.inFocus(r, l.existing)
			if _, busy := l.busy.Load(account); !busy {
				return account
			}
		}
	}
	return l.inFocus(r, func(*rand.Rand) population.Account {
		l.next++
		return l.nth(l.next - 1)
	})
}

// aimAhead is how many seconds' updates the labels beyond the fence can take, one each.
const aimAhead = 3

func (l *Load) existing(r *rand.Rand) population.Account {
	if !l.Aim {
		return l.nth(l.active.At(r.Float64()))
	}
	index := func(mark epoch.Rank) int {
		return sort.Search(len(l.byRank), func(i int) bool { return l.byRank[i].rank >= mark })
	}
	marks, ahead := l.Marks(), int(aimAhead*l.share(l.Updates))+1
	to := min(index(marks.Fenced)+ahead, len(l.byRank))
	from := max(min(index(marks.Swept), to-ahead), 0)
	return l.byRank[from+r.IntN(to-from)].account
}

// device returns one of an account's devices: as it was left, or else a new one with no state.
func (l *Load) device(account population.Account, number int) keptDevice {
	id := account/population.Account(l.Count)*devicesPerAccount + population.Account(number)
	if d := l.kept[keptAt(id)].Load(); d != nil && d.id == id {
		return *d
	}
	l.devices++
	return keptDevice{id: id, name: fmt.Sprintf("w%d.%d", l.Index, l.devices)}
}

func (l *Load) restore(name string, state []byte) phone.Phone {
	device, err := l.Readers.Template.Restore(state)
	if err != nil {
		panic(err) // the same client has exported it
	}
	return phone.Phone{Name: name, Client: device}
}
