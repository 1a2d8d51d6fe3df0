package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Origins says where some versions of a label came from, starting with the one that is named. It shows no value and proves nothing.
var Origins = rpc.Method[LabelVersion, OriginPage]{Name: "origins", Callers: []layout.Role{layout.Replica}}

// MaxOrigins bounds the versions of an OriginPage, each of which may cost a read from the disk.
const MaxOrigins = 256

// OriginPage answers Origins.
type OriginPage struct {
	Versions []VersionOrigin `json:"versions"`
	// Published is the label's latest publication, and PublishedAt the first size that shows it.
	Published   epoch.Publication `json:"published"`
	PublishedAt kt.Size           `json:"published_at"`
}

// VersionOrigin is when a version was added, and what its opening is stamped with.
type VersionOrigin struct {
	Entry  kt.Position  `json:"entry"`
	Time   kt.Timestamp `json:"time"`
	Origin epoch.Origin `json:"origin"`
}
