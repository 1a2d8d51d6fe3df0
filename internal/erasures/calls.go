package erasures

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var (
	keeperRoles = []layout.Role{layout.Replica, layout.Witness}
	readerRoles = []layout.Role{layout.Replica, layout.Witness, layout.Publisher}
)

// The calls that a keeper answers. Keepers only pull from each other, and only an operator pushes.
var (
	// compareCall tells where the keeper's set differs from the caller's.
	compareCall = rpc.Method[summary, comparison]{Name: "compare-erasures", Bulk: true, Callers: readerRoles, Foreign: true}
	// fetchCall returns the first few of some records.
	fetchCall = rpc.Method[digestList, recordList]{Name: "fetch-erasures", Bulk: true, Callers: readerRoles, Foreign: true}
	// keepCall succeeds once the keeper has synced some records.
	keepCall = rpc.Method[recordList, Standing]{Name: "keep-erasures", Bulk: true}
)

// Code implements wire.Message.
func (s *Standing) Code(c *wire.Codec) {
	c.Bool(&s.Refilled)
	c.Bool(&s.Serving)
	c.Fixed(s.incarnation[:])
}

// comparison is a keeper's answer to compareCall.
type comparison struct {
	Standing
	buckets uint64     // a bit for each that differs
	digests digestList // all that the keeper has in those buckets
}

// Code implements wire.Message.
func (m *comparison) Code(c *wire.Codec) {
	m.Standing.Code(c)
	wire.Uint(c, &m.buckets)
	m.digests.Code(c)
}

type digestList []digest

// Code implements wire.Message.
func (l *digestList) Code(c *wire.Codec) {
	wire.Slice(c, (*[]digest)(l), func(d *digest, c *wire.Codec) { c.Fixed(d[:]) })
}

type recordList [][]byte

// Code implements wire.Message.
func (l *recordList) Code(c *wire.Codec) {
	wire.Slice(c, (*[][]byte)(l), func(record *[]byte, c *wire.Codec) { c.Bytes(record) })
}
