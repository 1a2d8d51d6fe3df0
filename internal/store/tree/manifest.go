package tree

// A manifest file is its format, a manifest in the encoding of package wire, and a checksum. Replacing it is the
// only step that changes what a restart finds. Every byte that it lists has been synced before.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

const manifestFormat checked.Format = "KFTRMAN\x01"

// ErrAbsent reports a partition that has no manifest. It was never built, or it was lost: it is not known to be empty.
var ErrAbsent = errors.New("it has no manifest")

func manifestName(p epoch.Partition) string { return fmt.Sprintf("tree-%04d", p) }

func hotName(p epoch.Partition, number uint64) string {
	return fmt.Sprintf("%s.%d.hot", manifestName(p), number)
}

func tailName(p epoch.Partition, number uint64) string {
	return fmt.Sprintf("%s.%d.tail", manifestName(p), number)
}

func coldName(p epoch.Partition, number uint64) string {
	return fmt.Sprintf("%s.%d.cold", manifestName(p), number)
}

func tableName(p epoch.Partition, number uint64) string {
	return fmt.Sprintf("%s.%d.table", manifestName(p), number)
}

func versionsName(p epoch.Partition, number uint64) string {
	return fmt.Sprintf("%s.%d.versions", manifestName(p), number)
}

// files returns the names of a shard's files.
func (l *listing) files(p epoch.Partition) []string {
	names := []string{hotName(p, l.number), tailName(p, l.number)}
	if l.history {
		names = append(names, coldName(p, l.coldNumber))
	}
	if l.table.length > 0 {
		names = append(names, tableName(p, l.table.number))
	}
	return names
}

type manifest struct {
	bits      epoch.Bits
	partition epoch.Partition
	entries   horizon // the partition is as of the last
	root      series  // at those entries
	nextFile  uint64
	note      []byte         // see Content.Note
	shards    []listing      // in order of key
	fronts    []frontListing // in order of hash
}

// listing is what a manifest says of one shard.
type listing struct {
	identity
	leaves int   // in the hot file
	length int64 // of the hot file
	fresh  int   // leaves of the tail that count. Any that follow are from a save that did not finish

	coldLength int64 // that counts, likewise
	table      tableListing
}

// Code implements wire.Message.
func (m *manifest) Code(c *wire.Codec) {
	wire.Uint(c, &m.bits)
	wire.Uint(c, &m.partition)
	m.entries.code(c)
	wire.Slice(c, (*[]stamped.Change)(&m.root), func(value *stamped.Change, c *wire.Codec) {
		c.Fixed(value.Hash[:])
		wire.Uint(c, &value.Entry)
		c.Bool(&value.Many)
	})
	wire.Uint(c, &m.nextFile)
	c.Bytes(&m.note)
	wire.Slice(c, &m.shards, func(l *listing, c *wire.Codec) {
		l.Code(c)
		wire.Uint(c, &l.leaves)
		wire.Uint(c, &l.length)
		wire.Uint(c, &l.fresh)
		wire.Uint(c, &l.coldLength)
		l.table.Code(c)
		c.Require(l.length > int64(l.offsetsSize()))
	})
	wire.Slice(c, &m.fronts, (*frontListing).Code)
}

func (m *manifest) write(disk host.Disk) error {
	return checked.Replace(disk, manifestName(m.partition), func(w *checked.Writer) error {
		w.Add(checked.Seal(wire.Append([]byte(manifestFormat), m), 0, 0))
		return nil
	})
}

func readManifest(disk host.Disk, bits epoch.Bits, p epoch.Partition) (*manifest, error) {
	name := manifestName(p)
	file, err := disk.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrAbsent
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	whole, err := checked.ReadAll(file, name)
	if err != nil {
		return nil, err
	}
	body, ok := checked.Verify(whole, 0)
	if !ok {
		return nil, checked.Damaged("%s has a wrong checksum", name)
	}
	if err := manifestFormat.Check(name, body); err != nil {
		return nil, err
	}
	m := new(manifest)
	if wire.Parse(body[len(manifestFormat):], m) != nil || m.bits != bits || m.partition != p {
		return nil, checked.Damaged("%s is not the manifest of this partition", name)
	}
	return m, nil
}

// Inspect returns the size at which a partition would open, and its note. It reads only the manifest.
func Inspect(disk host.Disk, bits epoch.Bits, p epoch.Partition) (size kt.Size, note []byte, err error) {
	m, err := readManifest(disk, bits, p)
	if err != nil {
		return 0, nil, err
	}
	return m.entries.size(), m.note, nil
}

// fileName matches every name that this package writes, and no other, since callers delete by it.
var fileName = regexp.MustCompile(`^tree-\d{4}(\.\d+\.(hot|tail|cold|table|versions))?$`)

// PartitionOf returns the partition whose manifest or other file has a name, if any has.
func PartitionOf(name string) (p epoch.Partition, ok bool) {
	_, err := fmt.Sscanf(name, "tree-%04d", &p)
	return p, err == nil && fileName.MatchString(strings.TrimSuffix(name, checked.Unfinished))
}

// openListed opens a file that a manifest lists, which must have a header and at least some length.
func openListed(disk host.Disk, name string, header []byte, length int64) (host.File, error) {
	file, err := disk.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, checked.Damaged("%s is missing", name)
	} else if err != nil {
		return nil, err
	}
	if err := checkListed(file, name, header, length); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// mapListed is openListed for a file that is read through a view. The caller must close any file, even after an error.
func mapListed(disk host.Disk, name string, header []byte, length int64) (file host.File, mapped []byte, err error) {
	if file, err = openListed(disk, name, header, length); err == nil {
		mapped, err = file.Map(int(length))
	}
	return file, mapped, err
}

func closeFiles(files ...host.File) {
	for _, file := range files {
		if file != nil {
			_ = file.Close() // all that counts in it has been synced
		}
	}
}

// removeUnlisted removes the partition's files among some names, but for the manifest and those that it lists.
func (m *manifest) removeUnlisted(disk host.Disk, names []string) (err error) {
	var listed []string
	for i := range m.shards {
		listed = append(listed, m.shards[i].files(m.partition)...)
	}
	for i := range m.fronts {
		listed = append(listed, m.fronts[i].files(m.partition)...)
	}
	prefix := manifestName(m.partition) + "."
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) || slices.Contains(listed, name) {
			continue
		}
		if _, ours := PartitionOf(name); ours {
			err = errors.Join(err, disk.Remove(name))
		}
	}
	return err
}

func checkListed(file host.File, name string, header []byte, length int64) error {
	start := make([]byte, len(header))
	if err := checked.Read(file, name, start, 0); err != nil {
		return err
	}
	if !bytes.Equal(start, header) {
		return checked.Damaged("%s is not the file that its manifest lists", name)
	}
	return checked.Read(file, name, start[:1], length-1)
}
