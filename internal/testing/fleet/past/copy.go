package past

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const filePartSize = 2 << 20

// copyFiles distributes each of this machine's partitions as it is built.
func (h *holder) copyFiles(ctx context.Context, built <-chan *partition) error {
	return host.Each(host.OS{}, len(h.partitions), h.Workers, func(int) error {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case p := <-built:
			err := h.distribute(ctx, p)
			if err == nil {
				_, err = call(ctx, h.net, copiedCall, h.foremanNode(), &p.number)
			}
			return h.fatal(err)
		}
	})
}

// distribute gives a partition's files to each of its other holders.
func (h *holder) distribute(ctx context.Context, p *partition) error {
	names, err := p.folder.List()
	if err != nil {
		return err
	}
	files, cells := store.PartitionFiles(p.number, names), h.log.Cells
	return host.Each(host.OS{}, len(files)*len(cells), fanOut, func(i int) error {
		name, n := files[i/len(cells)], cells[i%len(cells)].Holder(p.number)
		switch path := filepath.Join(string(p.folder), name); {
		case !slices.Contains(h.replicas, n):
			return h.sendFile(ctx, path, n, filePart{Replica: n.Name, Name: name})
		case h.data(n) != string(p.folder):
			return copyFile(path, filepath.Join(h.data(n), name))
		}
		return nil
	})
}

func (h *holder) sendFile(ctx context.Context, path string, to *layout.Node, part filePart) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for buf := make([]byte, filePartSize); !part.Last; part.Offset += filePartSize {
		n, err := file.ReadAt(buf, part.Offset)
		part.Bytes, part.Last = buf[:n], errors.Is(err, io.EOF)
		if err != nil && !part.Last {
			return err
		}
		if _, err := call(ctx, h.net, copyCall, to, &part); err != nil {
			return err
		}
	}
	return nil
}

func (h *holder) receiveFile(_ context.Context, part *filePart) (*rpc.None, error) {
	return &rpc.None{}, h.fatal(h.writePart(part))
}

// writePart needs no temporary name, because no node opens the folder until it is finished.
func (h *holder) writePart(part *filePart) error {
	i := slices.Index(layout.Names(h.replicas), part.Replica)
	if p, ok := tree.PartitionOf(part.Name); !ok || i < 0 || !h.replicas[i].Partitions.Contains(p) {
		return fmt.Errorf("%q has no place for %q here", part.Replica, part.Name)
	}
	file, err := os.OpenFile(filepath.Join(h.data(h.replicas[i]), part.Name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(part.Bytes, part.Offset); err == nil && part.Last {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}
