package cli

import (
	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/plan"
)

func (a *app) planCommand() *cobra.Command {
	var load plan.Load
	var age string
	cmd := &cobra.Command{
		Use: "plan --accounts N --lookups N --updates N --age AGE", Short: "Print the machines, memory and disks for a load and an age of the log", Args: cobra.NoArgs,
		Long: `Print the machines, memory and disks for a load and an age of the log. It needs no cluster, and changes nothing.

A log keeps every version, so give the greatest age that it will reach. It then has one version for each account,
and one for each update in that time. If updates are usually fewer than at their peak, give --versions as well.

The plan has lookup servers while the log fits one, unless the replicas alone would take fewer machines.
It rests on measured runs, and lists each way in which your load goes beyond those.`,
		Example: "  keyferry plan --accounts 40000000 --lookups 200000 --updates 3000 --age 18mo",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if load.Age, err = plan.ParseAge(age); err != nil {
				return usageError{err}
			}
			if !cmd.Flags().Changed("memory") {
				load.Memory = int64(load.Cores) * 4 << 30
			}
			p, err := plan.For(load)
			if err != nil {
				return usageError{err}
			}
			return a.print(p, "%s", p)
		},
	}
	flags := cmd.Flags()
	flags.Int64Var(&load.Accounts, "accounts", 0, "the number of labels in the directory")
	flags.Float64Var(&load.Lookups, "lookups", 0, "lookups a second, at the peak")
	flags.Float64Var(&load.Updates, "updates", 0, "updates a second, at the peak")
	flags.StringVar(&age, "age", "", "the log's `age`, such as 36h, 7d, 2w, 18mo or 3y")
	flags.Int64Var(&load.Versions, "versions", 0, "versions in the log at that age, in place of those that --updates would make")
	flags.Int64Var(&load.ValueBytes, "value-bytes", 141, "the mean size of a value, in bytes")
	flags.BoolVar(&load.Move, "move", false, "size both logs, for a move to a new one at that age")
	flags.IntVar(&load.Cores, "cores", 8, "cores in each machine of replicas or lookup servers")
	flags.TextVar((*deploy.Bytes)(&load.Memory), "memory", deploy.Bytes(0), "the `size` of the memory of each machine of replicas or lookup servers, such as 64GiB")
	flags.Lookup("memory").DefValue = "4GiB for each core"
	flags.TextVar((*deploy.Bytes)(&load.Disk), "disk", deploy.Bytes(2048<<30), "the greatest `size` of the disk of each machine of replicas or lookup servers")
	flags.Lookup("disk").DefValue = "2048GiB"
	for _, name := range []string{"accounts", "lookups", "updates", "age"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
