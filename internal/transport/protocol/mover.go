package protocol

import (
	"math/bits"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Calls that replicas answer for the sake of a move.
var (
	// Frozen lists labels of the replica's own partitions that still wait for their tombstones.
	Frozen = rpc.Method[Scan, Page]{Name: "frozen", Bulk: true, Callers: movers}
	// Include proves where the searches for some keys end in the latest head.
	Include = rpc.Method[Keys, Inclusion]{Name: "include", Bulk: true, Callers: []layout.Role{layout.Mover, layout.Publisher}, Foreign: true}
	// Echo returns what it is sent, which shows a mover that large messages pass both ways. A replica of 0.5.0 lacks it.
	Echo = rpc.Method[[]byte, []byte]{Name: "echo", Callers: movers, Foreign: true}
	// Left asks the previous log whether each label has left it, by a tombstone or by the seal.
	Left = rpc.Method[Labels, Flags]{Name: "left", Callers: replicas, Foreign: true}
	// ReachesPredecessor asks a replica whether it could call Left, if it still needs to. Release 0.6.0 lacks it.
	ReachesPredecessor = rpc.Method[rpc.None, bool]{Name: "reaches-predecessor", Callers: []layout.Role{layout.Viewer}, Foreign: true}
	// Used asks the next log whether each label has a version in it, or it is sealed, as of some instant during the call.
	Used = rpc.Method[Labels, Flags]{Name: "used", Callers: []layout.Role{layout.Replica, layout.Lookup}, Foreign: true}
	// CopyErased asks it likewise whether each label's first version is erased, or the log is sealed. Release 0.6.0 lacks it.
	CopyErased = rpc.Method[Labels, Flags]{Name: "copy-erased", Callers: Used.Callers, Foreign: true}
)

// Hurry asks a mover to move a frozen label out of turn, since an update waits for it. Release 0.6.1 lacks it.
var Hurry = rpc.Method[Spot, rpc.None]{Name: "hurry", Callers: replicas}

// Spot is a label's place in the order of a move.
type Spot struct {
	Partition epoch.Partition `json:"partition"`
	Rank      epoch.Rank      `json:"rank"`
}

// Scan selects the labels of some partitions whose ranks are at least From and below To.
type Scan struct {
	Range    epoch.Range
	From, To epoch.Rank
	MinSize  kt.Size // of the head to read at, which must have fenced To
	// Ahead asks for the labels alone, of ranks that need only have been announced.
	Ahead bool
	// Publications says that the caller carries those along. A mover of release 0.5.0 does not, and gets no label that has one.
	Publications bool
}

// Page is the start of a scan's result, each label with its last value.
type Page struct {
	Items []Item
	More  bool
}

// Code implements wire.Message.
func (p *Page) Code(c *wire.Codec) {
	wire.Slice(c, &p.Items, (*Item).Code)
	c.Bool(&p.More)
	codeOpenings(c, p.Items)
	if published := anyPublished(p.Items); !c.Reading() || c.Unread() > 0 { // release 0.5.0 ends here
		if c.Bool(&published); published {
			codePublications(c, p.Items)
		}
	}
}

// Keys is distinct search keys, and the least size at which to look for them.
type Keys struct {
	Keys    []kt.SearchKey
	MinSize kt.Size
}

// Code implements wire.Message.
func (k *Keys) Code(c *wire.Codec) {
	wire.Slice(c, &k.Keys, func(key *kt.SearchKey, c *wire.Codec) { c.Fixed(key[:]) })
	wire.Uint(c, &k.MinSize)
	c.Require(len(k.Keys) > 0 && len(k.Keys) <= MaxPuts)
}

// Inclusion is a prefix proof in a log's last entry, and what ties that entry to the signed head.
type Inclusion struct {
	Head      kt.TreeHead
	Before    []kt.Hash // the full subtrees of the log without its last entry
	Timestamp kt.Timestamp
	Proof     []byte // a PrefixProof in the draft's encoding
}

// Code implements wire.Message.
func (i *Inclusion) Code(c *wire.Codec) {
	wire.Uint(c, &i.Head.Size)
	c.Bytes(&i.Head.Signature)
	wire.Slice(c, &i.Before, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
	wire.Uint(c, &i.Timestamp)
	c.Bytes(&i.Proof)
	c.Require(i.Head.Size > 0 && len(i.Before) == bits.OnesCount64(uint64(i.Head.Size-1)))
}

// Labels is a list of labels.
type Labels struct {
	Each [][]byte
	Here bool // forbids passing them on
}

// Code implements wire.Message.
func (l *Labels) Code(c *wire.Codec) {
	wire.Slice(c, &l.Each, func(label *[]byte, c *wire.Codec) { c.Bytes(label) })
	c.Bool(&l.Here)
}

// Flags is a yes or no for each thing asked about.
type Flags []bool

// Code implements wire.Message.
func (f *Flags) Code(c *wire.Codec) {
	wire.Slice(c, (*[]bool)(f), func(b *bool, c *wire.Codec) { c.Bool(b) })
}
