package node

import (
	"math"
	"testing"
	"time"
)

func TestDaysLeft(t *testing.T) {
	forever := math.Inf(1)
	for name, test := range map[string]struct {
		length time.Duration
		room   func(days float64) float64
		want   float64
	}{
		"steady use":                          {day, func(d float64) float64 { return 1e12 - 1e11*d }, 9},
		"too short to tell":                   {time.Minute, func(d float64) float64 { return 1e12 - 1e11*d }, forever},
		"no use":                              {day, func(float64) float64 { return 1e12 + 1 }, forever},
		"room that grows":                     {day, func(d float64) float64 { return 1e12 + 1e9*d }, forever},
		"already full":                        {day, func(float64) float64 { return 0 }, 0},
		"hourly merges of five hours' growth": {day, func(d float64) float64 { return 1e12 - 1e11*d - 2e10*math.Mod(24*d, 1) }, 9},
		"an import two days ago":              {3 * day, func(d float64) float64 { return 2.2e12 - 1e12*min(d, 1) - 1e11*d }, 9},
	} {
		var readings trend
		for at := time.Duration(0); at <= test.length; at += roomInterval {
			readings = readings.with(reading{at, test.room(float64(at) / float64(day))})
		}
		if got := orForever(readings.daysLeft()); got != test.want && math.Abs(got-test.want) > 0.2 {
			t.Errorf("%s: got %v days, want %v", name, got, test.want)
		}
	}
}
