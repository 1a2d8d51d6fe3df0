package protocol

import (
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Calls that any replica answers, passing each label on to the replica that holds it.
var (
	// Ask answers a client's request with no token check. A replica limits what each role may ask.
	Ask = rpc.Method[Question, Answer]{
		Name: "ask", Callers: []layout.Role{layout.Replica, layout.Lookup, layout.Sequencer, layout.Witness},
	}
	// Put makes the operator's writes, and returns once a signed head shows the outcome of each.
	Put = rpc.Method[Puts, PutResults]{
		Name: "put", Bulk: true, Foreign: true,
		Callers: []layout.Role{layout.Replica, layout.Mover, layout.Registrar},
	}
	// ReadRecord returns the record under one reserved label, without its envelope or a proof,
	// from a head that was the latest during the call. It fails with api.NotFound if there is none.
	ReadRecord = rpc.Method[Labels, Item]{Name: "read-record", Foreign: true, Callers: []layout.Role{layout.Replica, layout.Lookup, layout.Mover, layout.Registrar, layout.Viewer, layout.Publisher}}
	// RootAt describes the head at a size that the replica has reached.
	RootAt = rpc.Method[kt.Size, PastHead]{Name: "root-at"}
	// EntryOf says which entry added a version of a label. It shows no value, so a sealed log answers while every later log is down.
	EntryOf = rpc.Method[LabelVersion, Insertion]{Name: "entry-of", Callers: []layout.Role{layout.Replica}}
	// ReplicaStatus is answered at any time, even before the replica serves.
	ReplicaStatus = rpc.Method[rpc.None, ReplicaState]{
		Name: "replica-status", Foreign: true,
		Callers: []layout.Role{layout.Replica, layout.Lookup, layout.Sequencer, layout.Mover, layout.Witness, layout.Registrar, layout.Viewer, layout.Publisher},
	}
)

// PastHead is the log tree's root at some size, and the timestamp of its last entry.
type PastHead struct {
	Root      kt.Hash
	Timestamp kt.Timestamp
}

// Code implements wire.Message.
func (h *PastHead) Code(c *wire.Codec) {
	c.Fixed(h.Root[:])
	wire.Uint(c, &h.Timestamp)
}

// Question is a client's request on its way between nodes.
type Question struct {
	Request api.Request
	// At, unless its size is zero, is the head to answer at. It may be any past one.
	// A long signature may be left out, and is then asked for with ErrNeedsSignature unless the holder has it.
	At kt.TreeHead
	// Current refuses a search at At for a label that has since been tombstoned. With an update it
	// stands for Request.ThenSearch: the caller will search for the current version itself.
	Current bool
	// Here forbids passing the request on. With a batch it needs At, whose signature the answer leaves out if that is long.
	Here bool
	// Fence spares the holder a question that the caller has asked since the request arrived.
	Fence Fence
	// TokenKey lets a holder refuse a token whose key has been dropped, which the caller may not know.
	TokenKey tokenkey.Use
}

// Code implements wire.Message.
func (q *Question) Code(c *wire.Codec) {
	wire.String(c, &q.Request.Op)
	c.Bytes(&q.Request.Body)
	wire.Uint(c, &q.Request.MinSize)
	c.Bool(&q.Request.Closing)
	wire.String(c, &q.Request.Nonce)
	c.Bool(&q.Request.Short)
	c.Bytes((*[]byte)(&q.Request.Tops))
	wire.Uint(c, &q.At.Size)
	c.Bytes(&q.At.Signature)
	c.Bool(&q.Current)
	c.Bool(&q.Here)
	if !c.Reading() || c.Unread() > 0 {
		q.Fence.Code(c)
		q.TokenKey.Code(c)
	}
	if !c.Reading() || c.Unread() > 0 { // release 0.7.0 ends here
		terms := api.AppendTerms(nil, &q.Request)
		if c.Bytes(&terms); c.Reading() {
			api.CutTerms(terms, &q.Request)
		}
	}
}

// ErrNeedsSignature refuses a Question that lacks the signature of a head which is not among the holder's latest.
var ErrNeedsSignature = api.Errorf(api.NotFound, "this server needs that head's signature")

// Answer is a reply on its way between nodes.
type Answer api.Reply

// Code implements wire.Message.
func (a *Answer) Code(c *wire.Codec) {
	c.Bytes(&a.Body)
	c.Bool(&a.Absent)
	c.Bool(&a.Sealed)
	c.Bool(&a.Short)
	c.Bytes(&a.Attached)
	if !c.Reading() || c.Unread() > 0 { // release 0.5.0 ends here
		wire.String(c, &a.Outcome)
	}
}

// Intent is the reason for an operator's write.
type Intent uint8

// The intents. Each is safe to repeat.
const (
	// Create writes version 0 of a user's label in a log that has no predecessor, or whose
	// predecessor is sealed. If it exists already, it is compared.
	Create Intent = iota
	// Copy is a Create by a mover, whatever the state of the predecessor.
	Copy
	// Tombstone adds the tombstone in Value to a label below the fence.
	Tombstone
	// Record writes the only version of a reserved label. If it exists already, it is compared.
	Record
	// Seal is the Record that seals the log.
	Seal
	// Erase destroys a label's values. Unless the label has a tombstone, it adds a
	// chain.KindErased version. A sealed log refuses it: see Erasures. Value is unused.
	Erase
	// Precompute writes nothing. The label's holder evaluates the VRF for its next version, and keeps
	// the result for a Copy or a Tombstone that is soon to come. Value is unused. For a label with no version, the
	// result has the Proof that a Copy will have, unless the holder lacks room for it or runs release 0.5.0.
	Precompute
	// Distrust compares version 0 as Copy does, and adds no version. If the label still has the publication that
	// came with that version, and its revision is not the item's, it takes the item's revision and a mark, such as epoch.Recovered.
	Distrust
	// Doubt compares likewise. If that is the label's only version and has the item's value, its publication gets a mark, such as epoch.Doubted.
	Doubt
	_ // release 0.6.1 erased with this intent and left no mark, so replicas refuse it
	// Fill is a Copy by a recovery. It fails with api.Forbidden once the log has the verdict FillCancelled, so none is saved
	// more than CheckWindow entries after that. Release 0.6.0 calls it api.Invalid.
	Fill
	// EraseAgain is Erase, unless the label's last value has an opening that Value does not list. That value is then kept, and
	// the outcome is Present. The earlier values are destroyed once a mark of erasure follows them, and the kept value is
	// written again after that mark. A sealed log refuses to keep a value, and release 0.6.1 calls this intent api.Invalid.
	EraseAgain
	// EraseSince is Erase, from an operator who read the record of erasures after the log had the size that Value holds, in 8 bytes.
	// If the label has got a value since then, the erasure may have been completed or withdrawn before that value was saved.
	// Nothing is then written, and the outcome is Differs. Release 0.7.0 calls this intent api.Invalid.
	EraseSince
)

// Destroys reports whether an intent destroys values.
func (i Intent) Destroys() bool { return i == Erase || i == EraseAgain || i == EraseSince }

// MaxPuts bounds the items in one Put.
const MaxPuts = 4096

// Item is one label and its stored value, in its envelope.
type Item struct {
	Label []byte
	Value []byte
	// Opening, unless it is zero, is the one that a Copy or a mark of erasure is to have. Only a Page and Puts carry it.
	Opening kt.Opening
	// Published is the publication that a Copy or a Create is to have. It is carried likewise.
	Published epoch.Publication
}

// Code implements wire.Message.
func (i *Item) Code(c *wire.Codec) {
	c.Bytes(&i.Label)
	c.Bytes(&i.Value)
}

// codeOpenings ends a message of items. Release 0.4.0 and the first builds of 0.5.0 end before it.
func codeOpenings(c *wire.Codec, items []Item) {
	if c.Reading() && c.Unread() == 0 {
		return
	}
	var places []int
	for i := range items {
		if items[i].Opening != (kt.Opening{}) {
			places = append(places, i)
		}
	}
	wire.Slice(c, &places, func(i *int, c *wire.Codec) {
		wire.Uint(c, i)
		if c.Require(*i < len(items)); *i < len(items) {
			c.Fixed(items[*i].Opening[:])
		}
	})
}

// DoubtsRoots returns the labels under which a log may hold a recovery's list of doubts, the latest first.
func DoubtsRoots(cluster *layout.Cluster, log *layout.Log) (roots [][]byte) {
	for ; log != nil && log.Predecessor != ""; log = cluster.Log(log.Predecessor) {
		roots = append(roots, chain.TopicDoubts.Label(log.ID()))
	}
	return roots
}

// RecordItem returns the item that puts a record under a reserved label about a log.
func RecordItem(topic chain.Topic, log kt.Hash, record []byte) Item {
	return Item{Label: topic.Label(log), Value: chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode()}
}

// Puts is a batch of the operator's writes.
type Puts struct {
	Intent Intent
	Items  []Item
	Here   bool // forbids passing the items on
}

// publishedIntent is added to the intent of items that have publications. Release 0.5.0 then refuses them, and does not drop those.
const publishedIntent Intent = 0x40

// Code implements wire.Message.
func (p *Puts) Code(c *wire.Codec) {
	intent := p.Intent
	if anyPublished(p.Items) {
		intent |= publishedIntent
	}
	if wire.Uint(c, &intent); c.Reading() {
		p.Intent = intent &^ publishedIntent
	}
	wire.Slice(c, &p.Items, (*Item).Code)
	c.Bool(&p.Here)
	codeOpenings(c, p.Items)
	if intent&publishedIntent != 0 {
		codePublications(c, p.Items)
	}
	c.Require(p.Intent <= EraseSince && len(p.Items) <= MaxPuts)
}

// Outcome is the fate of one item.
type Outcome uint8

// The outcomes.
const (
	Saved   Outcome = iota // by this call or an earlier one
	Differs                // the version exists with another value, or an EraseSince has met a value that may be a later one
	Refused                // the fence, the seal or the predecessor forbids it
	Present                // in place of Saved, for a Create that found its value there before it wrote anything, and an EraseAgain that kept one
	Absent                 // the label that was to be erased or compared has no version
)

// PutResult is the fate of one item, and what a mover needs to check a copy against a head.
type PutResult struct {
	Outcome Outcome
	Opening kt.Opening // of a saved Copy
	Leaf    kt.Leaf    // likewise
	Proof   []byte     // by the VRF, of that leaf's key
	Emptied Moment     // of an Erase; zero from a sealed log, and from a replica that does not say
}

// Moment is the last head up to which a label has no value left. What was saved after it has been spared.
type Moment struct {
	Size kt.Size      `json:"tree_size"`
	Time kt.Timestamp `json:"timestamp"`
}

// PutResults answers a Put.
type PutResults struct {
	Size kt.Size // of a signed head that shows every outcome
	Each []PutResult
}

// Code implements wire.Message.
func (p *PutResults) Code(c *wire.Codec) {
	wire.Uint(c, &p.Size)
	wire.Slice(c, &p.Each, func(r *PutResult, c *wire.Codec) {
		wire.Uint(c, &r.Outcome)
		c.Fixed(r.Opening[:])
		epoch.CodeLeaf(&r.Leaf, c)
	})
	if !c.Reading() || c.Unread() > 0 { // release 0.4.0 ends here
		for i := range p.Each {
			c.Bytes(&p.Each[i].Proof)
		}
	}
	if !c.Reading() || c.Unread() > 0 { // and the first builds of 0.5.0 here
		for i := range p.Each {
			wire.Uint(c, &p.Each[i].Emptied.Size)
			wire.Uint(c, &p.Each[i].Emptied.Time)
		}
	}
}

// Phase is how far a replica has come since it started.
type Phase string

// The phases.
const (
	Opening    Phase = "opening"
	Copying    Phase = "copying"
	CatchingUp Phase = "catching-up"
	Serving    Phase = "serving"
	Forked     Phase = "forked" // it holds epochs that the sequencers lack
)

// LabelVersion names a version that a label has at the head of some size.
type LabelVersion struct {
	Label   []byte     `json:"label"`
	Version kt.Version `json:"version"`
	Size    kt.Size    `json:"size"`
	Here    bool       `json:"here"` // forbids passing it on
}

// Insertion is an entry, and the first of the versions that it added to a label.
type Insertion struct {
	Entry kt.Position `json:"entry"`
	First kt.Version  `json:"first"`
	// Erased says that the first version is a mark of erasure, or that its value has been erased.
	Erased bool `json:"erased"`
}

// ReplicaState is one replica's view of itself.
type ReplicaState struct {
	Phase     Phase         `json:"phase"`
	Voting    bool          `json:"voting"`
	Cursor    epoch.Cursor  `json:"cursor"`
	Chain     kt.Hash       `json:"chain"` // of the last epoch that it holds
	Head      kt.SignedRoot `json:"head"`
	Timestamp kt.Timestamp  `json:"timestamp"`
	Sealed    bool          `json:"sealed"`
	Marks     epoch.Marks   `json:"marks"`
	Census    epoch.Census  `json:"census"`
	MoveRate  float64       `json:"move_rate"` // tombstones a second, lately
	DiskBytes int64         `json:"disk_bytes"`
	Rebuilds  uint64        `json:"rebuilds"` // after damage or a root mismatch, since it started
	// VotesSince is that of its layout.Node when it earned its vote. Release 0.7.0 never says.
	VotesSince uint64 `json:"votes_since,omitempty"`
	// Unaudited says that it can answer no phone, for want of a head from the log's auditor.
	Unaudited bool `json:"unaudited,omitempty"`
	// AuditLag is how much older the auditor's last entry is than the log's. MaxAuditLag is zero unless the log is in auditing mode, and in release 0.5.0.
	AuditLag    time.Duration `json:"audit_lag,omitempty"`
	MaxAuditLag time.Duration `json:"max_audit_lag,omitempty"`
	// Unleased says that it gives no value as current, although it is still ready if the whole log has no leader.
	Unleased bool `json:"unleased,omitempty"`
	// SealedLease says that its log is sealed, and that its last poll of the running log succeeded.
	SealedLease bool `json:"sealed_lease,omitempty"`
	// TokenKeys are the latest that it knows of. It tells them only to replicas and lookup servers, and release 0.6.1 to none.
	TokenKeys *tokenkey.Set `json:"token_keys,omitempty"`
	// Unready says that phones should not be sent to it. An earlier release never says so.
	Unready bool `json:"unready,omitempty"`
	// Strained says that lookups or updates have lately waited long for its processors.
	Strained bool `json:"strained,omitempty"`
	// ReadsRevisions is false in release 0.5.0, which cannot follow a log past a write that has a publication.
	ReadsRevisions bool `json:"reads_revisions,omitempty"`
	// Serves is the partitions that it answers for, which during resharding are not the layout's. It is nil unless it is serving, and in release 0.5.0.
	Serves *epoch.Range `json:"serves,omitempty"`
	// Uncounted says why the leader gets no vote from a voter, if it knows. Release 0.6.0 never says.
	Uncounted string `json:"uncounted,omitempty"`
	// Borrowing says that it lacks some of its partitions, and votes on all of those with their old holders' states.
	Borrowing bool `json:"borrowing,omitempty"`
	// Resharding says how far it has come in taking up other partitions, or what that waits for. It stays in service meanwhile.
	Resharding string `json:"resharding,omitempty"`
	// Waiting says why it cannot copy, or has no vote yet. It reads on from the word "waiting".
	Waiting string `json:"waiting,omitempty"`
}

// VotesAs reports whether the replica has earned its vote since a layout last made it a voter. It may not have seen
// the revisions that took an earlier vote away and gave it another, and may lack the epochs of that time.
func (s *ReplicaState) VotesAs(n *layout.Node) bool { return s.Voting && s.VotesSince == n.VotesSince }

// Within reports whether the replica holds no epoch that another node lacks, given how many heads
// that node has, and the chain of its last epoch.
func (s *ReplicaState) Within(heads kt.Size, chain kt.Hash) bool {
	return s.Cursor.Epochs <= heads || s.Chain == chain
}
