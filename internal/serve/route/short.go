package route

import (
	"context"
	"math/bits"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
)

// fewestToShare is how many searches it takes for a batch's tops to save more than they cost.
const fewestToShare = 16

// readTops returns the tops that go with a batch in the short form, and tells its searches of them.
// A level is worth sending whole while it has no more nodes than there are searches to pass through it.
// A top that cannot be read only makes the answer longer.
func (x *request) readTops(ctx context.Context, open []int) (encoded [][]byte) {
	searches := 0
	for _, i := range open {
		if x.items[i].AsksCurrent() {
			searches++
		}
	}
	if searches < fewestToShare {
		return nil
	}
	var tops []*kt.Top
	names := kt.TopNamesAt(x.view.Store.Log(), x.question.At.Size)
	searched := kt.SearchEntries(x.view.Store.Log(), x.question.At.Size, x.Configuration.Window)
	for _, name := range names[len(names)-len(searched):] {
		q := query.Query{Request: &api.Request{Op: api.OpTop}, Lane: cell.Bulk, Top: kt.TopRequest{Name: name}}
		q.Top.Depth = uint8(bits.Len(uint(searches)))
		if !x.Holds(x.view, &q) {
			break
		}
		reply, err := x.Read.Prove(ctx, &q, x.view, x.question.At, false, nil)
		if err != nil {
			break
		}
		if top, err := kt.ParseTop(reply.Body); err == nil {
			tops, encoded = append(tops, top), append(encoded, reply.Body)
		}
	}
	x.question.Request.Tops = kt.ListTops(tops)
	for _, i := range open {
		x.items[i].Tops = x.question.Request.Tops
	}
	return encoded
}
