package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/site"
)

func (a *app) machineCommands() *cobra.Command {
	var (
		path, dir string
		index     int
		wait      bool
	)
	open := func() (*site.Machine, error) {
		spec, err := site.ReadSpec(path)
		if err != nil {
			return nil, err
		}
		return spec.Prepare(dir, index)
	}
	step := func(use, short string, take func(*site.Machine, context.Context) error) *cobra.Command {
		return &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
			machine, err := open()
			if err != nil {
				return err
			}
			defer machine.Close()
			if err := take(machine, cmd.Context()); err != nil {
				return err
			}
			return a.print(processes{machine.Processes(cmd.Context())})
		}}
	}
	start := step("start", "Start those of this machine's nodes that are not running", func(m *site.Machine, ctx context.Context) error {
		return m.Start(ctx, wait)
	})
	start.Flags().BoolVar(&wait, "wait", true, "return only once they are ready")
	machines := group("machine", "Run one machine's part of a cluster that is spread over many",
		step("build", "Build the old log's past, on all machines at once", func(m *site.Machine, ctx context.Context) error { return m.Build(ctx, a.log) }),
		start,
		step("stop", "Stop this machine's nodes, and keep their data", func(m *site.Machine, ctx context.Context) error { return m.Stop(ctx, m.Nodes...) }),
		step("echo", "Answer the bare command until interrupted, if lookups come to this machine", (*site.Machine).Echo),
		a.machineFaultsCommand(open),
		step("nodes", "List this machine's nodes", func(*site.Machine, context.Context) error { return nil }),
	)
	flags := machines.PersistentFlags()
	flags.StringVar(&path, "spec", "", "the `file` that describes the cluster")
	flags.StringVar(&dir, "dir", "", "the `folder` for this machine's keys and data")
	flags.IntVar(&index, "index", 0, "this machine's number")
	for _, name := range []string{"spec", "dir", "index"} {
		cobra.CheckErr(machines.MarkPersistentFlagRequired(name))
	}
	return machines
}

func (a *app) machineFaultsCommand(open func() (*site.Machine, error)) *cobra.Command {
	var (
		schedule site.Schedule
		started  string
	)
	cmd := &cobra.Command{Use: "faults", Short: "Follow the move and the clock, and make those faults of a schedule that fall on this machine", Args: cobra.NoArgs}
	cmd.Flags().Func("schedule", "'story', or a `list` of WHEN:TARGET:LENGTH, by the percentage moved or by the time, such as 30:old-leader:20s,5m:tier-power:5s", func(text string) (err error) {
		schedule, err = site.ParseSchedule(text)
		return err
	})
	cmd.Flags().StringVar(&started, "started", "drill.started", "the `file` that will have the time from which a schedule's times count")
	cobra.CheckErr(cmd.MarkFlagRequired("schedule"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		machine, err := open()
		if err != nil {
			return err
		}
		defer machine.Close()
		log, err := machine.Follow(cmd.Context(), schedule, started, a.log)
		return errors.Join(err, a.print(log))
	}
	return cmd
}

type processes struct {
	Nodes []site.Process `json:"nodes"`
}

func (ps processes) String() string {
	var b strings.Builder
	for _, p := range ps.Nodes {
		state := "running"
		if p.PID == 0 {
			state = "stopped"
		} else if p.Leads {
			state = "leader"
		}
		fmt.Fprintln(&b, p.Name, state, p.PID, p.Metrics)
	}
	return b.String()
}
