package check

import (
	"context"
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
	opened, err := archive.Open(ctx, files, config)
	if err != nil {
		return fmt.Errorf("the archive of log %s: %w", c.Logs[0], err)
	}
	c.proveEach(func(h *head) error { return opened.Prove(ctx, h.Size, h.Root) })
	return nil
}

func (c *Checker) proveEach(prove func(*head) error) {
	for _, h := range c.heads[0].sorted() {
		if err := prove(h); err != nil {
			c.violate(Archived, "log %s, the head of size %d at %v: %v", c.Logs[0], h.Size, h.at, err)
		} else {
			c.result.Archived++
		}
	}
}
