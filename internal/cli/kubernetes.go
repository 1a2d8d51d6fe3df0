package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/deploy/kube"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
)

func (a *app) kubernetesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "kubernetes", Short: "Describe a deployment to Kubernetes and the Helm chart"}
	cmd.AddCommand(
		a.describeCommand("values", "Print the chart's values for the nodes, which hold no secret",
			func(f *deploy.Folder, nodes []*layout.Node) (any, error) { return kube.Describe(f, nodes) }),
		a.describeCommand("secrets", "Print each node's config/ as a Secret, for kubectl apply",
			func(f *deploy.Folder, nodes []*layout.Node) (any, error) { return kube.Secrets(f, nodes) }),
		a.firstStartCommand(), a.prepareVolumeCommand(),
	)
	return cmd
}

func (a *app) describeCommand(name, short string, describe func(*deploy.Folder, []*layout.Node) (any, error)) *cobra.Command {
	return a.dirFlag(&cobra.Command{
		Use: name + " --dir D [NODE...]", Short: short,
		Long: short + ".\n\nWith no node named, it covers all but the witnesses and auditors, which belong elsewhere.",
		RunE: a.with(a.currentFolder(deploy.AnyNodes), func(_ context.Context, f *deploy.Folder, names []string) error {
			nodes, err := kube.Select(f, names)
			if err != nil {
				return err
			}
			return a.printManifest(describe(f, nodes))
		}),
	})
}

// printManifest prints JSON with or without --json, since Helm and kubectl read that as YAML.
func (a *app) printManifest(manifest any, err error) error {
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return a.print(manifest, "%s", text)
}

func (a *app) firstStartCommand() *cobra.Command {
	var again bool
	cmd := &cobra.Command{
		Use: "first-start --dir D LOG", Short: "Print the Secret that lets a new log's sequencers start it", Args: cobra.ExactArgs(1),
		Long: `Print the Secret that lets a new log's sequencers start it. It is good for an hour, and is printed once.

Apply it before their pods are made, and delete it when they are ready.`,
		RunE: a.with(a.currentFolder(deploy.AnyNodes), func(ctx context.Context, f *deploy.Folder, args []string) error {
			return a.printManifest(kube.Permit(ctx, f, args[0], time.Now(), again))
		}),
	}
	cmd.Flags().BoolVar(&again, "again", false, "print a second permit; this confirms that the log never signed a head with the first")
	return a.dirFlag(cmd)
}

func (a *app) prepareVolumeCommand() *cobra.Command {
	var data, permit string
	cmd := &cobra.Command{
		Use: "prepare-volume --dir NODE-FOLDER --data FOLDER", Short: "Make or check a node's data folder, as the chart's init container does", Args: cobra.NoArgs,
		RunE: a.with(anyFolder, func(_ context.Context, f *deploy.Folder, _ []string) error {
			outcome, err := prepareVolume(f, data, permit)
			if err != nil {
				return err
			}
			return a.print(map[string]string{"outcome": outcome}, "%s", outcome)
		}),
	}
	cmd.Flags().StringVar(&data, "data", "", "the data `folder`")
	cmd.Flags().StringVar(&permit, "permit", "", "the `file` in which a new log's sequencer finds its permit")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return a.describedDirFlag(cmd, nodeFolderUsage)
}

func prepareVolume(f *deploy.Folder, data, permit string) (string, error) {
	self := f.Node(f.Credentials().Identity.Name)
	if self == nil {
		return "", fmt.Errorf("%s is not a node's folder", f.Dir)
	}
	if err := os.MkdirAll(data, 0o700); err != nil {
		return "", err
	}
	lock, err := node.Lock(data)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := node.Claim(data, f.Layout(), self); err != nil {
		return "", err
	}
	if self.Role != layout.Sequencer {
		return "The folder belongs to " + self.Name + ".", nil
	}
	return kube.UsePermit(permit, data, f.Layout().Log(self.Log), time.Now())
}
