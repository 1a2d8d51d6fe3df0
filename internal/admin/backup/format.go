// Package backup copies a running directory to a folder or a bucket, and gives it back as folders that a recovery reads.
//
// A place holds one backup. Its root names a manifest, and the manifest names every other object with its SHA-256 hash.
// Only the root is ever replaced. The README has the format, and says why no step loses the last backup.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"syscall"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/kt"
)

const (
	// A format covers the root, the manifest and every object. Runs write only currentFormat.
	firstFormat   = "keyferry backup 1"
	piecedFormat  = "keyferry backup 2" // an operator's file may have several objects
	currentFormat = "keyferry backup 3" // erased values and departed logs are retained
	rootName      = "backup.json"
	// LockName is the object that a Place may use for its lock.
	LockName = "backup.lock"
)

// ErrDamaged reports that a place does not hold what a backup wrote to it.
var ErrDamaged = errors.New("the backup is damaged")

// root is the one object that changes.
type root struct {
	Format string `json:"format"`
	// Run numbers the last backup to have begun. It is in the name of each object that this backup writes.
	Run uint64 `json:"run"`
	// Manifest names the manifest of the last backup to have finished. It is zero if none has.
	Manifest object `json:"manifest,omitzero"`
}

func (r root) encode() []byte {
	encoded, _ := json.MarshalIndent(r, "", " ") // it holds only plain values
	return append(encoded, '\n')
}

// readRoot also returns the root's bytes, which are nil in a place that no backup has begun in.
func readRoot(ctx context.Context, from Place) (r root, encoded []byte, err error) {
	switch encoded, err = from.Get(ctx, rootName); {
	case errors.Is(err, fs.ErrNotExist):
		return root{Format: currentFormat}, nil, nil
	case err != nil:
	case json.Unmarshal(encoded, &r) != nil:
		err = fmt.Errorf("%w: %s is malformed", ErrDamaged, rootName)
	case !slices.Contains([]string{firstFormat, piecedFormat, currentFormat}, r.Format):
		err = fmt.Errorf("%s has the format %q, and this program reads %q", rootName, r.Format, currentFormat)
	case !slices.EqualFunc(bytes.Fields(encoded), bytes.Fields(r.encode()), bytes.Equal):
		// With a misspelt field it would name no manifest, and every object would pass for garbage.
		err = fmt.Errorf("%w: %s is not as a backup writes it", ErrDamaged, rootName)
	}
	return r, encoded, err
}

// readManifest reads the manifest that the root names, in the root's format.
func (r root) readManifest(ctx context.Context, from Place, into *manifest) error {
	return r.Manifest.parse(ctx, from, formatted{into, r.Format})
}

// object names some bytes that never change.
type object struct {
	Name   string `json:"name"`
	Length int64  `json:"length"`
	SHA256 []byte `json:"sha256"`
}

func (o *object) Code(c *wire.Codec) {
	wire.String(c, &o.Name)
	wire.Uint(c, &o.Length)
	c.Bytes(&o.SHA256)
}

func objectName(run, number uint64) string { return fmt.Sprintf("%08d-%08d.kfb", run, number) }

// objectPattern also matches the draft that a Folder leaves if it is killed in Put.
var objectPattern = regexp.MustCompile(`^(\d{8,})-(\d{8,})\.kfb(\.new)?$`)

// parseObjectName undoes objectName. It reports false for a name that no backup gives.
func parseObjectName(name string) (run, number uint64, ok bool) {
	match := objectPattern.FindStringSubmatch(name)
	if match == nil {
		return 0, 0, false
	}
	run, errRun := strconv.ParseUint(match[1], 10, 64)
	number, errNumber := strconv.ParseUint(match[2], 10, 64)
	return run, number, errRun == nil && errNumber == nil
}

func (o object) holds(content []byte) bool {
	sum := sha256.Sum256(content)
	return bytes.Equal(sum[:], o.SHA256)
}

func (o object) read(ctx context.Context, from Place) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	switch content, err := from.Get(ctx, o.Name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, o.Name)
	case errors.Is(err, syscall.EIO):
		return nil, fmt.Errorf("%w: %s is unreadable: %w", ErrDamaged, o.Name, err)
	case err != nil:
		return nil, fmt.Errorf("reading %s: %w", o.Name, err)
	case !o.holds(content):
		return nil, fmt.Errorf("%w: %s does not hold what was written", ErrDamaged, o.Name)
	default:
		return content, nil
	}
}

func (o object) parse(ctx context.Context, from Place, into wire.Message) error {
	content, err := o.read(ctx, from)
	if err == nil && wire.Parse(content, into) != nil {
		err = fmt.Errorf("%w: %s is malformed", ErrDamaged, o.Name)
	}
	return err
}

