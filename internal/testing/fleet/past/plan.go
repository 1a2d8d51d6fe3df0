package past

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Plan is a past to be built.
type Plan struct {
	Timeline Timeline
	Labels   int
	// History returns the i-th of the distinct labels. It is called concurrently, and must give
	// the same answer on every machine.
	History func(i int) History
	// Introduced, unless it is zero, is when the log named its successor, if the deployment has one.
	Introduced kt.Timestamp
}

// History is all the versions of one label, oldest first.
type History struct {
	Label    []byte
	Versions []Version
}

// Version is a user's bytes, without an envelope, and when they were written.
type Version struct {
	Time  kt.Timestamp
	Value []byte
}

// notice is how long before the end of a generated past the successor was named: more than the
// usual monitoring window, as a seal needs.
const notice = 8 * 24 * time.Hour

// Generated returns a population's 18 months up to end, with at most the given number of heads.
func Generated(people population.Population, heads kt.Size, end time.Time) Plan {
	start := timestamp(end) - span
	return Plan{Even(heads, end), int(people.Accounts), func(i int) History {
		account := population.Account(i)
		schedule := people.Schedule(account)
		h := History{people.Label(account), make([]Version, schedule.Versions)}
		for v := range h.Versions {
			written := start + kt.Timestamp(1000*schedule.Second(kt.Version(v)))
			h.Versions[v] = Version{written, people.Value(account, population.Serial(v))}
		}
		return h
	}, timestamp(end.Add(-notice))}
}

// Update is one recorded write.
type Update struct {
	Time         time.Time
	Label, Value []byte
}

// Recorded returns the past in which the updates happened, those of one instant in the order given.
// It has an entry at the time of each, and at each of the other moments.
func Recorded(updates []Update, moments []time.Time) Plan {
	var histories []History
	index, times := map[string]int{}, slices.Clone(moments)
	byTime := func(a, b Update) int { return a.Time.Compare(b.Time) }
	for _, u := range slices.SortedStableFunc(slices.Values(updates), byTime) {
		i, known := index[string(u.Label)]
		if !known {
			i, histories = len(histories), append(histories, History{Label: u.Label})
			index[string(u.Label)] = i
		}
		histories[i].Versions = append(histories[i].Versions, Version{timestamp(u.Time), u.Value})
		times = append(times, u.Time)
	}
	plan := Plan{Moments(times), len(histories), func(i int) History { return histories[i] }, 0}
	if plan.Timeline.Size() > mostUnintroduced {
		plan.Introduced = timestamp(slices.MaxFunc(times, time.Time.Compare).Add(-notice))
	}
	return plan
}

// mostUnintroduced is the longest recorded past that does not name its successor. Padding can always
// seal a log of up to 1<<17 entries at once, and this leaves room for those of the replay itself.
const mostUnintroduced = 120_000

// check refuses a timeline that a live log could not continue.
func (p *Plan) check(now time.Time, maxAhead time.Duration) error {
	switch size := p.Timeline.Size(); {
	case size == 0:
		return errors.New("a past needs at least one entry")
	case p.Timeline.Timestamp(0) == 0:
		return errors.New("the past starts before 1970")
	case p.Timeline.Timestamp(size.Last()) > timestamp(now.Add(maxAhead)):
		return errors.New("the past ends in the future, and a log's timestamps never go back")
	}
	return nil
}

// check refuses what a live log would have refused.
func (h *History) check(t Timeline) error {
	if len(h.Label) > api.MaxLabel || chain.IsReserved(h.Label) {
		return fmt.Errorf("it is reserved, or longer than %d bytes", api.MaxLabel)
	}
	if len(h.Versions) == 0 {
		return errors.New("it has no version")
	}
	for i, v := range h.Versions {
		switch {
		case len(v.Value) > api.MaxValue:
			return fmt.Errorf("version %d is longer than %d bytes", i, api.MaxValue)
		case i > 0 && v.Time < h.Versions[i-1].Time:
			return fmt.Errorf("version %d is older than the one before it", i)
		case v.Time > t.Timestamp(t.Size().Last()):
			return fmt.Errorf("version %d is later than the last entry", i)
		}
	}
	return nil
}
