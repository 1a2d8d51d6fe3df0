package store

import (
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
)

// outdatedFormat is that of the bases of 0.1.0, whose label records had another layout.
const outdatedFormat checked.Format = "KFPARTN\x01"

// upgradeOne merges a partition whose base is outdated, and reports whether there was one.
func (s *Store) upgradeOne(ctx context.Context) (bool, error) {
	return s.mergeSome(ctx, func() []plan {
		outdated := s.some((*content).outdated)
		return outdated[:min(len(outdated), 1)]
	})
}

// upgrade replaces an outdated base, but only with one that adds up to the same state. Every copy
// is converted by the same code, so no other cell could repair a mistake.
func (d *draft) upgrade(disk host.Disk) error {
	trial := d.name() + checked.Unfinished
	if err := checked.Replace(disk, trial, d.fill); err != nil {
		return err
	}
	if err := d.try(disk, trial); err != nil {
		return errors.Join(err, disk.Remove(trial))
	}
	if err := disk.Rename(trial, d.name()); err != nil {
		return err
	}
	return disk.Sync()
}

// try verifies a base. It does not report ErrDamaged, which would have the good files wiped.
func (d *draft) try(disk host.Disk, name string) error {
	c, err := d.open(disk, name)
	if err == nil {
		defer c.release()
		err = c.verify()
	}
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%s is left as it was, since its copy in the new format failed its check (%s): run keyferry fsck", d.name(), err.Error())
	}
	return err
}
