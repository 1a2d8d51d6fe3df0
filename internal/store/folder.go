package store

import (
	"bytes"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/legacy"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/tree"
)

// The manifest makes a folder a store. Without it the other files are an unfinished copy.
const (
	manifestFile                  = "store"
	manifestFormat checked.Format = "KFSTORE\x02"
	// earlierManifestFormat marks a manifest of releases up to 0.5.0. It has the same fields, and says that no partition has been converted.
	earlierManifestFormat checked.Format = "KFSTORE\x01"
)

// LogFile is the name of the log tree's file.
const LogFile = logfile.Name

// PartitionFile returns the name of a partition's manifest, which lists its other files.
func PartitionFile(p epoch.Partition) string { return tree.ManifestName(p) }

// PartitionFiles picks a partition's finished files, of this release or an earlier one, from a list that is in order.
func PartitionFiles(p epoch.Partition, names []string) []string {
	files, manifest := legacy.Files(p, names), PartitionFile(p)
	first, _ := slices.BinarySearch(names, manifest)
	for _, name := range names[first:] {
		if !strings.HasPrefix(name, manifest) {
			break
		} else if _, ok := tree.PartitionOf(name); ok && !isUnfinished(name) {
			files = append(files, name)
		}
	}
	return files
}

// ownFiles lists, in order, those of a folder's files that a store may have written.
func ownFiles(disk host.Disk) ([]string, error) {
	names, err := disk.List()
	return slices.DeleteFunc(names, func(name string) bool { return !IsFile(name) }), err
}

// IsFile reports whether a name is one that a store of any release writes.
func IsFile(name string) bool {
	name = finishedName(name)
	_, ofTree := tree.PartitionOf(name)
	return ofTree || name == manifestFile || name == LogFile || isLegacy(name) || journal.IsSegment(name)
}

// finishedName returns the name that a file will have once it is finished and off the stage.
func finishedName(name string) string {
	return strings.TrimSuffix(strings.TrimSuffix(name, stagedSuffix), checked.Unfinished)
}

func isUnfinished(name string) bool { return strings.HasSuffix(name, checked.Unfinished) }

type manifest struct {
	bits epoch.Bits
	held epoch.Range
}

func (m *manifest) Code(c *wire.Codec) {
	wire.Uint(c, &m.bits)
	m.held.Code(c)
	c.Require(m.bits <= epoch.MaxBits && m.bits.All().Covers(m.held))
}

func writeManifest(disk host.Disk, c Config) error {
	return checked.Replace(disk, manifestFile, func(w *checked.Writer) error {
		w.Add(checked.Seal(wire.Append([]byte(manifestFormat), &manifest{c.Bits, c.Range}), 0, 0))
		return nil
	})
}

func readManifest(disk host.Disk) (manifest, error) {
	m, _, err := readAnyManifest(disk)
	return m, err
}

// readAnyManifest also reports whether the manifest is sound and an earlier release's.
func readAnyManifest(disk host.Disk) (m manifest, earlier bool, err error) {
	file, err := disk.Open(manifestFile)
	if err != nil {
		return m, false, err
	}
	defer file.Close()
	data, err := checked.ReadAll(file, manifestFile)
	if err != nil {
		return m, false, err
	}
	format := manifestFormat
	if bytes.HasPrefix(data, []byte(earlierManifestFormat)) {
		format = earlierManifestFormat
	}
	err = parsePiece(manifestFile, format, data, &m)
	return m, err == nil && format == earlierManifestFormat, err
}

// parsePiece reads a checksummed message that starts with its file's format.
func parsePiece(name string, format checked.Format, piece []byte, m wire.Message) error {
	body, ok := checked.Verify(piece, 0)
	if !ok {
		return checked.Damaged("%s has a wrong checksum", name)
	}
	if err := format.Check(name, body); err != nil {
		return err
	}
	if wire.Parse(body[len(format):], m) != nil {
		return checked.Damaged("%s is malformed", name)
	}
	return nil
}

// Wipe removes a store's files, and no others. A crash leaves a folder that Open calls damaged.
func Wipe(disk host.Disk) error {
	names, err := ownFiles(disk)
	if err != nil {
		return err
	}
	if i := slices.Index(names, manifestFile); i >= 0 {
		if err := remove(disk, manifestFile); err != nil {
			return err
		}
		names = slices.Delete(names, i, i+1)
	}
	return remove(disk, names...)
}

// remove durably removes files.
func remove(disk host.Disk, names ...string) error {
	for _, name := range names {
		if err := disk.Remove(name); err != nil {
			return err
		}
	}
	return disk.Sync()
}