// manifest describes one finished backup.
type manifest struct {
	began    kt.Timestamp // by the clock of the machine that made it
	first    kt.Hash      // the ID of the directory's first log, which never changes
	revision uint64       // of the operator's folder
	logs     []logCopy    // any that have lost their cells, and then the others, oldest first
	erasures object       // the record of erasures, as a recordList
	files    []file       // of the operator's folder, in order of path

	retainedLogs []retainedLog // that have left logs
}

// formatted is a manifest with the format in which it is stored.
type formatted struct {
	*manifest
	format string
}

func (m formatted) Code(c *wire.Codec) {
	wire.Uint(c, &m.began)
	c.Fixed(m.first[:])
	wire.Uint(c, &m.revision)
	wire.Slice(c, &m.logs, func(l *logCopy, c *wire.Codec) { l.code(c, m.format) })
	m.erasures.Code(c)
	wire.Slice(c, &m.files, func(f *file, c *wire.Codec) {
		wire.String(c, &f.path)
		f.object.Code(c)
		c.Require(fs.ValidPath(f.path))
	})
	if m.format == currentFormat {
		wire.Slice(c, &m.retainedLogs, (*retainedLog).Code)
	}
}

// everyLog returns the copies of its logs, the retained ones included.
func (m *manifest) everyLog() (all []*logCopy) {
	for i := range m.logs {
		all = append(all, &m.logs[i])
	}
	for i := range m.retainedLogs {
		all = append(all, &m.retainedLogs[i].logCopy)
	}
	return all
}

// objects returns all that the manifest names.
func (m *manifest) objects() []object {
	all := []object{m.erasures}
	for _, l := range m.everyLog() {
		all = append(all, l.objects()...)
	}
	for _, f := range m.files {
		all = append(all, f.object)
	}
	return all
}

// file is one piece of an operator's file. The manifest has a file's pieces in order.
type file struct {
	path   string // with slashes
	object object
}

type recordList [][]byte

func (l *recordList) Code(c *wire.Codec) {
	wire.Slice(c, (*[][]byte)(l), func(record *[]byte, c *wire.Codec) { c.Bytes(record) })
}

// logCopy is one log as of a signed head.
type logCopy struct {
	name          string
	configuration []byte
	bits          epoch.Bits
	head          epoch.Head
	frontier      []kt.Hash // of the log tree, by which the next backup checks that its head extends this one
	entries       layers
	partitions    []partitionCopy
}

func (l *logCopy) code(c *wire.Codec, format string) {
	wire.String(c, &l.name)
	c.Bytes(&l.configuration)
	wire.Uint(c, &l.bits)
	l.head.Code(c)
	wire.Slice(c, &l.frontier, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
	l.entries.Code(c)
	wire.Slice(c, &l.partitions, func(p *partitionCopy, c *wire.Codec) { p.code(c, format) })
	c.Require(fs.ValidPath(l.name) && l.bits <= epoch.MaxBits && len(l.partitions) == l.bits.All().Len() && len(l.head.States) == len(l.partitions))
}

func (l *logCopy) objects() []object { return append(l.layerObjects(), l.listObjects()...) }

// listObjects returns the lists of erased values.
func (l *logCopy) listObjects() (all []object) {
	for _, p := range l.partitions {
		for _, v := range p.retained {
			all = append(all, v.object)
		}
	}
	return all
}

func (l *logCopy) layerObjects() []object {
	all := l.entries.objects()
	for _, p := range l.partitions {
		all = append(all, p.layers.objects()...)
	}
	return all
}

// partitionCopy is a whole copy of a partition, and a layer for each later backup that found it changed.
type partitionCopy struct {
	layers layers
	// copied is when the backup that made the whole copy began. It is zero if that copy may have lacked earlier erasures.
	copied kt.Timestamp
	// retained has the erased values of the copies that this one has replaced.
	retained []retainedValues

	balance            dump.Sum // of all the layers
	leaves, valueBytes int64    // likewise
}

func (p *partitionCopy) code(c *wire.Codec, format string) {
	p.layers.Code(c)
	wire.Uint(c, &p.copied)
	if format == currentFormat {
		wire.Slice(c, &p.retained, (*retainedValues).Code)
	} else { // a sum of the copy's erasures, and whether it lacked some
		c.Fixed(new(dump.Sum)[:])
		c.Bool(new(bool))
	}
	c.Fixed(p.balance[:])
	wire.Uint(c, &p.leaves)
	wire.Uint(c, &p.valueBytes)
}

// layers has, oldest first, the objects that each backup has added. Each object is a dump.Chunk.
type layers [][]object

func (l *layers) Code(c *wire.Codec) {
	wire.Slice(c, (*[][]object)(l), func(layer *[]object, c *wire.Codec) { wire.Slice(c, layer, (*object).Code) })
}

func (l layers) objects() (all []object) {
	for _, layer := range l {
		all = append(all, layer...)
	}
	return all
}

// with returns the layers and one more, unless that is empty. It leaves l as it is.
func (l layers) with(layer []object) layers {
	if len(layer) == 0 {
		return l
	}
	return append(l[:len(l):len(l)], layer)
}
