package main

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

func TestAStartTimeComesFromTheFlagOrFromStandardInput(t *testing.T) {
	want := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ flag, in string }{
		{"1798761600", ""}, {"2027-01-01T00:00:00Z", ""}, {"-", "1798761600\r\n"}, {"-", "\n2027-01-01T01:00:00+01:00"},
	} {
		start, err := startAt(c.flag, strings.NewReader(c.in), io.Discard)
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		if got, err := start(t.Context()); err != nil || !got.Equal(want) {
			t.Errorf("%+v: %v, %v", c, got, err)
		}
	}
}

func TestAShardThatWaitsForItsStartTimeCanBeInterrupted(t *testing.T) {
	in, silent := io.Pipe()
	defer silent.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	start, _ := startAt("-", in, io.Discard)
	if _, err := start(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
