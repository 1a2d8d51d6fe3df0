package retire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// syncers is how many files are written at once, so that their syncs overlap.
const syncers = 32

// Retire exports a log's archive to a folder, unless its receipt is missing or does not account for
// the frozen list of cohorts, or the log before it has yet to retire. It stops no node: afterwards
// the log's nodes may be stopped.
func (o Operator) Retire(ctx context.Context, log, dir string) error {
	d, err := o.open(ctx, log)
	if err != nil {
		return err
	}
	if !d.has(chain.TopicReceipt) {
		status, err := d.status(ctx)
		if err != nil {
			return fmt.Errorf("%s; and the registrar cannot say what it waits for: %w", noReceipt, err)
		}
		return refusal(status.Blockers)
	}
	earlier, err := d.awaitedEarlier(ctx)
	if err != nil {
		return err
	} else if len(earlier) > 0 {
		return refusal(earlier)
	}
	r, err := d.recorded(ctx)
	if err == nil {
		_, err = d.proofs(ctx, r, nil)
	}
	if err != nil {
		return fmt.Errorf("the recorded receipt: %w", err)
	}
	if err := d.awaitWindow(ctx, r); err != nil {
		return err
	}
	if err := d.export(ctx, dir); err != nil {
		return err
	}
	return d.noteRetired(ctx)
}

func (d *retirement) export(ctx context.Context, dir string) error {
	proofs, err := d.prove(ctx, d.log, d.log, chain.TopicSealed, chain.TopicSuccessor)
	if err != nil {
		return err
	}
	w, err := archive.NewWriter(d.log.Config(), archive.Index{Sealed: proofs[0], Successor: proofs[1]})
	if err != nil {
		return err
	}
	index, err := d.PublishTree(dir, "exporting the log tree", w, func(span protocol.Span) ([]byte, error) {
		leaves, err := askReplicas(ctx, d.Operator, d.log, 0, protocol.Leaves, &span)
		if err != nil {
			return nil, err
		}
		return *leaves, nil
	})
	if err != nil {
		return err
	}
	// A crash before this leaves tiles with no index, which no phone reads.
	return d.Publish(dir, index)
}

// PublishTree puts the tiles of a log's tree in an archive's folder, and returns the index that may follow them.
func (o Operator) PublishTree(dir, step string, w *archive.Writer, read func(protocol.Span) (leaves []byte, err error)) (index archive.File, _ error) {
	for done := kt.Size(0); done < w.Size(); {
		span := protocol.Span{First: kt.Position(done), End: min(done+protocol.MaxLeaves, w.Size())}
		leaves, err := read(span)
		if err == nil {
			err = o.Publish(dir, w.Add(leaves)...)
		}
		if err != nil {
			return index, err
		}
		done = span.End
		o.report(step, uint64(done), uint64(w.Size()))
	}
	tiles, index, err := w.Finish()
	return index, cmp.Or(err, o.Publish(dir, tiles...))
}

// Publish puts files in an archive's folder, each whole or not at all. It returns once they, and the
// folders that lead to them, are on disk.
func (o Operator) Publish(dir string, files ...archive.File) error {
	out := folder(dir)
	err := host.Each(o.Host, len(files), syncers, func(i int) error { return out.put(files[i].Name, files[i].Content) })
	for i := 0; i < len(files) && err == nil; i++ {
		if dir := path.Dir(files[i].Name); i == 0 || dir != path.Dir(files[i-1].Name) {
			err = out.sync(dir)
		}
	}
	return err
}

// folder is where an operator's command leaves files for publishing. Names are slash-separated.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// WritePublic durably writes a file under a folder that is for publishing, with the modes that a web server needs.
func WritePublic(dir, name string, fill func(io.Writer) error) error {
	if err := folder(dir).write(name, fill); err != nil {
		return err
	}
	return folder(dir).sync(path.Dir(name))
}

// write replaces a file with what fill writes. Readers see the old file or all of the new one.
func (f folder) write(name string, fill func(io.Writer) error) error {
	if err := f.make(path.Dir(name)); err != nil {
		return err
	}
	file, err := os.Create(f.path(name + ".part"))
	if err != nil {
		return err
	}
	if err := cmp.Or(share(file.Name(), 0o644), fill(file), file.Sync(), file.Close()); err != nil {
		_ = os.Remove(file.Name()) // the next attempt would overwrite it anyway
		return err
	}
	return os.Rename(file.Name(), f.path(name))
}

// make makes a subfolder. The folder itself keeps its mode if it exists, since it may hold more than this.
func (f folder) make(dir string) error {
	if dir != "." {
		if err := f.make(path.Dir(dir)); err != nil {
			return err
		}
	} else if _, err := os.Stat(string(f)); err == nil {
		return nil
	}
	return cmp.Or(os.MkdirAll(f.path(dir), 0o755), share(f.path(dir), 0o755))
}

// share gives back what the umask took, since copies keep the modes and a web server must read them.
func share(name string, mode fs.FileMode) error {
	info, err := os.Stat(name)
	if err != nil || info.Mode()&mode == mode {
		return err
	}
	return os.Chmod(name, info.Mode()|mode)
}

func (f folder) put(name string, content []byte) error {
	return f.write(name, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
}

const stagePrefix = ".incoming-"

// stage returns a new subfolder for files that are yet to be checked, and removes those of runs that were cut short.
func (f folder) stage() (folder, error) {
	if err := f.make("."); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(string(f))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stagePrefix) {
			err = errors.Join(err, os.RemoveAll(f.path(entry.Name())))
		}
	}
	if err != nil {
		return "", err
	}
	staged, err := os.MkdirTemp(string(f), stagePrefix)
	return folder(staged), err
}

// takeFrom moves in the files of a folder that stage made.
func (f folder) takeFrom(staged folder) error {
	entries, err := os.ReadDir(string(staged))
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(staged.path(entry.Name()), f.path(entry.Name())))
	}
	return err
}

// sync makes the names in a subfolder durable, and those that lead to it.
func (f folder) sync(dir string) error {
	if err := host.Dir(f.path(dir)).Sync(); err != nil || dir == "." {
		return err
	}
	return f.sync(path.Dir(dir))
}
