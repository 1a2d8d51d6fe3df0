package status

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// The size of a chart's drawing, which the page stretches to fit.
const chartWidth, chartHeight = 300, 100

// chart is some quantities of every log over time.
type chart struct {
	Title string
	Top   float64 // the value at the upper edge
	Span  time.Duration
	Lines []line
	// Sparse says that a zero stands for no measurement. A log that answers nothing must not seem to be quick.
	Sparse bool
}

type line struct {
	Name   string
	Colour int // the log's index
	Dashed bool
	Points string
	Latest float64

	values []float64
}

// quantity is one line for each log. A chart's second quantity is dashed.
type quantity struct {
	name string
	of   func(load) float64
}

func charts(logs []*Log, history []sample) []chart {
	waits := func(title string, of func(load) wait) chart {
		return newChart(chart{Title: title + ", ms", Sparse: true}, logs, history,
			quantity{"p99", func(l load) float64 { return of(l).Tail }}, quantity{"p50", func(l load) float64 { return of(l).Median }})
	}
	return []chart{
		newChart(chart{Title: "Lookups a second, with retries"}, logs, history,
			quantity{"", func(l load) float64 { return l.Lookups }}, quantity{"refused", func(l load) float64 { return l.Shed }}),
		newChart(chart{Title: "Updates a second"}, logs, history, quantity{"", func(l load) float64 { return l.Updates }}),
		waits("Phones' wait, from outside", func(l load) wait { return l.Outside }),
		newChart(chart{Title: "Labels moved a second"}, logs, history, quantity{"", func(l load) float64 { return l.Moved }}),
		newChart(chart{Title: "Processor cores in use"}, logs, history, quantity{"", func(l load) float64 { return l.Cores }}),
		waits("Lookup time in the server", func(l load) wait { return l.Searching }),
		waits("Update time in the server", func(l load) wait { return l.Updating }),
		waits("Monitoring time in the server", func(l load) wait { return l.Monitoring }),
	}
}

// newChart leaves out the lines that never rise above zero.
func newChart(c chart, logs []*Log, history []sample, quantities ...quantity) chart {
	for i, log := range logs {
		for j, q := range quantities {
			l, peak := line{Name: strings.TrimSpace(log.Name + " " + q.name), Colour: i % colours, Dashed: j > 0}, 0.0
			for _, s := range history {
				l.Latest = q.of(s.logs[log.Name])
				l.values, peak = append(l.values, l.Latest), max(peak, l.Latest)
			}
			if peak > 0 {
				c.Lines, c.Top = append(c.Lines, l), max(c.Top, roundUp(peak))
			}
		}
	}
	if len(history) > 1 {
		c.plot(history)
	}
	return c
}

func (c *chart) plot(history []sample) {
	span := history[len(history)-1].time.Sub(history[0].time)
	c.Span = span.Round(time.Second)
	for i := range c.Lines {
		var points strings.Builder
		for j, value := range c.Lines[i].values {
			if value == 0 && c.Sparse {
				continue
			}
			x := history[j].time.Sub(history[0].time).Seconds() / span.Seconds()
			fmt.Fprintf(&points, "%.1f,%.1f ", chartWidth*x, chartHeight*(1-value/c.Top))
		}
		c.Lines[i].Points = points.String()
	}
}

// roundUp returns the least of 1, 2 and 5 times a power of ten that is at least a positive x.
func roundUp(x float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(x)))
	for _, step := range []float64{1, 2, 5} {
		if x <= step*unit {
			return step * unit
		}
	}
	return 10 * unit
}
