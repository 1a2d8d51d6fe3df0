package erasures

import (
	"errors"

	"keyferry.example/keyferry/internal/host"
)

// AddToFolder durably adds records to the set in a folder that no keeper has open.
func AddToFolder(disk host.Disk, records [][]byte) error {
	s, err := open(disk)
	if err != nil {
		return err
	}
	return errors.Join(s.Add(records...), s.file.Close())
}
