package simtest

import (
	"slices"
	"testing"
	"time"
)

// "migrate seal" refuses while its survey shows a full lookup server, which package cli tests.
func TestASealsSurveyShowsADiskThatTakesNoWrites(t *testing.T) {
	c := start(t, 2, withLookups)
	c.moveAfter(8)
	full := func() (names []string) {
		for name, server := range c.operator.Survey(ctx, c.Layout.Logs...) {
			if server.Room != nil && server.Room.Full {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		return names
	}
	failed := []string{"new-lookup-1", "old-lookup-1"}
	for _, name := range failed {
		c.Machine(name).Disk.Fill(0)
	}
	c.eventually(time.Minute, "both are full", func() bool { return slices.Equal(full(), failed) })
	for range 120 { // they keep trying to open their files, and no attempt may let a seal through
		if c.Sleep(250 * time.Millisecond); !slices.Equal(full(), failed) {
			t.Fatalf("at %v the survey does not show just %v as full", c.Elapsed(), failed)
		}
	}
	for _, name := range failed {
		c.Machine(name).Disk.Mend()
	}
	c.eventually(2*time.Minute, "none is full", func() bool { return full() == nil })
	c.must(c.operator.AwaitLoading(ctx, "old", func([]string) {}))
}
