package site

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
)

// lookupMachine is what stands for one lookup server's machine in a model.
type lookupMachine struct {
	node   string
	memory int64  // for its heap, its mirror_data and the cache of its files together
	reads  int    // a second, from each volume
	mirror string // its mirror_data, if any
}

// restart stops the server, and starts it inside its machine's limits. Linux charges a page to the group that first
// touched it, so the server's files first leave the cache, and its files in memory are written again from inside the group.
func (m *lookupMachine) restart(ctx context.Context, groups *controlGroups, cluster *local.Cluster, volume string) error {
	if err := cluster.Stop(ctx, m.node); err != nil {
		return err
	}
	data, second := cluster.Data(m.node), filepath.Join(volume, m.node)
	if newLog := deploy.InstanceData(data, cluster.Layout().Logs[1].Name); exists(newLog) {
		if err := errors.Join(os.CopyFS(second, os.DirFS(newLog)), os.RemoveAll(newLog), os.Symlink(second, newLog), evict(second)); err != nil {
			return err
		}
	}
	err := errors.Join(evict(data), groups.set("memory", m.node, "memory.limit_in_bytes", m.memory), groups.join("memory", m.node, os.Getpid()))
	if err == nil && exists(m.mirror) {
		earlier := m.mirror + ".earlier"
		err = errors.Join(os.Rename(m.mirror, earlier), os.CopyFS(m.mirror, os.DirFS(earlier)), os.RemoveAll(earlier))
	}
	if err == nil {
		err = cluster.Start(ctx, m.node)
	}
	return errors.Join(err, groups.leave("memory"))
}

// limitReads holds the running server to its reads a second, from the disk of each folder.
func (m *lookupMachine) limitReads(groups *controlGroups, pid int, folders ...string) error {
	for _, folder := range folders {
		var info syscall.Stat_t
		if err := syscall.Stat(folder, &info); err != nil {
			return err
		}
		device := uint64(info.Dev) //nolint:unconvert // it is narrower on some systems
		if err := groups.set("blkio", m.node, "blkio.throttle.read_iops_device", fmt.Sprintf("%d:%d %d", unix.Major(device), unix.Minor(device), m.reads)); err != nil {
			return err
		}
	}
	return groups.join("blkio", m.node, pid)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// evict takes the files under a folder out of the cache.
func evict(folder string) error {
	return filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := host.Dir(filepath.Dir(path)).Open(entry.Name())
		if err != nil {
			return err
		}
		err = file.Sync() // the system keeps a page that it has yet to write
		file.Evict(0, 0)
		return errors.Join(err, file.Close())
	})
}

// mountVolume mounts a new file system at a folder, and keeps its blocks in a sparse file beside that.
func mountVolume(folder string) (unmount func() error, err error) {
	const script = `mkdir "$1" && truncate -s 1T "$1.img" && mkfs.ext4 -q -E nodiscard,lazy_itable_init=1,lazy_journal_init=1 -N 1000000 "$1.img" &&
		device=$(losetup --find --show --direct-io=on "$1.img") && { mount -o discard,noinit_itable "$device" "$1"; mounted=$?; losetup --detach "$device"; exit $mounted; }`
	if out, err := exec.Command("sh", "-c", script, "sh", folder).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("making the second volume, which needs root and a loop device: %w: %s", err, strings.TrimSpace(string(out)))
	}
	return func() error { return exec.Command("umount", "--lazy", folder).Run() }, nil
}
