package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// ReadRoom asks a lookup server about its disk. One that is still loading refuses, and one of 0.5.0 tells of its memory instead.
var ReadRoom = rpc.Method[rpc.None, Room]{Name: "room", Foreign: true, Callers: []layout.Role{layout.Mover, layout.Viewer, layout.Publisher}}

// Room is the size of a lookup server's files, and the size at which its disk is full.
type Room struct {
	Budget int64 `json:"budget_bytes"`
	Held   int64 `json:"held_bytes"`
	// Full says that the disk is full. The server then follows the log no further, and passes requests on.
	Full bool `json:"full"`
	// Loaded says that the server has copied its labels' earlier versions, or has tried to.
	Loaded bool `json:"monitors"`
	// BackfillFailure says why it still lacks some of those.
	BackfillFailure string `json:"past_failure,omitempty"`

	Leaves      int64 `json:"leaves"`
	Records     int64 `json:"records"`
	RecordBytes int64 `json:"record_bytes"` // of Held
	PastBytes   int64 `json:"past_bytes"`   // likewise
	// The server holds the records of Share partitions, out of Partitions.
	Share      int `json:"share"`
	Partitions int `json:"partitions"`
}

// Code implements wire.Message.
func (r *Room) Code(c *wire.Codec) {
	for _, n := range []*int64{&r.Budget, &r.Held, &r.Leaves, &r.Records, &r.RecordBytes, &r.PastBytes} {
		wire.Uint(c, n)
	}
	c.Bool(&r.Full)
	c.Bool(&r.Loaded)
	wire.String(c, &r.BackfillFailure)
	wire.Uint(c, &r.Share)
	wire.Uint(c, &r.Partitions)
	c.Require(r.Partitions > 0)
}

// leafBytes is the disk that a leaf takes, and historyBytes its part of the hashes at every earlier entry.
const leafBytes, historyBytes = 90, 100

// MeanRecord returns the bytes that a label's record takes on average.
func (r *Room) MeanRecord() int64 { return r.RecordBytes / max(r.Records, 1) }

// Growth returns how much the server's files grow while its log gains some versions.
// Some of those are the first of new labels, whose records take recordBytes each.
// Unless the server mirrors, it keeps history only for its share.
func (r *Room) Growth(versions, labels, recordBytes int64, mirrors bool) int64 {
	everywhere, inShare := versions*leafBytes, labels*recordBytes
	if mirrors {
		everywhere += versions * historyBytes
	} else {
		inShare += versions * historyBytes
	}
	return everywhere + inShare*int64(r.Share)/int64(r.Partitions)
}

// Trouble says why the server passes some monitoring on, if it does. A nil Room has none.
func (r *Room) Trouble() string {
	if r == nil || r.Full || r.BackfillFailure == "" {
		return ""
	}
	return "without some earlier versions (" + r.BackfillFailure + "): it keeps trying, and others answer for them meanwhile"
}

// Usable returns the part of the budget that a move or an import may fill. A hundredth is left for users' updates.
func (r *Room) Usable() int64 { return r.Budget - r.Budget/100 }
