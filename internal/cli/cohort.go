package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/receipt"
)

func (a *app) cohortCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cohort", Short: "Say which devices the old log's retirement waits for"}
	enrol := a.retiring(a.currentFolder(deploy.MostSequencers), &cobra.Command{
		Use: "enrol --dir D NAME FILE", Aliases: []string{"enroll"}, Short: "Enrol a roster of device keys as a cohort", Args: cobra.ExactArgs(2),
		Long: `Enrol a roster of device keys as a cohort, from standard input if FILE is "-".

Each line has one Ed25519 public key, in base64 or hex. Blank lines, and everything from a # on,
are skipped, and a repeated key counts once. After a bad line nothing is enrolled.
A cohort can be neither changed nor removed: list an exception for it instead.`,
	}, a.enrol)
	except := a.retiring(a.currentFolder(deploy.MostSequencers), &cobra.Command{
		Use: "except --dir D NAME --reason TEXT", Short: "Sign the decision not to wait for a cohort", Args: cobra.ExactArgs(1),
	}, a.except)
	except.Flags().String("reason", "", "why the log may retire without this cohort; the receipt publishes it")
	cobra.CheckErr(except.MarkFlagRequired("reason"))
	freeze := a.retiring(a.currentFolder(deploy.MostSequencers), &cobra.Command{
		Use: "freeze --dir D", Short: "End enrolment for good, and record the list of cohorts in the new log", Args: cobra.NoArgs,
	}, a.freeze)
	freeze.Flags().Uint16("cohorts", 0, "refuse unless exactly this many cohorts are enrolled; needed after a recovery, and in a directory that began before release 0.5.0")
	cmd.AddCommand(enrol, except, freeze,
		a.retiring(a.currentFolder(deploy.AnyNodes), &cobra.Command{
			Use: "list --dir D", Aliases: []string{"status"}, Short: "Show each cohort's progress, and what blocks retirement", Args: cobra.NoArgs,
		}, a.listCohorts),
		a.deviceKeyCommand(), a.standingCommand())
	return cmd
}

func (a *app) enrol(ctx context.Context, r retirement) error {
	name, path := r.args[0], r.args[1]
	if err := receipt.CheckName(name); err != nil {
		return usageError{err}
	}
	in, err := openInput(path)
	if err != nil {
		return err
	}
	defer in.Close()
	var keys uint64
	cohort, err := r.Enrol(ctx, r.log, name, func(yield func(receipt.DeviceKey, error) bool) {
		for key, err := range retire.ReadRoster(in) {
			keys++
			if err != nil {
				err = fmt.Errorf("%s: %w\nNothing was enrolled", path, err)
			}
			if !yield(key, err) {
				return
			}
		}
	})
	r.Done()
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Cohort %q is enrolled. Devices: %d.", name, cohort.Devices)
	if repeats := keys - uint64(cohort.Devices); repeats > 0 {
		text += fmt.Sprintf(" Repeated keys, counted once: %d.", repeats)
	}
	return a.print(cohort, "%s", text)
}

func (a *app) except(ctx context.Context, r retirement) error {
	name, reason := r.args[0], r.flag("reason")
	if err := receipt.CheckReason(reason); err != nil {
		return usageError{err}
	}
	if err := r.Except(ctx, r.log, name, reason); err != nil {
		return err
	}
	return a.print(map[string]string{"name": name, "exception": reason}, "Retirement will not wait for cohort %q: %q.", name, reason)
}

func (a *app) freeze(ctx context.Context, r retirement) error {
	cohorts, err := r.cmd.Flags().GetUint16("cohorts")
	if err != nil {
		return err
	}
	if earlier := r.Layout().Log(r.Layout().Log(r.log).Predecessor); r.flag("log") == "" && earlier != nil && len(earlier.Cells) > 0 {
		if status, err := r.Status(ctx, earlier.Name); err != nil || !status.Frozen {
			return usagef("enrolment ends for good, and either log could be meant: give --log %s or --log %s", earlier.Name, r.log)
		}
	}
	if err := r.FreezeExactly(ctx, r.log, int(cohorts)); err != nil {
		return err
	}
	return a.listCohorts(ctx, r)
}

func (a *app) listCohorts(ctx context.Context, r retirement) error {
	status, err := r.Status(ctx, r.log)
	if err != nil {
		return err
	}
	text := new(strings.Builder)
	writeCohorts(text, status.Cohorts)
	if status.Frozen {
		fmt.Fprintln(text, "Enrolment is frozen.")
	}
	if len(status.Blockers) == 0 {
		return a.print(status, "%sThe receipt is recorded, so the %s log may retire.", text, r.log)
	}
	return a.print(status, "%sThe %s log cannot retire yet:\n  %s", text, r.log, strings.Join(status.Blockers, "\n  "))
}

func writeCohorts(out io.Writer, cohorts []protocol.Cohort) {
	if len(cohorts) == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "COHORT\tDEVICES\tCLOSED\tSTATE")
	for _, c := range cohorts {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", strings.Map(harmless, c.Name), c.Devices, c.Closed, strings.Map(harmless, c.State()))
	}
	fmt.Fprintln(table)
}
