package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/testing/fleet/check"
)

// checkFlags is the command line of check.
type checkFlags struct {
	check.Options
	public   string
	patience time.Duration
}

var coverages = map[string]check.Coverage{"run": check.SinceStart, "own": check.OwnLabels, "ever": check.Ever}

func (a *app) checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "check HISTORY...", Short: "Test the histories of one run against the promises", Args: cobra.MinimumNArgs(1),
		Long: `Test the histories of one run against the promises. Give those of all its shards together.

With --public, it also checks every head's signature, and asks the running cluster to prove that
all are consistent. It needs no token and no secret.`,
	}
	var f checkFlags
	flags := cmd.Flags()
	flags.StringVar(&f.public, "public", "", "the running cluster's public.json `file`")
	flags.StringSliceVar(&f.Logs, "logs", []string{"old", "new"}, "the logs' `names`, oldest first, if there is no --public")
	flags.DurationVar(&f.Tolerance, "tolerance", 0, "the most by which the shards' clocks differ; required with several histories")
	flags.DurationVar(&f.patience, "patience", time.Minute, "how long a log may take to prove one head")
	flags.Func("updates", "`which` updates the histories hold: all of the run's (run, the default), those of some shards (own), or all there ever were (ever)", func(text string) error {
		var known bool
		f.Coverage, known = coverages[text]
		if !known {
			return errors.New("it is run, own or ever")
		}
		return nil
	})
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if f.Tolerance < 0 || len(paths) > 1 && !flags.Changed("tolerance") {
			return errors.New("say how well the shards' clocks agree, as in --tolerance 50ms")
		}
		result, err := f.check(cmd.Context(), paths)
		if result == nil {
			return err
		}
		return a.concludeCheck(result, err)
	}
	return cmd
}

func (a *app) concludeCheck(result *check.Result, err error) error {
	report := struct {
		*check.Result
		Error string `json:"error,omitempty"`
	}{Result: result}
	if err != nil {
		report.Error = err.Error()
	}
	if result.Violations > 0 {
		err = errors.Join(errViolated, err)
	}
	return errors.Join(err, a.print(report))
}

func (f *checkFlags) check(ctx context.Context, paths []string) (*check.Result, error) {
	logs, roots, err := f.readPublic()
	if err != nil {
		return nil, err
	}
	checker := check.New(f.Options)
	for _, path := range paths {
		if err := readHistory(checker, path); err != nil {
			return nil, err
		}
	}
	transport := api.NewHTTPTransport(api.HTTPOptions{Roots: roots})
	defer transport.Close()
	unproven := checker.Prove(ctx, transport, logs, f.patience)
	result, undecided := checker.Finish()
	if result.Heads == 0 {
		undecided = errors.New("the histories hold no answer, so they show nothing")
	}
	return result, errors.Join(unproven, undecided)
}

func (f *checkFlags) readPublic() (logs []check.Public, roots *x509.CertPool, err error) {
	if f.public == "" {
		return nil, nil, nil
	}
	public, err := deploy.ReadPublic(f.public)
	if err != nil {
		return nil, nil, err
	}
	roots = x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(public.Authorities)) {
		return nil, nil, fmt.Errorf("%s names no authority", f.public)
	}
	f.Logs = nil
	for _, log := range public.Logs {
		f.Logs, logs = append(f.Logs, log.Name), append(logs, check.Public{Configuration: log.Configuration, URLs: log.URLs})
	}
	return logs, roots, nil
}

func readHistory(checker *check.Checker, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return checker.Read(path, file)
}
