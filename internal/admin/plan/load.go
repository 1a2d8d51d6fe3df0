package plan

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
)

// Load is what a cluster must carry, and the kind of machine that its replicas and lookup servers get.
type Load struct {
	Accounts int64   `json:"accounts"`
	Lookups  float64 `json:"lookups_per_second"`
	Updates  float64 `json:"updates_per_second"`
	Age      Age     `json:"age_seconds"`
	// Versions, if it is zero, becomes one for each account and one for each update in Age.
	Versions   int64 `json:"versions"`
	ValueBytes int64 `json:"value_bytes"`
	Move       bool  `json:"move"`

	Cores  int   `json:"cores"`
	Memory int64 `json:"memory_bytes"`
	Disk   int64 `json:"most_disk_bytes"`
}

// Age is a log's age in seconds. At the default period that is also its number of entries.
type Age float64

// ParseAge reads an age such as "36h", "7d", "2w", "18mo" or "1.5y". A month is a twelfth of 365 days.
func ParseAge(text string) (Age, error) {
	const day = 24 * time.Hour
	for unit, length := range map[string]time.Duration{"h": time.Hour, "d": day, "w": 7 * day, "mo": 365 * day / 12, "y": 365 * day} {
		number, found := strings.CutSuffix(text, unit)
		if n, err := strconv.ParseFloat(number, 64); found && err == nil {
			return Age(n * length.Seconds()), nil
		}
	}
	return 0, fmt.Errorf("%q is not an age such as 36h, 7d, 2w, 18mo or 3y", text)
}

func within[N int | int64 | float64 | Age](n, least, most N) bool { return n >= least && n <= most } // false for NaN

// checked refuses a load that makes no sense or that no log can hold, and fills in its versions.
func (l Load) checked() (Load, error) {
	most := int64(capacity(epoch.MaxBits))
	for _, rule := range []struct {
		holds bool
		text  string
	}{
		{within(l.Accounts, 1, most), "accounts must be from 1 to " + status.Count(most)},
		{within(l.Lookups, 0, 1e9), "lookups a second must be from 0 to a billion"},
		{within(l.Updates, 0, 100_000), "updates a second must be from 0 to 100,000, since one leader orders them all"},
		{within(l.Age, 0, math.MaxUint32), "the age must be from 0 to 136 years, when a log runs out of entries"},
		{l.Versions == 0 || l.Versions >= l.Accounts, "versions must be at least as many as accounts"},
		{within(l.ValueBytes, 0, api.MaxValue), "a value must have from 0 to 65,536 bytes"},
		{within(l.Cores, 1, 1024), "a machine must have from 1 to 1,024 cores"},
		{within(l.Memory, 2<<30, 1<<46), "a machine must have from 2 GiB to 64 TiB of memory"},
		{l.Disk >= 1<<30, "a machine must have at least 1 GiB of disk"},
	} {
		if !rule.holds {
			return l, errors.New(rule.text)
		}
	}
	if l.Versions == 0 {
		l.Versions = l.Accounts + int64(l.Updates*float64(l.Age))
	}
	if l.Versions > most {
		return l, fmt.Errorf("the log would have %s versions, and none holds over %s: plan to move to a new log sooner", status.Count(l.Versions), status.Count(most))
	}
	return l, nil
}

// capacity returns how many versions a log can hold.
func capacity(bits epoch.Bits) uint64 {
	return operator.Vacancies(&layout.Log{PartitionBits: bits}, epoch.Census{})
}

// logs returns the log, or with a move both logs, at their largest.
func (l Load) logs() []status.Footprint {
	log := status.Footprint{Entries: int64(l.Age), Labels: l.Accounts, Versions: l.Versions, ValueBytes: l.ValueBytes}
	if !l.Move {
		return []status.Footprint{log}
	}
	from, to := log.Moved()
	return []status.Footprint{from, to}
}

// moveRate returns the labels that move in a second.
func (l Load) moveRate() float64 {
	if !l.Move {
		return 0
	}
	return min(math.Ceil(float64(l.Accounts)/moveSeconds), fastestMove)
}

// beyond lists the ways in which the load, on replicas with so many bytes of files each, exceeds one that has run.
func (l Load) beyond(ran Load, replicaFiles int64) []string {
	ways := []string{}
	for _, m := range []struct {
		what       string
		asked, ran float64
	}{
		{"accounts", float64(l.Accounts), float64(ran.Accounts)},
		{"versions", float64(l.Versions), float64(ran.Versions)},
		{"versions for each account", float64(l.Versions / l.Accounts), float64(ran.Versions / ran.Accounts)},
		{"lookups a second", l.Lookups, ran.Lookups},
		{"updates a second", l.Updates, ran.Updates},
		{"bytes in a value", float64(l.ValueBytes), float64(ran.ValueBytes)},
		{"GB of files on a replica", float64(replicaFiles) / 1e9, ranReplicaFiles / 1e9},
		{"cores in a machine", float64(l.Cores), float64(ran.Cores)},
		{"GiB of memory in a machine", float64(l.Memory >> 30), float64(ran.Memory >> 30)},
	} {
		if m.asked > m.ran {
			ways = append(ways, fmt.Sprintf("%s %s, where %s have run", status.Count(int64(math.Ceil(m.asked))), m.what, status.Count(int64(m.ran))))
		}
	}
	if l.Move && !ran.Move {
		ways = append(ways, "a move, which replicas that answer lookups have not carried on separate machines")
	}
	return ways
}
