package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt/archive"
)

const erasuresDir, receiptsDir, authoritiesPath = "erasures", "receipts", "config/authorities.pem"

// operatorPaths are the files and folders of the operator's that a backup takes. The rest of config/ holds keys.
var operatorPaths = []string{"config/cluster.json", authoritiesPath, deploy.PublicFile, deploy.ArchiveDir, deploy.RecoveryDir, erasuresDir, receiptsDir}

// recoveryKinds are the files that `recover` writes. Its folder may also hold recovery keys, under any name.
var recoveryKinds = []string{".notice", ".progress", ".premises", ".reached", ".outset"}

// erasureKinds are the files that commands write to erasuresDir. Any other may be a key, or a list of the labels that were erased.
var erasureKinds = []string{".json", ".note", ".shared"}

// isBackedUp decides for a file under one of the operatorPaths.
func isBackedUp(name string) bool {
	switch top, _, _ := strings.Cut(name, "/"); top {
	case deploy.RecoveryDir:
		return path.Base(name) == deploy.PublicFile || slices.Contains(recoveryKinds, path.Ext(name))
	case erasuresDir:
		return slices.Contains(erasureKinds, path.Ext(name))
	}
	return path.Ext(name) != ".key" && path.Ext(name) != ".new"
}

func (b *Backup) hasFile(name string) bool {
	_, err := fs.Stat(os.DirFS(b.Dir), name)
	return err == nil
}

// contradicts reports whether the folder's copy of a file of a log's archive does not begin with the backup's.
// One of the two is then damaged, unless a recovery has ended the log sooner.
func (b *Backup) contradicts(name string, last []object) bool {
	if !strings.HasPrefix(path.Dir(name), deploy.ArchiveDir+"/") || len(last) != 1 {
		return false
	}
	content, err := fs.ReadFile(os.DirFS(b.Dir), name)
	return err == nil && !last[0].holds(content[:min(int64(len(content)), last[0].Length)])
}

// isOfWholeArchive reports whether a file is part of a log's archive that verifies as the folder has it.
func (b *Backup) isOfWholeArchive(ctx context.Context, name string) bool {
	own := archive.FS(os.DirFS(filepath.Join(b.Dir, deploy.ArchiveDir)))
	return slices.ContainsFunc(b.Layout().Logs, func(log *layout.Log) bool {
		return strings.HasPrefix(name, fmt.Sprintf("%s/%x/", deploy.ArchiveDir, log.ID())) && verifyArchive(ctx, own, log) == nil
	})
}

// pieces returns the objects of each file, by path.
func (m *manifest) pieces() map[string][]object {
	pieces := map[string][]object{}
	for _, f := range m.files {
		pieces[f.path] = append(pieces[f.path], f.object)
	}
	return pieces
}

// copyFiles copies the operator's files. It keeps those of the last backup that the folder lacks, since
// receipts, archives and erasures cannot be made again, and this may be another operator's folder.
func (b *Backup) copyFiles(ctx context.Context, r *run, next *manifest) error {
	last, files, folder := r.last.pieces(), map[string][]object{}, os.DirFS(b.Dir)
	if err := b.copyAudits(ctx, r, next, files); err != nil {
		return err
	}
	for _, top := range operatorPaths {
		err := fs.WalkDir(folder, top, func(name string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil || entry.IsDir() || !isBackedUp(name) {
				return err
			}
			if !slices.Contains(b.GiveUp, name) && b.contradicts(name, last[name]) && !b.isOfWholeArchive(ctx, name) && r.mayKeep(ctx, last[name]...) {
				files[name] = last[name]
				r.flaws = append(r.flaws, fmt.Errorf("%s has changed in the operator's folder, so the earlier copy was kept. If a recovery is under way, finish that first. "+
					"Otherwise put the copy back with `keyferry backup unpack`, or back up with --give-up %[1]s", name))
				return nil
			}
			files[name], err = b.copyFile(ctx, r, folder, name, last[name])
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(last)) {
		if files[name] != nil || slices.Contains(b.GiveUp, name) || !isBackedUp(name) && b.hasFile(name) {
			continue
		}
		// The manifest goes on naming a damaged file, so that every run and check fails until the operator acts.
		files[name] = last[name]
		if err := join(ctx, r.place, last[name], io.Discard); errors.Is(err, ErrDamaged) {
			r.flaws = append(r.flaws, fmt.Errorf("%s is damaged or missing in it, and the operator's folder lacks that file: put a copy there, or back up with --give-up %[1]s", name))
		} else if err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for _, piece := range files[name] {
			next.files = append(next.files, file{name, piece})
		}
	}
	return nil
}

// copyFile cuts a file into at least one piece, and keeps each of the last backup's that is unchanged and sound.
func (b *Backup) copyFile(ctx context.Context, r *run, folder fs.FS, name string, last []object) (pieces []object, _ error) {
	source, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	for i := 0; ; i++ {
		content, err := io.ReadAll(io.LimitReader(source, chunkBytes))
		if err != nil || len(content) == 0 && i > 0 {
			return pieces, err
		}
		if !b.Full && i < len(last) && last[i].holds(content) && r.mayKeep(ctx, last[i]) {
			pieces = append(pieces, last[i])
			continue
		}
		piece, err := r.putAndCheck(ctx, content)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, piece)
	}
}

// join verifies some objects, and writes out one after another.
func join(ctx context.Context, from Place, objects []object, to io.Writer) error {
	for _, o := range objects {
		content, err := o.read(ctx, from)
		if err == nil {
			_, err = to.Write(content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unpackFiles verifies all the operator's files, and writes those that are wanted to a folder.
func (r *Reader) unpackFiles(ctx context.Context, dir string, wanted func(path string) bool) (damage error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	pieces := r.manifest.pieces()
	for _, name := range slices.Sorted(maps.Keys(pieces)) {
		var err error
		if fill := func(to io.Writer) error { return join(ctx, r.place, pieces[name], to) }; wanted(name) {
			err = writeFile(dir, name, fill)
		} else {
			err = fill(io.Discard)
		}
		if errors.Is(err, ErrDamaged) {
			damage = errors.Join(damage, fmt.Errorf("the file %s: %w", name, err))
		} else if err != nil {
			return err
		}
	}
	return damage
}

// writeFile makes one of an operator's files, which others may read only if it is for publishing.
func writeFile(dir, name string, fill func(io.Writer) error) error {
	if top, rest, _ := strings.Cut(name, "/"); top == deploy.ArchiveDir || top == receiptsDir {
		return retire.WritePublic(filepath.Join(dir, top), rest, fill)
	}
	var content bytes.Buffer
	if err := fill(&content); err != nil {
		return err
	}
	return durable.Save(filepath.Join(dir, filepath.FromSlash(name)), content.Bytes())
}
