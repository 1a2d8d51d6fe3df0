package measure

import "fmt"

// Spent divides some machines' processor time by what it went to. It is in seconds, or for a period in cores.
type Spent struct {
	// Busy includes Kernel, which is mostly sending and receiving.
	Busy   float64 `json:"busy_cores"`
	Kernel float64 `json:"kernel_cores"`
	// Stolen is what the machines' hosts withheld.
	Stolen   float64 `json:"stolen_cores"`
	DiskWait float64 `json:"disk_wait_cores"`
	Idle     float64 `json:"idle_cores"`
}

// Plus returns the sum of s and a multiple of another, to two decimals.
func (s Spent) Plus(other Spent, times float64) Spent {
	plus := func(a, b float64) float64 { return ratio(a+times*b, 1) }
	return Spent{
		plus(s.Busy, other.Busy), plus(s.Kernel, other.Kernel), plus(s.Stolen, other.Stolen), plus(s.DiskWait, other.DiskWait), plus(s.Idle, other.Idle),
	}
}

// Total returns all the time that the machines had.
func (s Spent) Total() float64 { return s.Busy + s.Stolen + s.DiskWait + s.Idle }

// shares describes each part as a percentage.
func (s Spent) shares() string {
	percent := func(part float64) float64 { return ratio(100*part, s.Total()) }
	return fmt.Sprintf("%.0f%% computing, %.0f%% kernel, %.0f%% disk, %.0f%% stolen, %.0f%% idle",
		percent(s.Busy-s.Kernel), percent(s.Kernel), percent(s.DiskWait), percent(s.Stolen), percent(s.Idle))
}
