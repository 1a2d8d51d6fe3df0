package store

import (
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
)

// Report describes a store that passed its check.
type Report struct {
	Range  epoch.Range
	Cursor epoch.Cursor
	Head   *epoch.Head  // the last one, or nil; its signature is the caller's to check
	Census epoch.Census // of the range
}

// ErrNoStore reports a folder with none of a store's files.
var ErrNoStore = errors.New("the folder holds no replica's store")

// Check verifies a store that no process has open, and changes nothing. Beyond every checksum, it
// recomputes every stored hash from the leaves, every commitment from its value, the digests from
// the records and the log tree from its entries, and compares them with the last head.
func Check(h host.Host, disk host.Disk, workers int) (Report, error) {
	s, err := openReadOnly(h, disk, workers)
	if err != nil {
		return Report{}, err
	}
	return s.report(), errors.Join(s.verify(), s.Close())
}

func openReadOnly(h host.Host, disk host.Disk, workers int) (*Store, error) {
	names, err := ownFiles(disk)
	names = slices.DeleteFunc(names, isUnfinished)
	switch {
	case err != nil:
		return nil, err
	case len(names) == 0:
		return nil, ErrNoStore
	case !slices.Contains(names, manifestFile):
		return nil, errUnfinished
	}
	m, err := readManifest(disk)
	if err != nil {
		return nil, err
	}
	return load(h, disk, Config{Bits: m.bits, Range: m.held, Workers: workers}, names, false)
}

func (s *Store) verify() error {
	return host.Each(s.host, 1+len(s.partitions), s.config.Workers, func(i int) error {
		if i == 0 {
			return s.verifyLog(checked.Unpaced)
		}
		return s.partitions[i-1].content.Load().verify()
	})
}

func (s *Store) report() Report {
	held := epoch.Head{States: s.States()}
	return Report{s.config.Range, s.Cursor(), s.Head(), held.Census()}
}
