package cell

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// WholePaths asks any replica for paths from the root, in entries that a lookup server of 0.5.0 lacks. No later one calls it.
var WholePaths = rpc.Method[PathQueries, protocol.Blob]{Name: "whole-paths", Callers: []layout.Role{layout.Lookup}}

// MostWholePaths take about a megabyte.
const MostWholePaths = 1024

// PathQueries is some for a kt.PrefixReader.
type PathQueries []kt.PathQuery

// Code implements wire.Message.
func (q *PathQueries) Code(c *wire.Codec) {
	var before *kt.PathQuery
	wire.Slice(c, (*[]kt.PathQuery)(q), func(query *kt.PathQuery, c *wire.Codec) {
		c.Fixed(query.Key[:])
		wire.Uint(c, &query.Entry)
		c.Require(before == nil || before.Key != query.Key || before.Entry < query.Entry)
		before = query
	})
	c.Require(len(*q) > 0 && len(*q) <= MostWholePaths)
}

// Size returns that of the least log which has all their entries.
func (q PathQueries) Size() (size kt.Size) {
	for i := range q {
		size = max(size, q[i].Entry.Size())
	}
	return size
}

// Answer returns the answer to WholePaths.
func (q PathQueries) Answer(from kt.PrefixReader) (*protocol.Blob, error) {
	paths := make([]kt.Path, len(q))
	if err := from.ReadPaths(q, paths); err != nil {
		return nil, err
	}
	return new(protocol.Blob(wire.Append(nil, &bottom{paths: paths}))), nil
}
