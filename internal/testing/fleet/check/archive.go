package check

import (
	"context"
	"encoding/hex"
	"fmt"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// ProveArchive checks that the first log's archive leads from each of its recorded heads to its final one.
func (c *Checker) ProveArchive(ctx context.Context, files archive.Fetch, log Public) error {
	config, err := kt.ParseConfiguration(log.Configuration)
	if err != nil {
		return err
	}
	opened, err := c.openArchive(ctx, files, config)
	if err != nil {
		return fmt.Errorf("the archive of log %s: %w", c.Logs[0], err)
	}
	c.proveEach(func(h *head) error { return opened.Prove(ctx, h.Size, h.Root) })
	return nil
}

func (c *Checker) openArchive(ctx context.Context, files archive.Fetch, config *kt.Configuration) (*archive.Archive, error) {
	if !c.recovered() {
		return archive.Open(ctx, files, config)
	}
	var root kt.Hash
	given, err := hex.DecodeString(c.recovery.Root)
	copy(root[:], given)
	return archive.Ended(files, config.Hash(), c.recovery.TreeSize, root), err
}

func (c *Checker) proveEach(prove func(*head) error) {
	for _, h := range c.heads[0].sorted() {
		if c.recovered() && h.Size > c.recovery.TreeSize {
			break // the rest are lost
		}
		if err := prove(h); err != nil {
			c.violate(Archived, "log %s, the head of size %d at %v: %v", c.Logs[0], h.Size, h.at, err)
		} else {
			c.result.Archived++
		}
	}
}
