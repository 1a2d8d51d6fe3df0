package protocol

import (
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// ReadExcerpt asks the holder of a label. Only lookup servers of 0.5.0 call it.
var ReadExcerpt = rpc.Method[ExcerptRequest, Excerpt]{Name: "excerpt", Callers: []layout.Role{layout.Lookup}}

// ExcerptRequest says which versions are wanted, and how soon.
type ExcerptRequest struct {
	// Closing is an encoded kt.OwnerCloseRequest, of which only the label, its last size and its start count.
	Closing []byte
	// Monitoring says that no user waits for them.
	Monitoring bool
}

// Code implements wire.Message.
func (r *ExcerptRequest) Code(c *wire.Codec) {
	c.Bytes(&r.Closing)
	c.Bool(&r.Monitoring)
}

// An excerpt ends after this many versions, or bytes of values. A page of closing seldom shows more.
const mostExcerptVersions, mostExcerptBytes = 1024, 1 << 20

// Excerpt is the first versions that a label has gained since some entry, and the steps of their ladders.
type Excerpt struct {
	partial  bool // it was cut short, perhaps in the middle of an entry
	first    kt.Version
	versions []excerptVersion // from first on
	steps    []kt.Step        // in order of version
}

type excerptVersion struct {
	position   kt.Position
	commitment kt.Hash
	opening    kt.Opening
	value      []byte // empty if it was erased
}

// NewExcerpt copies what the entries after start need.
func NewExcerpt(label kt.LabelReader, start kt.Position) *Excerpt {
	count := label.Count()
	first := sort.Search(count, func(v int) bool { return label.Position(kt.Version(v)) > start })
	e, size := &Excerpt{first: kt.Version(first)}, 0
	ladders := kt.AppendLadder(nil, kt.Version(max(first, 1)-1))
	for v := e.first; int(v) < min(count, first+mostExcerptVersions) && size < mostExcerptBytes; v++ {
		opening, value, _ := label.Value(v)
		size += len(value)
		e.versions = append(e.versions, excerptVersion{label.Position(v), label.Commitment(v), opening, slices.Clone(value)})
		ladders = kt.AppendLadder(ladders, v)
	}
	e.partial = first+len(e.versions) < count
	slices.Sort(ladders)
	for _, v := range slices.Compact(ladders) {
		step := label.Step(v)
		e.steps = append(e.steps, kt.Step{Version: v, Key: step.Key, Proof: slices.Clone(step.Proof)})
	}
	return e
}

// Code implements wire.Message.
func (e *Excerpt) Code(c *wire.Codec) {
	c.Bool(&e.partial)
	wire.Uint(c, &e.first)
	wire.Slice(c, &e.versions, func(v *excerptVersion, c *wire.Codec) {
		wire.Uint(c, &v.position)
		c.Fixed(v.commitment[:])
		c.Fixed(v.opening[:])
		c.Bytes(&v.value)
	})
	wire.Slice(c, &e.steps, epoch.CodeStep)
}
