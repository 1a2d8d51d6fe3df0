// Package durable keeps small files that are replaced whole and checked when they are read.
package durable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/wire"
)

// ErrDamaged reports a file that does not hold what was written to it.
var ErrDamaged = errors.New("damaged")

// Castagnoli is the table of the checksum that processors compute in hardware.
var Castagnoli = crc32.MakeTable(crc32.Castagnoli)

// File is a file's name, and the text that starts it and names its format and version.
type File struct{ Name, Magic string }

// Save replaces the file. After a crash it holds either the old message or the new one.
func (f File) Save(disk host.Disk, m wire.Message) error {
	content := wire.Append([]byte(f.Magic), m)
	return Replace(disk, f.Name, binary.BigEndian.AppendUint32(content, crc32.Checksum(content, Castagnoli)))
}

// Replace gives a file new content. A reader, or a crash, finds the old content or the new.
func Replace(disk host.Disk, name string, content []byte) error {
	draft, err := disk.Create(name + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(WriteAt(draft, content, 0), draft.Close()); err != nil {
		return err
	}
	if err := disk.Rename(name+".new", name); err != nil {
		return err
	}
	return disk.Sync()
}

// Load fills in m. It fails with fs.ErrNotExist if the file was never saved.
func (f File) Load(disk host.Disk, m wire.Message) error {
	content, err := ReadAll(disk, f.Name)
	if err != nil {
		return err
	}
	end := len(content) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(content[end:]) != crc32.Checksum(content[:end], Castagnoli) {
		return fmt.Errorf("%s is %w", f.Name, ErrDamaged)
	}
	body, known := bytes.CutPrefix(content[:end], []byte(f.Magic))
	if !known || wire.Parse(body, m) != nil {
		return fmt.Errorf("%s is not in the format %q: run the version of keyferry that wrote it", f.Name, f.Magic)
	}
	return nil
}

// WriteAt writes data and syncs the file.
func WriteAt(file host.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// ReadAll returns the content of a file.
func ReadAll(disk host.Disk, name string) ([]byte, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	return content, ReadAt(file, name, content, 0)
}

// Update is Replace, unless the file has that content already.
func Update(disk host.Disk, name string, content []byte) error {
	if old, err := ReadAll(disk, name); err == nil && bytes.Equal(old, content) {
		return nil
	}
	return Replace(disk, name, content)
}

// Save replaces a private file durably, unless it has that content already.
func Save(path string, content []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, content) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return Replace(host.Dir(filepath.Dir(path)), filepath.Base(path), content)
}
