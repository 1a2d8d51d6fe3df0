package state

import (
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The format of each kind of record.

// ends reports a record that was written before the fields that follow existed.
func ends(c *wire.Codec) bool { return c.Reading() && c.Unread() == 0 }

type logRecord struct {
	introduction []byte
	*Log
}

func (l *logRecord) Code(c *wire.Codec) {
	c.Bytes(&l.introduction)
	codeOptional(c, &l.View, (*kt.View).Encode, kt.ParseView)
	c.Bool(&l.Since.Set)
	wire.Uint(c, &l.Since.Value)
	c.Bool(&l.Lived)
	codeFinal(c, &l.Final)
	c.Fixed(l.Heir[:])
	stands := l.Stands()
	c.Bool(&stands)
	c.Bool(&l.Retired)
	wire.Uint(c, &l.History)
	c.Require(l.History <= Unverified && (l.Final != nil || !stands && !l.Retired && l.History == Open))
	if ends(c) {
		// The first format did not note how a log was sealed, and kept nothing unchecked of a retired one.
		l.Judged.Seal = l.History != Open
	} else {
		l.codeLater(c)
	}
	if stands && l.Recorded == nil {
		l.Recorded = l.Final
	}
}

func (l *logRecord) codeLater(c *wire.Codec) {
	codeFinal(c, &l.Recorded)
	wire.Uint(c, &l.RecordedBy)
	for _, flag := range []*bool{&l.Announced, &l.Judged.Seal, &l.Judged.Receipt, &l.Judged.Order, &l.CopyUnchecked} {
		c.Bool(flag)
	}
	if !ends(c) {
		wire.Uint(c, &l.Compared)
	}
	if !ends(c) { // format 2 noted a paused pass by two labels and a size, and that pass starts again
		wire.String(c, new(string))
		wire.String(c, new(string))
		wire.Uint(c, new(kt.Size))
	}
	if !ends(c) {
		wire.Uint(c, &l.LatestPass)
		wire.Uint(c, &l.PausedPass)
	}
	if ends(c) {
		return
	}
	audited := l.Audited
	if c.Bool(&audited); c.Reading() {
		l.WasAudited = audited
	}
	c.Bool(&l.OutOfTime)
	wire.Slice(c, &l.Strangers, func(s *Stranger, c *wire.Codec) {
		wire.String(c, &s.Op)
		c.Bytes(&s.Response)
	})
	if !ends(c) {
		codeHashes(c, &l.Inherited)
	}
	if !ends(c) {
		c.Bool(&l.SealExamined)
	}
	if !ends(c) {
		c.Bool(&l.AwaitsIndex)
	}
	if !ends(c) && (c.Reading() || l.CutShort) {
		c.Bool(&l.CutShort)
	}
}

// Code implements wire.Message. It leaves out the last fields while they are zero.
func (k *Contact) Code(c *wire.Codec) {
	codeOptional(c, &k.Watch, (*kt.Contact).Encode, kt.ParseContact)
	wire.Uint(c, &k.Versions)
	codeTombstone(c, &k.Tombstone)
	ticketed := k.Ticket != kt.Ticket{}
	copied := ticketed || k.Copy != kt.Hash{}
	forbidden := copied || k.Checked.ForbiddenIn > 0
	seen := forbidden || k.Seen != kt.Hash{}
	checked := seen || k.Checked != Checked{}
	if !ends(c) && (c.Reading() || checked || k.Value != kt.Hash{}) {
		c.Fixed(k.Value[:])
	}
	if !ends(c) && (c.Reading() || checked) {
		wire.Uint(c, &k.Checked.WatchedIn)
		wire.Uint(c, &k.Checked.SearchedIn)
		wire.Uint(c, &k.Checked.SearchedAt)
	}
	if !ends(c) && (c.Reading() || seen) {
		c.Fixed(k.Seen[:])
	}
	if !ends(c) && (c.Reading() || forbidden) {
		wire.Uint(c, &k.Checked.ForbiddenIn)
	}
	if !ends(c) && (c.Reading() || copied) {
		c.Fixed(k.Copy[:])
	}
	if !ends(c) && (c.Reading() || ticketed) {
		c.Fixed(k.Ticket[:])
	}
}

// Code implements wire.Message.
func (a *Account) Code(c *wire.Codec) {
	a.codeOwnership(c, func(t *Track, c *wire.Codec) {
		t.codeLegacy(c)
		c.Bool(&t.Start.Set)
		wire.Uint(c, &t.Start.Value)
	})
	a.Writes.Code(c)
	if !a.codeLater(c) {
		update.InferOrder(&a.Writes)
	}
}

// codeLater reports whether the record has the fields of format 9.
func (a *Account) codeLater(c *wire.Codec) bool {
	if ends(c) {
		return false
	}
	for i := range a.Tracks {
		t := &a.Tracks[i]
		wire.Uint(c, &t.Copied.Kind)
		c.Fixed(t.Copied.Digest[:])
		wire.Uint(c, &t.NextCopyAt)
		t.Held.code(c)
	}
	if ends(c) {
		return false
	}
	a.Writes.CodeFormat7(c)
	for i := range a.Tracks {
		a.Tracks[i].Held.codeOpenings(c)
	}
	if !ends(c) {
		a.codeFormat8(c)
	}
	if ends(c) {
		return false
	}
	a.Writes.CodeFormat9(c)
	a.Expected.CodeFormat9(c)
	erasures := c.Reading() || !a.Erasures.isZero() || a.Expected.IsObscured()
	if !ends(c) && (erasures || a.Copy != kt.Hash{}) {
		c.Fixed(a.Copy[:])
	}
	if !ends(c) && erasures { // since format 11
		a.Erasures.code(c)
	}
	if !ends(c) && erasures {
		a.Expected.CodeFormat12(c)
	}
	return true
}

func (a *Account) codeFormat8(c *wire.Codec) {
	a.Expected.Code(c)
	wire.Uint(c, new(uint64)) // unused
	for i := range a.Tracks {
		t := &a.Tracks[i]
		c.Bool(&t.AfterGap)
		for j := range t.Held.Versions {
			wire.Uint(c, &t.Held.Versions[j].Lacked)
		}
	}
}

func (a *Account) codeOwnership(c *wire.Codec, codeTrack func(*Track, *wire.Codec)) {
	wire.Slice(c, &a.Tracks, codeTrack)
	wire.Uint(c, &a.Last.Kind)
	c.Fixed(a.Last.Digest[:])
	c.Bool(&a.Settled)
}

func (t *Track) codeLegacy(c *wire.Codec) {
	wire.Uint(c, &t.Log)
	codeOptional(c, &t.Owner, (*kt.Owner).Encode, kt.ParseOwner)
	c.Bool(&t.FromZero)
	codeTombstone(c, &t.Arrival)
	wire.Uint(c, &t.Copy)
	wire.Uint(c, &t.Unproven)
	if c.Reading() { // the safe guess, for formats before 8
		t.AfterGap = t.Copy == CopyPossible
	}
}

// Code implements wire.Message.
func (n *Notice) Code(c *wire.Codec) {
	wire.Uint(c, &n.Log.Index)
	c.Fixed(n.Log.ID[:])
	c.Bytes(&n.Label)
	wire.Uint(c, &n.Version)
	c.Bytes(&n.Value)
	c.Bool(&n.Erased)
	wire.String(c, &n.Lie)
	if !ends(c) {
		wire.String(c, &n.Caveat)
	}
	if n.Lie == LieFork || !ends(c) {
		c.Bytes(&n.Evidence)
	}
	if !ends(c) {
		wire.String(c, &n.Detail)
	}
	if !ends(c) { // since format 11
		c.Bool(&n.Withheld)
	}
}

// Code implements wire.Message.
func (r *Recovery) Code(c *wire.Codec) {
	encode := func(notice *chain.Notice) []byte {
		encoded, _ := notice.Encode() // it was parsed, so it fits
		return encoded
	}
	codeOptional(c, &r.Notice, encode, chain.ParseNotice)
	c.Require(r.Notice != nil)
	c.Bool(&r.First)
	wire.Slice(c, &r.Heads, (*LeftHead).code)
	if !ends(c) {
		c.Bool(&r.Compared)
	}
}

// Code implements wire.Message.
func (m *Mark) Code(c *wire.Codec) {
	c.Fixed(m.Last[:])
	if !ends(c) {
		codeHashes(c, &m.Trusted)
		c.Bool(&m.Met)
	}
	if !ends(c) {
		c.Fixed(m.Copy[:])
	}
}

func (l *LeftHead) code(c *wire.Codec) {
	c.Fixed(l.End.Log[:])
	wire.Uint(c, &l.End.Size)
	c.Fixed(l.End.Root[:])
	wire.Uint(c, &l.Head.Size)
	c.Fixed(l.Head.Root[:])
	c.Bytes(&l.Head.Signature)
	lost, doubted := l.Fate == Lost, l.Fate == InDoubt
	c.Bool(&lost)
	c.Bool(&doubted)
	if lost {
		l.Fate = Lost
	} else if doubted {
		l.Fate = InDoubt
	}
}

func codeHashes(c *wire.Codec, hashes *[]kt.Hash) {
	wire.Slice(c, hashes, func(hash *kt.Hash, c *wire.Codec) { c.Fixed(hash[:]) })
}

func codeFinal(c *wire.Codec, head **kt.SignedRoot) {
	codeOptional(c, head, func(head *kt.SignedRoot) []byte { return chain.EncodeFinal(*head) }, func(encoded []byte) (*kt.SignedRoot, error) {
		head, err := chain.ParseFinal(encoded)
		return &head, err
	})
}

func codeTombstone(c *wire.Codec, t *chain.Tombstone) {
	present := *t != chain.Tombstone{}
	c.Bool(&present)
	if present {
		c.Fixed(t.Successor[:])
		wire.Uint(c, &t.CopiedBy)
	}
}

// codeOptional codes a pointer to something that has its own encoding, which is never empty.
func codeOptional[T any](c *wire.Codec, p **T, encode func(*T) []byte, parse func([]byte) (*T, error)) {
	var encoded []byte
	if *p != nil {
		encoded = encode(*p)
	}
	c.Bytes(&encoded)
	if c.Reading() && len(encoded) > 0 {
		var err error
		*p, err = parse(encoded)
		c.Require(err == nil)
	}
}
