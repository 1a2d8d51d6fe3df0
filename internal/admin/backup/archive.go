package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// archive reads the manifest's copy of the operator's archive folder.
func (m *manifest) archive(from Place) archive.Fetch {
	pieces := m.pieces()
	return func(ctx context.Context, name string) ([]byte, error) {
		if name = path.Join(deploy.ArchiveDir, name); pieces[name] == nil {
			return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
		}
		var content bytes.Buffer
		err := join(ctx, from, pieces[name], &content)
		return content.Bytes(), err
	}
}

var errNoIndex = errors.New("it has no index, and no notice gives the log's last head")

// verifyArchive fails unless an archive has all that phones read of a log. A recovery's notice outranks the log's own seal.
func verifyArchive(ctx context.Context, fetch archive.Fetch, log *layout.Log) error {
	end := chain.End{Log: log.ID()}
	if index, err := archive.Open(ctx, fetch, log.Config()); err == nil {
		end.Size, end.Root = index.Final.Size, index.Final.Root
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("its index: %w", err)
	}
	if encoded, err := fetch(ctx, archive.NoticeName); err == nil {
		notice, err := chain.ParseNotice(encoded)
		if err != nil {
			return fmt.Errorf("the notice: %w", err)
		}
		if told, listed := notice.End(end.Log); told.Size > 0 {
			end = told
		} else if listed && end.Size == 0 {
			return nil // the notice says that nothing of the log survives, so phones read nothing of it
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if end.Size == 0 {
		return errNoIndex
	}
	return retire.VerifyTiles(ctx, host.OS{}, fetch, end)
}

// checkArchives verifies each archive that claims to be whole. The operator's copy may have been damaged before any run took it.
// A log whose tree a recovery has given up may have no tiles.
func (r *Reader) checkArchives(ctx context.Context, cluster *layout.Cluster, givenUp func(*layout.Log) bool) error {
	fetch := r.manifest.archive(r.place)
	for _, log := range cluster.Logs {
		err := verifyArchive(ctx, fetch, log)
		if excused := errors.Is(err, errNoIndex) || errors.Is(err, fs.ErrNotExist) && givenUp(log); err != nil && !excused {
			return r.explain(ctx, fmt.Errorf("the backup's archive of log %q is not whole: %w. Copy the published archive to %s/ in the operator's folder, and back up again", log.Name, err, deploy.ArchiveDir))
		}
	}
	return nil
}
