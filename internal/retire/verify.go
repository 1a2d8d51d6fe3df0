package retire

import (
	"context"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/tile"
)

// ArchiveReaders is how many files VerifyTiles fetches side by side.
const ArchiveReaders = 16

// VerifyTiles checks a proof through each tile of a log's archive. No one file shows that a copy of an archive is whole.
func VerifyTiles(ctx context.Context, h host.Host, fetch archive.Fetch, end chain.End) error {
	const run = tile.Width * tile.Width // leaves whose proofs share all their upper tiles
	if err := archive.Ended(fetch, end.Log, end.Size, end.Root).Prove(ctx, end.Size, end.Root); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	_ = host.Each(h, int((end.Size+run-1)/run), ArchiveReaders, func(i int) error { // the first failure ends ctx
		tiles := archive.Ended(remembering(fetch), end.Log, end.Size, end.Root)
		for size := kt.Size(i)*run + 1; size <= min(kt.Size(i+1)*run, end.Size) && ctx.Err() == nil; size += tile.Width {
			if _, err := tiles.Extension(ctx, size); err != nil {
				fail(err)
			}
		}
		return nil
	})
	return context.Cause(ctx)
}

// remembering fetches each file once. It is not safe for concurrent use.
func remembering(fetch archive.Fetch) archive.Fetch {
	files := map[string][]byte{}
	return func(ctx context.Context, name string) (_ []byte, err error) {
		if files[name] == nil {
			files[name], err = fetch(ctx, name)
		}
		return files[name], err
	}
}
