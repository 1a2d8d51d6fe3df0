package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/pflag"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/kt"
)

const serverProfilesUsage = "keep in this `folder` profiles of the worst servers from inside each trouble, and of the busiest early in the move"

// settingFlags adds the flags that drills and replays share.
func (a *app) settingFlags(flags *pflag.FlagSet) *drill.Setting {
	s := &drill.Setting{Progress: a.log}
	flags.StringVar(&s.Dir, "dir", "", "the `folder` of a running cluster, or a new one in which to keep the run's own")
	flags.StringVar(&s.History, "history", "", "write what phones sent and got to this `file`")
	flags.Float64Var(&s.HistoryShare, "history-share", 1, "the share of labels that the history covers")
	flags.StringVar(&s.Profile, "profile", "", "write a CPU profile of the generator to this `file`")
	flags.StringVar(&s.Profiles, "server-profiles", "", serverProfilesUsage)
	flags.Uint64Var(&s.Pace.Rate, "move-rate", 0, "labels moved a second, at most")
	flags.IntVar(&s.Access.MemoEntries, "memo", 1<<22, "how many VRF and signature checks the phones remember")
	compactFlag(flags, &s.Access.Compact)
	// This is off because real phones have a budget each, and so repeat more under overload. Turn it on to stand for an app's
	// server that makes its users' lookups, or to compare with the figures of release 0.7.0. See journal/the-drill-at-the-limit.md.
	flags.BoolVar(&s.SharedBudget, "shared-budget", false, "have a generator's phones spend one budget of retries, in place of one each")
	flags.IntVar(&s.Access.Edges, "edges", 1, "the edges inside each generator, of which a request goes to any")
	flags.BoolVar(&s.Access.Scatter, "scatter", false, "send each request to any replica, not to the one that holds its label")

	flags.IntVar(&s.Shape.Sequencers, "sequencers", 3, "own cluster: sequencers in each log")
	flags.IntVar(&s.Shape.Cells, "cells", 3, "own cluster: voting cells in each log")
	flags.Uint8Var((*uint8)(&s.Shape.PartitionBits), "partition-bits", 8, "own cluster: each log has 2 to this power of partitions")
	flags.IntVar(&s.Shape.Followers, "followers", 0, "own cluster: further cells that follow them")
	flags.IntVar(&s.Shape.Replicas, "replicas", 2, "own cluster: replicas in each cell")
	flags.IntVar(&s.Shape.Lookups, "lookup-servers", 3, "own cluster: lookup servers, or 0 for none")
	flags.IntVar(&s.Shape.LookupCells, "lookup-cells", 0, "own cluster: make those servers the replicas of so many lookup cells, in each log")
	flags.BoolVar(&s.Shape.Unshared, "unshared", false, "own cluster: give each log that many lookup servers of its own")
	flags.IntVar(&s.Shape.Movers, "movers", 1, "own cluster: movers")
	flags.IntVar(&s.Shape.Cores, "cores", min(runtime.NumCPU(), 4), "own cluster: cores for each node")
	flags.DurationVar(&s.Shape.Period, "period", time.Second, "own cluster: time between heads")
	flags.DurationVar(&s.Shape.IdleLease, "idle-lease", 3*time.Second, "own cluster: how long a lease lasts, which is also how long a move waits to begin")
	flags.BoolVar(&s.Shape.Audited, "audited", false, "own cluster: put the new log in third-party auditing mode, and run its auditor")
	flags.StringVar(&s.Shape.Program, "program", "", "own cluster: run the nodes with this keyferry `program`, such as another release's")
	suiteFlag(flags, &s.Shape.Suite)
	flags.TextVar(&s.Shape.NewSuite, "new-suite", kt.Ed25519, "own cluster: the new log's cipher `suite`: "+kt.SuiteNames)
	memoryFlag(flags, &s.Shape.Memory)
	return s
}

func compactFlag(flags *pflag.FlagSet, compact *bool) {
	flags.BoolVar(compact, "compact", true, "ask for the short form and the compact encoding, as clients do")
}

func suiteFlag(flags *pflag.FlagSet, suite *kt.Suite) {
	flags.TextVar(suite, "suite", kt.P256, "own cluster: the old log's cipher `suite`: "+kt.SuiteNames)
}

func memoryFlag(flags *pflag.FlagSet, memory *int64) {
	flags.TextVar((*deploy.Bytes)(memory), "memory", deploy.Bytes(2<<30), "own cluster: the `size` of each node's memory; by default a drill gives lookup servers what its scale needs")
}

// shardFlags adds the flags of one generator among several.
func shardFlags(flags *pflag.FlagSet, s *drill.Setting) {
	flags.Func("shard", "be generator `I/N`, counted from 0; the first also acts as the operator", func(text string) error {
		shard := &s.Shard
		if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &shard.Index, &shard.Count); err != nil || shard.Index < 0 || shard.Index >= shard.Count {
			return errors.New("it is I/N, with I from 0 to N-1")
		}
		return nil
	})
	flags.Func("start-at", "start the load at this `time`, in RFC 3339 or seconds since 1970, or - to read it once ready", func(text string) (err error) {
		s.Start, err = startAt(text, os.Stdin, s.Progress)
		return err
	})
}
