package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

func (a *app) mergeCommand() *cobra.Command {
	var faults []measure.Fault
	cmd := &cobra.Command{Use: "merge REPORT...", Short: "Join the JSON reports of a run's shards, and its machines' faults", Args: cobra.MinimumNArgs(1)}
	cmd.Flags().Func("fault", "report apart a fault made from outside, as `FROM:TO:TARGET`, such as 60:75:old-leader (repeatable)", func(text string) error {
		fault, err := measure.ParseFault(text)
		faults = append(faults, fault)
		return err
	})
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		var merger measure.Merger
		for _, path := range paths {
			if err := addReport(&merger, path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return a.conclude(merger.Report(faults))
	}
	return cmd
}

func addReport(merger *measure.Merger, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var report struct {
		measure.Report
		measure.FaultLog
	}
	if err := textfile.UnmarshalJSON(text, &report); err != nil {
		return errors.Join(errors.New("not a report made with --json"), err)
	}
	if report.Scheduled != nil {
		merger.AddFaults(&report.FaultLog)
		return nil
	}
	return merger.Add(&report.Report)
}
