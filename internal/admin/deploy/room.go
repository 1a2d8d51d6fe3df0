package deploy

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A replica deletes nothing until its new holder has it, so one that lacks the room for a re-cut waits, out of service.
// That loses nothing. So only a replica's own word refuses a revision, and its silence does not.

func (d *deployment) refuseRecutWithoutRoom(before *layout.Cluster) error {
	if !d.asksLogs() {
		return nil
	}
	for _, log := range d.manifest.Layout.Logs {
		earlier := before.Log(log.Name)
		for _, cell := range log.Cells {
			if earlier == nil || earlier.Cell(cell.Name) == nil {
				continue
			}
			if err := CheckRoom(context.Background(), host.OS{}, d.running.Net(), earlier.Cell(cell.Name), cell); err != nil {
				return fmt.Errorf("cell %s of log %q would be out of service until it had more disk, so nothing was changed: %w", cell.Name, log.Name, err)
			}
		}
	}
	return nil
}

// CheckRoom fails if a replica of a cell says that it has no room for a re-cut.
func CheckRoom(ctx context.Context, h host.Host, net rpc.Network, before, after *layout.Cell) error {
	was, is := layout.Names(before.Replicas), layout.Names(after.Replicas)
	if slices.Equal(was, is) {
		return nil
	}
	staying := slices.DeleteFunc(slices.Clone(after.Replicas), func(n *layout.Node) bool { return !slices.Contains(was, n.Name) })
	reordered := !slices.IsSortedFunc(staying, func(a, b *layout.Node) int { return slices.Index(was, a.Name) - slices.Index(was, b.Name) })
	advice := "enlarge its disk, or give the cell more replicas and start them"
	if reordered {
		advice = "list the cell's replicas in the order that they had, or enlarge the disk"
	}
	leaving := slices.DeleteFunc(slices.Clone(before.Replicas), func(n *layout.Node) bool { return slices.Contains(is, n.Name) })
	files := partitionFiles(ctx, h, net, slices.Concat(staying, leaving), reordered)
	return host.Each(h, len(staying), askers, func(i int) error {
		n := staying[i]
		room, err := store.RoomCall.Call(ctx, net, n.Name, &store.Recut{Given: n.Partitions, Reordered: reordered, Files: files}, askLimit)
		if err == nil && room.Needed > room.Free {
			return fmt.Errorf("%s has %d MiB free, and would need about %d: %s", n.Name, room.Free>>20, (room.Needed+1<<20-1)>>20, advice)
		}
		return nil
	})
}

// partitionFiles returns the length of each partition's files, as far as some replicas say.
func partitionFiles(ctx context.Context, h host.Host, net rpc.Network, replicas []*layout.Node, reordered bool) map[epoch.Partition]int64 {
	rooms, files := make([]*store.Room, len(replicas)), map[epoch.Partition]int64{}
	_ = host.Each(h, len(rooms), askers, func(i int) (err error) { // a silent one stays nil
		n := replicas[i]
		rooms[i], err = store.RoomCall.Call(ctx, net, n.Name, &store.Recut{Given: n.Partitions, Reordered: reordered}, askLimit)
		return err
	})
	for _, room := range rooms {
		if room != nil {
			maps.Copy(files, room.Files)
		}
	}
	return files
}
