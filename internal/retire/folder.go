package retire

import (
	"cmp"
	"io"
	"os"
	"path"
	"path/filepath"

	"keyferry.example/keyferry/internal/host"
)

// folder is where an operator's command leaves files for publishing. Names are slash-separated.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// write replaces a file with what fill writes. Readers see the old file or all of the new one.
func (f folder) write(name string, fill func(io.Writer) error) error {
	if err := os.MkdirAll(f.path(path.Dir(name)), 0o755); err != nil {
		return err
	}
	file, err := os.Create(f.path(name + ".part"))
	if err != nil {
		return err
	}
	if err := cmp.Or(fill(file), file.Sync(), file.Close()); err != nil {
		_ = os.Remove(file.Name()) // the next attempt would overwrite it anyway
		return err
	}
	return os.Rename(file.Name(), f.path(name))
}

func (f folder) put(name string, content []byte) error {
	return f.write(name, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
}

// sync makes the names in a subfolder durable, and those that lead to it.
func (f folder) sync(dir string) error {
	if err := host.Dir(f.path(dir)).Sync(); err != nil || dir == "." {
		return err
	}
	return f.sync(path.Dir(dir))
}
