package deploy

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/platform/durable"
)

// backupPlacesDir, in the operator's folder, has a file for each place to which a backup has been made from that folder.
const backupPlacesDir = "backup-places"

type backupPlace struct {
	Place string `json:"place"`
}

func (*backupPlace) format() string { return "keyferry backup place 1" }

func (f *Folder) backupPlaceFile(place string) string {
	return filepath.Join(f.Dir, backupPlacesDir, fmt.Sprintf("%.16x.json", sha256.Sum256([]byte(place))))
}

// HasBackedUpTo reports whether NoteBackupPlace has been told of a place.
func (f *Folder) HasBackedUpTo(place string) (bool, error) {
	_, err := os.Stat(f.backupPlaceFile(place))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// NoteBackupPlace records that a place holds a backup.
func (f *Folder) NoteBackupPlace(place string) error {
	return durable.Save(f.backupPlaceFile(place), encode(&backupPlace{place}))
}
