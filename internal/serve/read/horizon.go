package read

import (
	"context"
	"sort"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
)

// SizeBefore returns how many of the log's entries are older than the view's head by more than an age.
func (r *Path) SizeBefore(ctx context.Context, v *follow.View, age time.Duration) (_ kt.Size, err error) {
	defer r.contain(&err)
	session := r.holdings.NewSession()
	defer session.Close()
	readers, err := session.Open(ctx, &query.Query{Request: &api.Request{Op: api.OpDistinguished}, Lane: cell.Background}, v, v.Size())
	if err != nil {
		return 0, err
	}
	latest := readers.Log.Entry(v.Size().Last()).Timestamp
	older := sort.Search(int(v.Size()), func(i int) bool {
		return readers.Log.Entry(kt.Position(i)).Timestamp+kt.Timestamp(age.Milliseconds()) >= latest
	})
	return kt.Size(older), session.Judge(nil)
}
