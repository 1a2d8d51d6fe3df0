package load

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

func TestSlowAnswersDoNotSlowTheSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent, dropped, late atomic.Int64
		slow := func(scheduled time.Time) {
			if sent.Add(1); !scheduled.Equal(time.Now()) {
				late.Add(1)
			}
			time.Sleep(time.Hour)
		}
		stop, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		s := stream{rate: 100, inFlight: 300, draw: func(*rand.Rand) job { return slow }, drop: func(time.Time) { dropped.Add(1) }}
		s.run(stop, time.Now(), 0, rand.New(rand.NewPCG(1, 1)))
		if total := sent.Load() + dropped.Load(); sent.Load() != 300 || late.Load() != 0 || total < 900 || total > 1100 {
			t.Errorf("%d sent, %d of them late; %d dropped", sent.Load(), late.Load(), dropped.Load())
		}
	})
}

func TestTheRateClimbsOverTheWarmUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent [3]atomic.Int64
		began := time.Now()
		note := func(scheduled time.Time) { sent[min(scheduled.Sub(began)/time.Second, 2)].Add(1) }
		stop, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		s := stream{rate: 2000, inFlight: 100, draw: func(*rand.Rand) job { return note }, drop: note}
		s.run(stop, began.Add(2*time.Second), 2*time.Second, rand.New(rand.NewPCG(1, 1)))
		for i, want := range []int64{500, 1500, 2000} {
			if got := sent[i].Load(); got < want-120 || got > want+120 {
				t.Errorf("second %d: %d sent", i, got)
			}
		}
	})
}

func TestEveryAccountIsAuditedByItsOwnerAlone(t *testing.T) {
	people := population.Population{Seed: 1, Accounts: 10}
	for _, count := range []int{1, 3, 10, 16} {
		seen := map[population.Account]bool{}
		for index := range count {
			l := &Load{Config: Config{Shard: Shard{index, count}, People: people}, common: new(common)}
			l.prepareWriters()
			for label := range l.Labels(1) {
				if a := population.AccountOf(label); seen[a] || !l.Owns(a) || a >= people.Accounts {
					t.Errorf("shard %d of %d has account %d", index, count, a)
				}
				seen[population.AccountOf(label)] = true
			}
		}
		if len(seen) != int(people.Accounts) {
			t.Errorf("%d shards have %d accounts", count, len(seen))
		}
	}
}

func TestShardsTogetherLookUpAsOneGeneratorWould(t *testing.T) {
	const shards, accounts, draws = 4, 2000, 100_000
	people := population.Population{Accounts: accounts}
	var apart, mingled [accounts / 500]float64
	for index := range shards {
		l := &Load{Config: Config{Mix: Mix{Skew: 0.9}, Shard: Shard{index, shards}, People: people}, common: &common{popular: population.NewZipf(accounts, 0.9)}}
		l.prepareWriters()
		random := rand.New(rand.NewPCG(uint64(index), 3))
		for range draws {
			a := l.wanted(random)
			if a >= shards*sharedEach && !l.Owns(a) {
				t.Fatalf("shard %d looks up account %d", index, a)
			}
			apart[a/500]++
			mingled[l.popular.At(random.Float64())/500]++
		}
	}
	for i := range apart {
		if ratio := apart[i] / mingled[i]; ratio < 0.95 || ratio > 1.05 {
			t.Errorf("draws by quarter: %v, against %v", apart, mingled)
		}
	}
}

func TestAimedUpdatesStayNearTheFence(t *testing.T) {
	var marks epoch.Marks
	l := &Load{common: new(common), Config: Config{
		Mix: Mix{Updates: 10, Aim: true}, Shard: Shard{0, 1}, People: population.Population{Accounts: 1000},
		Rank: func(label []byte) epoch.Rank { return epoch.Rank(999 - population.AccountOf(label)) }, Marks: func() epoch.Marks { return marks },
	}}
	l.prepareWriters()
	random := rand.New(rand.NewPCG(2, 2))
	for m, want := range map[epoch.Marks][2]epoch.Rank{
		{}:                        {0, 30},
		{Swept: 400, Fenced: 450}: {400, 480},
		{Swept: epoch.EndRank, Fenced: epoch.EndRank}: {969, 999},
	} {
		marks = m
		got := [2]epoch.Rank{epoch.EndRank, 0}
		for range 5000 {
			rank := l.Rank(l.People.Label(l.existing(random)))
			got = [2]epoch.Rank{min(got[0], rank), max(got[1], rank)}
		}
		if got != want {
			t.Errorf("marks %+v: ranks %v, want %v", m, got, want)
		}
	}
}

func TestAnswersAreJudgedFromTheSeed(t *testing.T) {
	people, record := population.New(3, 0.001), measure.NewRecorder(measure.Setup{}, 0)
	var mine population.Account
	for people.Versions(mine) < 3 {
		mine += 2
	}
	l := &Load{common: new(common), Config: Config{Shard: Shard{0, 2}, People: people, Observer: &phone.Observer{Record: record}}}
	last, live := population.Serial(people.Versions(mine)-1), population.SerialAt(record.Start.Add(time.Second))
	found := func(a population.Account, log int, v kt.Version, value []byte) *client.Answer {
		return &client.Answer{Head: client.Head{Log: client.Log{Index: log}}, Label: people.Label(a), Found: true, Version: v, Value: value}
	}
	for name, c := range map[string]struct {
		*client.Answer
		right bool
	}{
		"the last past value":          {found(mine, 0, kt.Version(last), people.Value(mine, last)), true},
		"its copy":                     {found(mine, 1, 0, people.Value(mine, last)), true},
		"another shard's update":       {found(mine+1, 0, 9000, people.Value(mine+1, live)), true},
		"an absent stranger":           {&client.Answer{Label: people.Label(strangers)}, true},
		"an absent account":            {&client.Answer{Label: people.Label(mine)}, false},
		"a stranger":                   {found(strangers+1, 0, 0, people.Value(strangers+1, live)), false},
		"an earlier past value":        {found(mine, 0, kt.Version(last-1), people.Value(mine, last-1)), false},
		"the right value, misplaced":   {found(mine, 0, kt.Version(last+1), people.Value(mine, last)), false},
		"a neighbour's value":          {found(mine, 0, kt.Version(last), people.Value(mine+1, last)), false},
		"an update that we never sent": {found(mine, 0, kt.Version(last+1), people.Value(mine, live)), false},
	} {
		if err := l.prior(c.Answer); (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoDeviceDisplacesABusyAccounts(t *testing.T) {
	for id := range population.Account(100_000) {
		at := keptAt(id)
		if busy := id < busiestDevices; busy && at != id || !busy && at < busiestDevices || at >= busiestDevices+recentDevices {
			t.Fatalf("device %d is kept at %d", id, at)
		}
	}
}

func TestALaggingGeneratorNeverQueuesTwoUpdatesOnOneLabel(t *testing.T) {
	l := &Load{common: new(common), Config: Config{Mix: Mix{Skew: 0.9}, Shard: Shard{0, 1}, People: population.Population{Accounts: 50}}}
	l.prepareWriters()
	random, queued := rand.New(rand.NewPCG(3, 3)), map[population.Account]bool{}
	for range 500 {
		account := l.claim(l.idle(random))
		if queued[account] {
			t.Fatalf("account %d was drawn again before its update had started", account)
		}
		queued[account] = true
	}
}
