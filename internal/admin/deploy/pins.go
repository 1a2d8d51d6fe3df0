package deploy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// Releases up to 0.5.0 could seal a log before a distinguished entry named its successor. A phone of any later release
// gives no key after such an unconfirmed seal, unless its app pins the final head. The PublicFile carries those pins.

// examineLimit is how long a sealed log's replicas get to prove how it was sealed.
const examineLimit = 5 * time.Second

// Pin is the final head of a log whose seal is unconfirmed.
type Pin struct {
	Name string  `json:"name"`
	Log  []byte  `json:"log"` // the hash of its configuration
	Size kt.Size `json:"size"`
	Root []byte  `json:"root"`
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
	return slices.ContainsFunc(readPins(f.Dir), func(held Pin) bool { return reflect.DeepEqual(held, pin) })
}

// UnconfirmedSeals returns a pin for each of some sealed logs that needs one, going by the proofs of its replicas, or of
// its archive in the folder. The error names each log that showed neither, and the pins of the others still come with it.
// A silent log may be sealed too, so its archive is read, but its replicas are not waited for.
func (f *Folder) UnconfirmedSeals(ctx context.Context, sealed, silent []*layout.Log) (pins []Pin, failure error) {
	for _, log := range slices.Concat(silent, sealed) {
		switch final, confirmed, err := f.examineSeal(ctx, log, slices.Contains(silent, log)); {
		case err != nil:
			failure = errors.Join(failure, fmt.Errorf("the seal of log %s could not be examined: %w", log.Name, err))
		case !confirmed:
			pins = append(pins, Pin{log.Name, new(log.ID())[:], final.Size, final.Root[:]})
		}
	}
	return pins, failure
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
	return move.Operator{Host: host.OS{}, Net: f.Net(), Layout: f.Layout}.ExamineSeal(ctx, log)
}

// AddPins puts some pins in the PublicFile. It needs no secrets, and makes no revision, since no node reads them.
func (f *Folder) AddPins(pins []Pin) error {
	if pins = slices.DeleteFunc(slices.Clone(pins), f.HasPin); len(pins) == 0 {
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
	public.Pins = append(readPins(f.Dir), pins...)
	return Save(path, encode(public))
}
