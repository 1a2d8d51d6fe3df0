package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/barrier"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// handInWindows returns what stores a shard's latest window on the first generator, in place of the one before.
func handInWindows(spec *site.Spec) func(context.Context, *measure.Window) error {
	client := barrier.Client{Address: spec.BarrierAddress(), Progress: io.Discard}
	return func(ctx context.Context, w *measure.Window) error {
		text, err := json.Marshal(w)
		if err != nil {
			return err
		}
		return client.HandIn(ctx, fmt.Sprintf("progress-%d.json", w.Shard), text)
	}
}

func (a *app) progressCommand() *cobra.Command {
	var dir, profiles string
	cmd := &cobra.Command{Use: "progress FOLDER", Short: "Until interrupted, sum the progress that shards hand in to the barrier's folder", Args: cobra.ExactArgs(1)}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` with the cluster's keys")
	cmd.Flags().StringVar(&profiles, "server-profiles", "", serverProfilesUsage)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("server-profiles")))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := site.Open(dir)
		if err != nil {
			return err
		}
		defer cluster.Close()
		var (
			gathering measure.Gathering
			profiling sync.WaitGroup
		)
		defer profiling.Wait()
		profiler := &site.Profiler{Dir: profiles, Layout: cluster.Layout(), Progress: a.log}
		read := map[string]time.Time{}
		for host.Sleep(cmd.Context(), host.OS{}, 500*time.Millisecond) == nil {
			for _, windows := range gathering.Due(readWindows(args[0], read), time.Now()) {
				fmt.Fprint(a.log, windows)
				profiling.Go(func() { profiler.Consider(cmd.Context(), windows) })
			}
		}
		return nil
	}
	return cmd
}

// readWindows returns the shards' new windows, and notes in read when each file was written.
// It passes over one that it cannot read, which the sum then names as missing.
func readWindows(folder string, read map[string]time.Time) (windows []*measure.Window) {
	paths, _ := filepath.Glob(filepath.Join(folder, "progress-*.json")) // an odd folder has none
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || info.ModTime().Equal(read[path]) {
			continue
		}
		read[path] = info.ModTime()
		w := new(measure.Window)
		if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, w) == nil {
			windows = append(windows, w)
		}
	}
	return windows
}
