package drill

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// Stage is a rate of updates a second at scale 1, and how long it lasts.
type Stage struct {
	Updates float64
	Length  time.Duration
}

// ParseStage reads RATE:LENGTH, such as 5000:10m.
func ParseStage(text string) (s Stage, err error) {
	rate, length, _ := strings.Cut(text, ":")
	if s.Updates, err = strconv.ParseFloat(rate, 64); err == nil {
		s.Length, err = time.ParseDuration(length)
	}
	if err != nil || s.Length <= 0 || (load.Mix{Updates: s.Updates}).Check() != nil {
		return s, fmt.Errorf("a stage is RATE:LENGTH, such as 5000:10m, and not %q", text)
	}
	return s, nil
}

// Stages takes the updates through some rates, with no move, while the rest of the load stays as it is.
func Stages(stages *[]Stage) *Scenario {
	return &Scenario{
		Name: "stages", ChecksUnwritten: true,
		Prepare: func(_ context.Context, d *Drill) error {
			for _, s := range *stages {
				if d.addedUpdates(s) <= -1 {
					return errors.New("a stage can only add updates to the load: lower --updates")
				}
			}
			return nil
		},
		Play: func(ctx context.Context, d *Drill) error { return d.playStages(ctx, *stages) },
	}
}

func (d *Drill) addedUpdates(s Stage) float64 { return s.Updates*d.Scale - d.Mix.Updates }

// playStages goes by the clock alone, so all shards change their rates together.
func (d *Drill) playStages(ctx context.Context, stages []Stage) error {
	var (
		span     measure.Span
		inFlight sync.WaitGroup
	)
	defer inFlight.Wait()
	for _, s := range stages {
		span = measure.Span{From: span.To, To: span.To + s.Length}
		stage := measure.Stage{Span: span, Updates: s.Updates * d.Scale}
		d.Record.Note(func(run *measure.Run) { run.Stages = append(run.Stages, stage) })
		d.Say("%4.0f s: %.0f updates a second for %v", span.From.Seconds(), stage.Updates, s.Length)
		added := load.Mix{Updates: max(d.addedUpdates(s), 0), Skew: d.Mix.Skew}
		inFlight.Go(d.Traffic.Send(ctx, load.Surge{Mix: added, Length: s.Length, Record: d.Record}))
		if err := d.At(ctx, span.To); err != nil {
			return err
		}
	}
	return nil
}
