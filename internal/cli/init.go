package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
)

func (a *app) initCommand() *cobra.Command {
	o := deploy.Options{AskNodes: true}
	var dry, trial bool
	cmd := &cobra.Command{
		Use: "init --dir D CLUSTER.toml", Short: "Make keys, certificates and each node's folder from a cluster file", Args: cobra.ExactArgs(1),
		Long: `Make keys, certificates and each node's folder from a cluster file, and create its logs.

Run it again on a changed file to add a log, or to change cells and nodes. It keeps every key, and
refuses a change that would be unsafe. Nothing changes in the cluster until the files are copied.

It first tries each node's address, and refuses if a running node shows that the folder is out of date, or if too few answer to tell.
It lets a log's sequencers or its last cell go only if the later logs answer that it has ended or retired.
A retired log's archive must also verify at the URL where phones read it.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, err := deploy.ReadSpec(args[0])
			if err != nil {
				return err
			}
			if err := makeAbsolute(&o.SignerAt); err != nil {
				return err
			}
			if o.Context, o.NodesDown, o.NeedWitnesses = cmd.Context(), a.nodesDown, !trial; dry {
				return a.previewInit(spec, o)
			}
			existed := deploy.Exists(a.dir)
			return a.redeploy(func() error {
				seeds := edgeSeeds(a.dir)
				if err := deploy.Init(a.dir, spec, o); err != nil || !existed {
					return err
				}
				if len(seeds) > 0 && !slices.Equal(seeds, edgeSeeds(a.dir)) {
					fmt.Fprintln(a.log, "keyferry: the servers that edges start from have changed:", deploy.RenewEdges)
				}
				pinned, err := pinSeals(cmd.Context(), a.dir)
				fmt.Fprint(a.log, pinned)
				return err
			})
		},
	}
	cmd.Flags().BoolVar(&dry, "dry-run", false, "make every check, print what would change, and write nothing")
	cmd.Flags().BoolVar(&trial, "trial", false, "allow a log with no witnesses, which a restore from a backup could fork")
	cmd.Flags().StringVar(&o.ArchiveAt, "archive-at", "", "another URL or `folder` of the published archive, if this machine cannot reach the one that phones use")
	cmd.Flags().StringVar(&o.SignerAt, "signer-at", "", "the `socket` of a new log's signer on this machine, if the cluster file has another")
	cmd.Flags().StringArrayVar(&o.Lost, "lost", nil, "confirm that the data of this sealed or unused `log` is lost, so that the cluster file may drop it although it has not retired; the newest log records the loss of a sealed one for good")
	return a.describedDirFlag(cmd, "the operator's `folder`, to be made or brought up to date")
}

// edgeSeeds returns the servers that a folder would give to edges, or nil if it has no edges or cannot be read.
func edgeSeeds(dir string) []string {
	f, err := deploy.Open(dir)
	if err != nil {
		return nil
	}
	defer f.Close()
	if len(f.Edges()) == 0 {
		return nil
	}
	return f.EdgeSeeds()
}

func (a *app) previewInit(spec *deploy.Spec, o deploy.Options) error {
	preview, err := deploy.DryRun(a.dir, spec, o)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("It would make revision %d:", preview.Revision)
	if len(preview.Changes) == 0 {
		text = fmt.Sprintf("The file differs in no setting from revision %d.", preview.From)
	}
	for _, c := range preview.Changes {
		switch {
		case c.Setting != "":
			text += fmt.Sprintf("\n  ~ %s, %s: %s -> %s", c.Of, c.Setting, cmp.Or(c.From, "none"), cmp.Or(c.To, "none"))
		case c.To != "":
			text += fmt.Sprintf("\n  + %s: %s", c.Of, c.To)
		default:
			text += fmt.Sprintf("\n  - %s: %s", c.Of, c.From)
		}
		if c.Restart && strings.HasPrefix(c.Of, "log ") {
			text += " (restart its replicas and lookup servers)"
		} else if c.Restart {
			text += " (restart it)"
		}
	}
	if len(preview.RegionRisks) > 0 {
		text += "\n" + describeRegionRisks(preview.RegionRisks)
	}
	return a.print(preview, "This is a dry run, and nothing was changed.\n\n%s", text)
}

const firstAdvice = `Copy each folder under %[1]s/nodes to its machine, and run "keyferry node --dir FOLDER" there.
Phones need %[1]s/public.json. Keep %[1]s/secrets offline until the next change.`

const copyAdvice = `Copy only %[1]s/nodes/NAME/config to each running node, which takes it up within a second.
If an address for phones has changed, also publish %[1]s/` + deploy.AddressesFile + ` at the archive's URL.
"keyferry status" shows each node's revision.`

// redeploy makes a change to the operator's folder, and says what to do next.
func (a *app) redeploy(change func() error) error {
	existed, earlier := deploy.Exists(a.dir), nodesOf(a.dir)
	if err := a.during("writing node folders", change); err != nil {
		return err
	}
	f, err := deploy.Open(a.dir)
	if err != nil {
		return err
	}
	defer f.Close()
	nodes := layout.Names(f.Layout().Nodes())
	nodeDirs, err := deploy.NodeFolders(f.Dir)
	if err != nil {
		return err
	}
	advice := firstAdvice
	if existed {
		advice = copyAdvice
		if added := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return earlier[name] }); len(added) > 0 {
			advice = "Copy the whole of each new node's folder under %[1]s/nodes to its machine: " + strings.Join(added, ", ") + ".\n" + advice
		}
	}
	text := fmt.Sprintf("Revision %[2]d has %[3]d nodes.\n"+advice, a.dir, f.Revision(), len(nodes))
	// They are not deleted here, because a node may be running from one, with its only data.
	removed := slices.DeleteFunc(nodeDirs, func(name string) bool { return f.Node(name) != nil })
	if len(removed) > 0 {
		text += "\nThese node folders are of removed nodes, and still hold keys. Stop the nodes and delete them: " + strings.Join(removed, ", ") + "."
	}
	for _, name := range nodes {
		if err := deploy.CheckWebFile(deploy.NodeFolder(f.Dir, name)); err != nil {
			fmt.Fprintf(a.log, "keyferry: %v. Renew or delete that file before you copy its folder.\n", err)
		}
	}
	missing, err := checklist(f)
	if err != nil {
		return err
	}
	shown := map[string]any{"dir": f.Dir, "revision": f.Revision(), "nodes": nodes, "removed": removed, "missing": missing}
	risks := deploy.RegionRisks(f.Layout(), f.Edges())
	if len(risks) > 0 {
		shown["region_risks"] = risks
	}
	return a.print(shown, "%s\n%s%s", text, describeRegionRisks(risks), describeMissing(missing))
}

