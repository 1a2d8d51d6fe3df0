package status

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
)

// Phones is what the phones have lately asked of all the logs, and what they met.
type Phones struct {
	Rates *Rates `json:"rates,omitempty"` // nil until a server has run for a few seconds
	Room  *Room  `json:"room,omitempty"`
	// EdgesShed is the part of Rates.Shed that edges have refused beyond all that the servers have.
	EdgesShed float64 `json:"edges_shed,omitempty"`
	// Waits and Slowest are nil unless the report has had NoteWaits.
	Waits   *Waits   `json:"waits,omitempty"`
	Slowest *Slowest `json:"slowest,omitempty"`
}

// Rates are counts a second. Shed is the searches and updates that were refused for lack of processors or memory.
type Rates struct {
	Lookups float64 `json:"lookups"`
	Updates float64 `json:"updates"`
	Shed    float64 `json:"shed"`
}

// plus takes either as nil.
func (r *Rates) plus(more *Rates) *Rates {
	if r == nil || more == nil {
		return cmp.Or(r, more)
	}
	return &Rates{r.Lookups + more.Lookups, r.Updates + more.Updates, r.Shed + more.Shed}
}

// Room is how many times its load the busiest of the servers that phones call would bear, if its processor time grew in step.
type Room struct {
	Times  float64 `json:"times"`
	Server string  `json:"server"`
	// Busy is the part of that server's cores that it uses, or of its machine's that are in use if Machine is set.
	Busy    float64 `json:"busy"`
	Machine bool    `json:"machine,omitempty"`
}

// mostRoom is as far as a server's load is projected.
const mostRoom = 20

// Multiple writes Times.
func (r *Room) Multiple() string {
	if r.Times >= mostRoom {
		return fmt.Sprintf("over %d×", mostRoom)
	}
	return fmt.Sprintf("about %.1f×", r.Times)
}

// Limit says what sets Times.
func (r *Room) Limit() string {
	return fmt.Sprintf("%s%s is %.0f%% busy", onlyIf(r.Machine, "the machine of "), r.Server, 100*r.Busy)
}

// Slowest is the server whose probes had the highest p99.
type Slowest struct {
	Server string        `json:"server"`
	Tail   time.Duration `json:"p99_ns"`
}

// Recent is what a server did in the last few seconds.
type Recent struct {
	Rates
	// Busy is the part of its cores that it used, MachineBusy that of its machine's, and Stalled that of the time for which it could not run.
	Busy        float64 `json:"busy"`
	MachineBusy float64 `json:"machine_busy"`
	Stalled     float64 `json:"stalled"`
	// Late is the part of its searches that took over lateInside by its own timers.
	Late float64 `json:"late"`

	edgesShed float64 // a second, of which edges have told this server
	// answered and badTokens are requests a second.
	answered, badTokens float64
}

// lateInside is the time from which a server logs a lookup as slow.
const lateInside = 250 * time.Millisecond

// recentOf returns nil if the node keeps no earlier counts.
func recentOf(u *deploy.Usage) *Recent {
	if u.Earlier == nil {
		return nil
	}
	was, is, seconds := &u.Earlier.Traffic, &u.Traffic, u.Earlier.Age.Seconds()
	rate := func(before, now uint64) float64 { return float64(now-before) / seconds }
	r := &Recent{
		Rates:     Rates{rate(was.Lookups, is.Lookups), rate(was.Updates, is.Updates), rate(was.Shed, is.Shed)},
		Busy:      min((u.CPUSeconds-u.Earlier.CPUSeconds)/seconds/float64(u.Cores), 1),
		Stalled:   min((u.StalledSeconds-u.Earlier.StalledSeconds)/seconds, 1),
		edgesShed: rate(was.EdgesShed, is.EdgesShed),
		answered:  rate(was.Answered, is.Answered),
		badTokens: rate(was.BadTokens, is.BadTokens),
	}
	if busy, idle := u.MachineCPUSeconds-u.Earlier.MachineCPUSeconds, u.MachineIdleSeconds+u.MachineDiskWaitSeconds-u.Earlier.MachineIdleSeconds-u.Earlier.MachineDiskWaitSeconds; busy > 0 {
		r.MachineBusy = busy / (busy + idle)
	}
	waits := histogram{}
	waits.add(is.WaitBounds, was.Waits, is.Waits)
	if late, all := waits.above(lateInside); late > 1 {
		r.Late = float64(late) / float64(all)
	}
	return r
}

// noteLoad adds up the servers' recent counts.
func (r *Report) noteLoad() {
	nodes := r.byName()
	r.Phones.Rates, r.Phones.Room = nil, nil
	var edgesShed float64
	for _, l := range r.Logs {
		l.Rates = nil
		for _, n := range r.Nodes {
			if n.Log == l.Name && n.Recent != nil {
				l.Rates, edgesShed = l.Rates.plus(&n.Recent.Rates), edgesShed+n.Recent.edgesShed
			}
		}
		r.Phones.Rates = r.Phones.Rates.plus(l.Rates)
		for _, server := range r.cluster.Log(l.Name).Entrances() {
			n := nodes[server.Name]
			if n.entrance = true; n.Recent == nil {
				continue
			}
			if busy := max(n.Recent.Busy, n.Recent.MachineBusy); r.Phones.Room == nil || busy > r.Phones.Room.Busy {
				r.Phones.Room = &Room{1 / max(busy, 1.0/mostRoom), n.process(), busy, busy > n.Recent.Busy}
			}
		}
	}
	if rates := r.Phones.Rates; rates != nil { // an edge also counts the servers' refusals that it passes on
		r.Phones.EdgesShed = max(edgesShed-rates.Shed, 0)
		r.Phones.Rates = rates.plus(&Rates{Shed: r.Phones.EdgesShed})
	}
	if rates := r.Phones.Rates; rates == nil || rates.Lookups+rates.Updates < 1 { // no multiple of nothing means anything
		r.Phones.Room = nil
	}
}

// Describe writes the figures as lines of text. It is empty if there are none.
func (p *Phones) Describe() string {
	text := new(strings.Builder)
	if r := p.Rates; r != nil {
		fmt.Fprintf(text, "  Load: %s lookups and %s updates a second%s.\n", figure(r.Lookups), figure(r.Updates), onlyIf(r.Shed > 0, ", and "+figure(r.Shed)+" refused"))
	}
	if w := p.Waits; w != nil {
		fmt.Fprintf(text, "  Wait: p50 %s and p99 %s, in %d probes from this machine.", delay(w.Median), delay(w.Tail), w.Probes)
		if s := p.Slowest; s != nil {
			fmt.Fprintf(text, " The slowest server is %s, at %s.", s.Server, delay(s.Tail))
		}
		text.WriteString("\n")
	}
	if r := p.Room; r != nil {
		fmt.Fprintf(text, "  Room: %s this load, since %s.\n", r.Multiple(), r.Limit())
	}
	return text.String()
}

// delay writes a probe's wait.
func delay(d time.Duration) string {
	switch {
	case d >= callLimit:
		return "over " + span(callLimit)
	case d >= time.Second:
		return span(d)
	}
	return figure(d.Round(10*time.Microsecond).Seconds()*1000) + " ms"
}
