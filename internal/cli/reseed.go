package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/sequencer"
)

func (a *app) reseedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "reseed --dir D SEQUENCER...", Short: "Rebuild lost sequencers from the replicas", Args: cobra.MinimumNArgs(1),
		Long: `Fill sequencers' empty data folders from their log's replicas, when no sequencer has the log any more.

Stop every sequencer of the log, and leave its replicas and witnesses running. Nothing is written
unless they all answer and agree. Reseed every sequencer before starting any: with its own folder as
--dir, or with the operator's folder if the nodes' folders are under it.

Never use this if the replicas were restored too. Without a witness, nothing can tell that they were.`,
	}
	data := cmd.Flags().String("data", "", "the data `folder` of one sequencer, if it is not in the node's folder")
	cmd.RunE = a.with(anyFolder, func(ctx context.Context, f *deploy.Folder, names []string) error {
		chosen, err := chooseDisks(f, names, *data)
		if err != nil {
			return err
		}
		if err := a.checkCurrent(ctx, f, deploy.RunningNodes); err != nil { // it might not ask every replica and witness
			return err
		}
		return a.reseed(ctx, f, f.Layout().Log(f.Node(names[0]).Log), chosen)
	})
	return a.describedDirFlag(cmd, "a sequencer's folder, or the operator's `folder`")
}

func (a *app) reseed(ctx context.Context, f *deploy.Folder, log *layout.Log, chosen []*checkedDisk) error {
	var disks []host.Disk
	for _, d := range chosen {
		if self := f.Node(d.Name); self.Role != layout.Sequencer || self.Log != log.Name {
			return usagef("%s is not a sequencer of log %q", d.Name, log.Name)
		}
		lock, err := node.Lock(d.Data)
		if err != nil {
			return err
		}
		defer lock.Close()
		if err := node.Claim(d.Data, f.Layout(), f.Node(d.Name)); err != nil {
			return err
		}
		disks = append(disks, host.Dir(d.Data))
	}
	if err := f.CheckNoLaterHead(ctx, log, 0); err != nil {
		return err
	}
	head, err := sequencer.Reseed(ctx, host.OS{}, f.Net(), log, disks...)
	if errors.Is(err, sequencer.ErrExists) {
		return fmt.Errorf("%w: move its files aside first", err)
	} else if err != nil {
		return err
	}
	var awaited string
	if len(log.FormerServers) > 0 {
		awaited = fmt.Sprintf("\nA move will wait for these removed servers. Once their machines are off, run \"keyferry migrate resume --is-off %s\".", strings.Join(log.FormerServers, ","))
	}
	return a.print(map[string]any{"log": log.Name, "head": head},
		"Log %s continues from head %d. Start its sequencers once all are reseeded.\nIf it was moving, the move is paused: give \"keyferry migrate start\" its pace again, and then resume it.%s",
		log.Name, head.Size, awaited)
}