// nodesOf returns the names in a folder's configuration, or none if it cannot be read.
func nodesOf(dir string) map[string]bool {
	f, err := deploy.Open(dir)
	if err != nil {
		return nil
	}
	defer f.Close()
	names := map[string]bool{}
	for _, n := range f.Layout().Nodes() {
		names[n.Name] = true
	}
	return names
}

func (a *app) changeOptions() deploy.Options {
	return deploy.Options{AskNodes: true, NodesDown: a.nodesDown}
}

func (a *app) rotateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rotate", Short: "Replace certificates and token keys while the cluster runs"}
	cmd.AddCommand(
		&cobra.Command{
			Use: "certificates --dir D", Short: "Give every node and the operator a new certificate", Args: cobra.NoArgs,
			RunE: func(*cobra.Command, []string) error {
				return a.redeploy(func() error { return a.changeOptions().RenewCertificates(a.dir) })
			},
		},
		a.steppedRotation("authority", "Replace the authority that signs certificates", deploy.Options.RotateAuthority),
		a.steppedRotation("token-key", "Replace the key that signs the operator's tokens", deploy.Options.RotateTokenKey),
	)
	return a.dirFlag(cmd)
}

func (a *app) steppedRotation(name, short string, rotate func(deploy.Options, string, deploy.Step) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " --dir D add|switch|drop", Short: short,
		Long: short + `, in three steps. Each must reach every node before the next.

  add      make a new key, and trust it
  switch   sign with it
  drop     stop trusting the old one`,
		ValidArgs: []string{string(deploy.Add), string(deploy.Switch), string(deploy.Drop)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(_ *cobra.Command, args []string) error {
			return a.redeploy(func() error { return rotate(a.changeOptions(), a.dir, deploy.Step(args[0])) })
		},
	}
}
