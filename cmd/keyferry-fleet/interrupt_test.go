package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// tripwire interrupts a run when its progress contains a text.
type tripwire struct {
	text      string
	interrupt func()
}

func (w tripwire) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.text)) {
		w.interrupt()
	}
	return len(line), nil
}

func TestAnInterruptedWaveChecksItsLabelsAndHasNoTime(t *testing.T) {
	t.Parallel()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var (
		out bytes.Buffer
		r   measure.Report
	)
	line := "drill wave --json --scale 0.000001 --heads 5000 --sleepers 200 --in-flight 1 --contacts 0 --lookups 2 --updates 2 --monitors 0 --calm 0s --move-rate 100" + small
	code := run(ctx, strings.Fields(line), &out, io.MultiWriter(t.Output(), tripwire{"sleepers return", interrupt}))
	if err := json.Unmarshal(out.Bytes(), &r); err != nil || code != exitError {
		t.Fatalf("exit code %d, %v\n%s", code, err, &out)
	}
	if r.LabelsChecked < 40 || r.Move == 0 || r.Wave == nil || r.Wave.Closed == r.Wave.Sleepers || r.WaveClosed != 0 || !strings.Contains(r.Error, "stopped") {
		t.Errorf("%s:\n%v", r.Error, &r)
	}
}
