package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store"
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
		"a sudden flood":                      {day, func(d float64) float64 { return 1e12 - 1e10*d - 5e12*max(d-0.999, 0) }, 0.2},
		"one large file":                      {day, func(d float64) float64 { return 1e12 - 1e11*d - 1e10*math.Floor(d/0.9998) }, 9},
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

func TestTheFreeRoomOfAReplicaLeavesOutItsSecondVolume(t *testing.T) {
	data := t.TempDir()
	if err := os.Symlink(t.TempDir(), filepath.Join(data, store.OverflowFolder)); err != nil {
		t.Fatal(err)
	}
	before, _ := host.Dir(data).Free()
	got := diskFree(data)
	after, _ := host.Dir(data).Free()
	if own := uint64(max(before, after)); got == 0 || got > own+own/2 { // both folders are on one volume, so their sum is twice its room
		t.Errorf("got %d bytes, and the volume has %d", got, own)
	}
}

func TestADisksForecastIsTheSoonerOfItsFirstVolumeAndBoth(t *testing.T) {
	falling := func(from, to float64) trend { return trend{{0, from}, {day, to}} }
	for want, d := range map[float64]diskTrend{
		1:           {falling(20, 10), falling(1000, 990)},
		9:           {falling(20, 20), falling(1000, 900)},
		math.Inf(1): {falling(20, 20), falling(1000, 1000)},
	} {
		if got := orForever(d.daysLeft()); got != want {
			t.Errorf("got %v days, want %v", got, want)
		}
	}
}
