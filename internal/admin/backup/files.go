package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/admin/deploy"
)

// operatorPaths are the files and folders of the operator's that a backup takes. The rest of config/ holds keys.
var operatorPaths = []string{"config/cluster.json", "config/authorities.pem", deploy.PublicFile, deploy.ArchiveDir, deploy.RecoveryDir, "erasures", "receipts"}

// recoveryKinds are the files that `recover` writes. Its folder may also hold recovery keys, under any name.
var recoveryKinds = []string{".notice", ".progress", ".premises", ".reached", ".outset"}

// isBackedUp decides for a file under one of the operatorPaths.
func isBackedUp(name string) bool {
	if strings.HasPrefix(name, deploy.RecoveryDir+"/") {
		return path.Base(name) == deploy.PublicFile || slices.Contains(recoveryKinds, path.Ext(name))
	}
	return path.Ext(name) != ".key" && path.Ext(name) != ".new"
}

const notInFolder = "and the operator's folder lacks that file: put a copy there and back up again"

// copyFiles copies the operator's files. It keeps those of the last backup that the folder lacks, since
// receipts, archives and erasures cannot be made again, and this may be another operator's folder.
func (b *Backup) copyFiles(ctx context.Context, r *run, next *manifest) error {
	files, reusable, folder := map[string]object{}, map[string]object{}, os.DirFS(b.Folder.Dir)
	for _, f := range r.last.files {
		if r.has(f.object) {
			reusable[f.path] = f.object
		}
	}
	for _, top := range operatorPaths {
		err := fs.WalkDir(folder, top, func(name string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil || entry.IsDir() || !isBackedUp(name) {
				return err
			}
			content, err := fs.ReadFile(folder, name)
			if files[name] = reusable[name]; err == nil && (b.Full || !files[name].holds(content)) {
				files[name], err = r.putAndCheck(ctx, content)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, f := range r.last.files {
		if _, inFolder := files[f.path]; inFolder {
			continue
		}
		if _, listed := r.present[f.object.Name]; !listed {
			r.flaws = append(r.flaws, fmt.Errorf("%s is gone from it, %s", f.path, notInFolder))
			continue
		}
		if files[f.path] = f.object; r.has(f.object) && !b.Full {
			continue
		}
		// A damaged object may be all that is left of the file, so only the operator gives it up.
		if _, err := f.object.read(ctx, r.place); errors.Is(err, ErrDamaged) {
			r.flaws = append(r.flaws, fmt.Errorf("%s is damaged in it, %s, or delete %s from the place", f.path, notInFolder, f.object.Name))
		} else if err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		next.files = append(next.files, file{name, files[name]})
	}
	return nil
}
