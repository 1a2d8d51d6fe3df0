package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// The PublicFile pins the final head of every sealed log, so that a later theft of that log's key cannot mislead a new installation.
// Releases up to 0.5.0 could also seal a log before a distinguished entry named its successor. A phone of any later release
// gives no key after such an unconfirmed seal, unless its app has the pin.

// examineLimit is how long a sealed log's replicas get to prove how it was sealed.
const examineLimit = 5 * time.Second

// Pin is the final head of a sealed log.
type Pin struct {
	Name string  `json:"name"`
	Log  []byte  `json:"log"` // the hash of its configuration
	Size kt.Size `json:"size"`
	Root []byte  `json:"root"`
}

// PinOf returns the pin of a log's final head.
func PinOf(log *layout.Log, final kt.SignedRoot) Pin {
	return Pin{log.Name, new(log.ID())[:], final.Size, final.Root[:]}
}

// Seal is how a log ended.
type Seal struct {
	Pin
	Confirmed bool
}

// readPins returns the sound pins of a folder's PublicFile. If that is damaged, init replaces it and finds them again.
func readPins(dir string) []Pin {
	public, err := ReadPublic(filepath.Join(dir, PublicFile))
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(public.Pins, func(p Pin) bool { return len(p.Log) != len(kt.Hash{}) || len(p.Root) != len(kt.Hash{}) })
}

// HasPin reports whether the folder's PublicFile has a pin.
func (f *Folder) HasPin(pin Pin) bool {
	return slices.ContainsFunc(readPins(f.Dir), pin.sameHead)
}

func (p Pin) sameHead(other Pin) bool {
	return bytes.Equal(p.Log, other.Log) && p.Size == other.Size && bytes.Equal(p.Root, other.Root)
}

// ExamineSeals returns the seal of each of some sealed logs, going by the proofs of its replicas, or of
// its archive in the folder. The error names each log that showed neither, and the seals of the others still come with it.
// A silent log may be sealed too, so its archive is read, but its replicas are not waited for.
func (f *Folder) ExamineSeals(ctx context.Context, sealed, silent []*layout.Log) (seals []Seal, failure error) {
	for _, log := range slices.Concat(silent, sealed) {
		if final, confirmed, err := f.examineSeal(ctx, log, slices.Contains(silent, log)); err != nil {
			failure = errors.Join(failure, fmt.Errorf("the seal of log %s could not be examined: %w", log.Name, err))
		} else {
			seals = append(seals, Seal{PinOf(log, final), confirmed})
		}
	}
	return seals, failure
}

func (f *Folder) examineSeal(ctx context.Context, log *layout.Log, silent bool) (final kt.SignedRoot, confirmed bool, _ error) {
	dir := filepath.Join(f.Dir, ArchiveDir)
	files, err := archive.Open(ctx, archive.FS(os.DirFS(dir)), log.Config())
	if err == nil {
		return files.Final, files.Announced, nil
	}
	if len(log.Cells) == 0 {
		return final, false, fmt.Errorf("copy the published archive to %s: %w", dir, err)
	}
	if silent {
		return final, false, fmt.Errorf("that log does not answer, and has no archive in %s", dir)
	}
	ctx, cancel := context.WithTimeout(ctx, examineLimit)
	defer cancel()
	return operator.Operator{Host: host.OS{}, Net: f.Net(), Layout: f.Layout}.ExamineSeal(ctx, log)
}

// AddPin puts a pin in the PublicFile. It needs no secrets, and makes no revision, since no node reads pins.
// A log has one final head, so it refuses a pin that contradicts the file's.
func (f *Folder) AddPin(pin Pin) error {
	if f.HasPin(pin) {
		return nil
	}
	lock, err := lockFolder(f.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	path := filepath.Join(f.Dir, PublicFile)
	public, err := ReadPublic(path)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(readPins(f.Dir), pin.sameHead)
	if slices.ContainsFunc(others, func(held Pin) bool { return bytes.Equal(held.Log, pin.Log) }) {
		return fmt.Errorf("log %s shows another final head than the one that %s pins, so its key may have been stolen", pin.Name, PublicFile)
	}
	public.Pins = append(others, pin)
	return durable.Save(path, encode(public))
}
