package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/barrier"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// participant is one machine of a run, as the barrier's commands see it.
type participant struct {
	*app
	spec     *site.Spec
	index    int
	patience time.Duration
}

func (a *app) barrierCommands() *cobra.Command {
	var path string
	p := &participant{app: a}
	commands := group("barrier", "Keep the machines of a run in step, as deploy/fleet/run.sh does",
		&cobra.Command{Use: "shard", Short: "Print this machine's shard as I/N, or an empty line if it makes no load", Args: cobra.NoArgs, RunE: p.shard},
		&cobra.Command{Use: "serve FOLDER", Short: "On the first generator: count arrivals, and store reports in the folder", Args: cobra.ExactArgs(1), RunE: p.serve},
		&cobra.Command{Use: "hand-in REPORT", Short: "Copy a shard's report to the first generator", Args: cobra.ExactArgs(1), RunE: p.handIn},
		p.awaitCommand(),
	)
	for _, cmd := range commands.Commands() {
		cmd.PreRunE = func(*cobra.Command, []string) error { return p.readSpec(path) }
	}
	flags := commands.PersistentFlags()
	flags.StringVar(&path, "spec", "", "the `file` that describes the cluster")
	flags.IntVar(&p.index, "index", 0, "this machine's number")
	flags.DurationVar(&p.patience, "patience", 30*time.Minute, "how long to wait for other machines")
	cobra.CheckErr(errors.Join(commands.MarkPersistentFlagRequired("spec"), commands.MarkPersistentFlagRequired("index")))
	return commands
}

func (p *participant) readSpec(path string) (err error) {
	p.spec, err = site.ReadSpec(path)
	switch {
	case err != nil:
		return err
	case len(p.spec.Generators()) < 2:
		return fmt.Errorf("%s needs a mirror or a load on two machines or more", path)
	case !slices.Contains(p.spec.Machines(), p.index):
		return fmt.Errorf("%s has nothing on machine %d", path, p.index)
	}
	return nil
}

func (p *participant) client() barrier.Client {
	return barrier.Client{Address: p.spec.BarrierAddress(), Progress: p.log}
}

// word is a command's one result, for a script to read.
type word struct {
	Value string `json:"value"`
}

func (w word) String() string { return w.Value + "\n" }

func (p *participant) shard(*cobra.Command, []string) error {
	generators := p.spec.Generators()
	if i := slices.Index(generators, p.index); i >= 0 {
		return p.print(word{fmt.Sprintf("%d/%d", i, len(generators))})
	}
	return p.print(word{})
}

func (p *participant) serve(cmd *cobra.Command, args []string) error {
	server := &http.Server{Addr: p.spec.BarrierAddress(), Handler: barrier.NewServer(args[0]), ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (p *participant) handIn(cmd *cobra.Command, args []string) error {
	report, err := os.ReadFile(args[0])
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), p.patience)
	defer cancel()
	return p.client().HandIn(ctx, filepath.Base(args[0]), report)
}

func (p *participant) awaitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "await STEP", Short: "Wait until every machine has reached a step, and print when the last one did", Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	generators := flags.Bool("generators", false, "wait only for the machines that make the load")
	first := flags.Bool("first", false, "wait only for the first of those")
	failed := flags.Bool("failed", false, "say instead that this machine has failed, which ends the others' waits")
	lead := flags.Duration("lead", 0, "add this to the time that is printed")
	settings := flags.String("settings", "", "any `text` that, like the spec, must be the same on every machine")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		common, err := json.Marshal([]any{p.spec, *settings})
		if err != nil {
			return err
		}
		arrival := barrier.Arrival{Machine: p.index, Step: args[0], Awaited: p.spec.Machines(), Settings: fmt.Sprintf("%x", sha256.Sum256(common)), Failed: *failed}
		if *generators {
			arrival.Awaited = p.spec.Generators()
		}
		if *first {
			arrival.Awaited = p.spec.Generators()[:1]
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), p.patience)
		defer cancel()
		passed, err := p.client().Await(ctx, arrival)
		if err != nil {
			return err
		}
		return p.print(word{passed.Add(*lead).UTC().Format(time.RFC3339)})
	}
	return cmd
}
