package past

import (
	"crypto/rand"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The calls of a build. They need the operator's credential, and each is safe to repeat.
var (
	// The foreman answers these.
	claimCall    = rpc.Method[claim, assignment]{Name: "past-claim"}
	builtCall    = rpc.Method[built, rpc.None]{Name: "past-built"}
	copiedCall   = rpc.Method[epoch.Partition, rpc.None]{Name: "past-copied"}
	genesisCall  = rpc.Method[rpc.None, genesis]{Name: "past-genesis"}
	finishedCall = rpc.Method[string, rpc.None]{Name: "past-finished"}
	lendableCall = rpc.Method[rpc.None, rpc.None]{Name: "past-lendable"}
	filledCall   = rpc.Method[string, rpc.None]{Name: "past-filled"}
	abortCall    = rpc.Method[string, rpc.None]{Name: "past-abort"}

	// Every replica's machine answers these.
	deliverCall = rpc.Method[parcel, rpc.None]{Name: "past-deliver"}
	copyCall    = rpc.Method[filePart, rpc.None]{Name: "past-copy"}
	changesCall = rpc.Method[changesRequest, rootChanges]{Name: "past-changes"}
	appendCall  = rpc.Method[entryRun, rpc.None]{Name: "past-append"}
)

type stage uint8

const (
	provingLabels stage = iota
	buildingTrees
	hashingEntries
	copyingFiles // it starts with buildingTrees, and runs beside the stages between
	finishing
	fillingLookups
	stageCount
)

func (s stage) String() string {
	return [...]string{"proving labels", "building trees", "hashing entries", "copying the last files", "finishing", "filling lookup servers"}[s]
}

type workerID string

func newWorkerID() workerID { return workerID(rand.Text()) }

// claim asks for a job. It is answered with none only once the stage is over.
type claim struct {
	Fingerprint kt.Hash
	Worker      workerID
	Stage       stage
	Finished    assignment // the worker's last job
}

type assignment struct {
	Given bool
	Job   int
}

// built says that a partition's builder has its file and the changes of its root.
type built struct {
	Partition epoch.Partition
	State     epoch.State
}

// genesis is what the sequencers start from.
type genesis struct {
	Head     epoch.Head
	Frontier kt.LogFrontier
}

// parcel is what one job of labels adds to the partitions of one builder.
type parcel struct {
	Job    int
	Pieces []piece
}

type piece struct {
	Partition      epoch.Partition
	Leaves, Labels []byte // frames
}

func (p *parcel) Code(c *wire.Codec) {
	wire.Uint(c, &p.Job)
	wire.Slice(c, &p.Pieces, func(piece *piece, c *wire.Codec) {
		wire.Uint(c, &piece.Partition)
		c.Bytes(&piece.Leaves)
		c.Bytes(&piece.Labels)
	})
}

// filePart is a stretch of one of a finished partition's files, for a replica that did not build it.
type filePart struct {
	Replica string
	Name    string
	Offset  int64
	Bytes   []byte
	Last    bool
}

func (p *filePart) Code(c *wire.Codec) {
	wire.String(c, &p.Replica)
	wire.String(c, &p.Name)
	wire.Uint(c, &p.Offset)
	c.Bytes(&p.Bytes)
	c.Bool(&p.Last)
}

// changesRequest asks for some partitions' roots at entry From, and their changes before entry To.
type changesRequest struct {
	Partitions []epoch.Partition
	From, To   kt.Position
}

type rootChanges []rootChange

func (r *rootChanges) Code(c *wire.Codec) {
	wire.Slice(c, (*[]rootChange)(r), func(change *rootChange, c *wire.Codec) {
		wire.Uint(c, &change.Position)
		wire.Uint(c, &change.Partition)
		wire.Uint(c, &change.Population)
		c.Fixed(change.Hash[:])
	})
}

// entryRun is the prefix roots of one job's entries. An entry that it omits changed nothing.
type entryRun struct {
	Job   int
	Roots []prefixRoot
}

func (r *entryRun) Code(c *wire.Codec) {
	wire.Uint(c, &r.Job)
	wire.Slice(c, &r.Roots, func(root *prefixRoot, c *wire.Codec) {
		wire.Uint(c, &root.Position)
		c.Fixed(root.Hash[:])
	})
}
