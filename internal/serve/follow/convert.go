package follow

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/internal/store"
)

// convert replaces any files of an earlier release in a replica's folder, and shows the operator how far it has come.
func (f *Follower) convert(ctx context.Context) error {
	files, onDisk := f.options.Storage.(Files)
	if !onDisk {
		return nil
	}
	defer f.wait("")
	return store.Convert(ctx, f.env.Host, f.env.Disk, files.config(), store.Sources{Net: f.env.Net, Replicas: f.donors()}, func(done, all int) {
		f.wait(fmt.Sprintf("for its files to be converted: %d of %d partitions are done", done, all))
	})
}
