package protocol

import (
	"cmp"
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// ReadExcerpt takes an encoded kt.OwnerCloseRequest for the final head, and asks the holder of its label.
var ReadExcerpt = rpc.Method[Blob, Excerpt]{Name: "excerpt", Callers: []layout.Role{layout.Lookup}}

// An excerpt is not made for more versions or bytes of values than this.
const (
	mostExcerptVersions = 64
	mostExcerptBytes    = 256 << 10
)

// Excerpt is as much of a label's record as closing from some entry reads. As a kt.LabelReader, it says
// that entry 0 added all the versions up to that one.
type Excerpt struct {
	// TooLong says that the excerpt is empty, and the holder should answer the request itself.
	TooLong bool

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
	if count-first > mostExcerptVersions {
		return &Excerpt{TooLong: true}
	}
	e, size := &Excerpt{first: kt.Version(first)}, 0
	ladders := kt.AppendLadder(nil, kt.Version(max(first, 1)-1))
	for v := e.first; int(v) < count; v++ {
		opening, value, _ := label.Value(v)
		size += len(value)
		if size > mostExcerptBytes {
			return &Excerpt{TooLong: true}
		}
		e.versions = append(e.versions, excerptVersion{label.Position(v), label.Commitment(v), opening, slices.Clone(value)})
		ladders = kt.AppendLadder(ladders, v)
	}
	slices.Sort(ladders)
	for _, v := range slices.Compact(ladders) {
		step := label.Step(v)
		e.steps = append(e.steps, kt.Step{Version: v, Key: step.Key, Proof: slices.Clone(step.Proof)})
	}
	return e
}

// Code implements wire.Message.
func (e *Excerpt) Code(c *wire.Codec) {
	c.Bool(&e.TooLong)
	wire.Uint(c, &e.first)
	wire.Slice(c, &e.versions, func(v *excerptVersion, c *wire.Codec) {
		wire.Uint(c, &v.position)
		c.Fixed(v.commitment[:])
		c.Fixed(v.opening[:])
		c.Bytes(&v.value)
	})
	wire.Slice(c, &e.steps, epoch.CodeStep)
}

// Count implements kt.LabelReader.
func (e *Excerpt) Count() int { return int(e.first) + len(e.versions) }

func (e *Excerpt) version(v kt.Version) excerptVersion {
	if v < e.first {
		return excerptVersion{}
	}
	return e.versions[v-e.first]
}

// Position implements kt.LabelReader.
func (e *Excerpt) Position(v kt.Version) kt.Position { return e.version(v).position }

// Commitment implements kt.LabelReader.
func (e *Excerpt) Commitment(v kt.Version) kt.Hash { return e.version(v).commitment }

// Value implements kt.LabelReader.
func (e *Excerpt) Value(v kt.Version) (kt.Opening, []byte, bool) {
	version := e.version(v)
	return version.opening, version.value, len(version.value) > 0
}

// Step implements kt.LabelReader, for the steps of the versions' ladders.
func (e *Excerpt) Step(v kt.Version) kt.Step {
	i, _ := slices.BinarySearchFunc(e.steps, v, func(s kt.Step, v kt.Version) int { return cmp.Compare(s.Version, v) })
	return e.steps[i]
}
