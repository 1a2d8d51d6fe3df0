package client

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The format of each kind of record.

// encode returns the value of a record, or nil if it no longer exists.
func (c *Client) encode(key string) []byte {
	switch kind, n, label := splitKey(key); kind {
	case kindFormat:
		if key == recoveryKey {
			return wire.Append(nil, &c.recovery)
		}
		return append([]byte(stateFormat), c.first.ID[:]...)
	case kindFormer:
		if value, ok := c.recovery.former[label]; ok {
			return value[:]
		}
	case kindAddresses:
		return c.listed
	case kindLog:
		if n < uint64(len(c.logs)) {
			return wire.Append(nil, &logRecord{c.logs[n].introduction, c.logs[n]})
		}
	case kindContact:
		if n >= uint64(len(c.logs)) {
			return nil
		}
		if known, ok := c.logs[n].contacts[label]; ok {
			return wire.Append(nil, &known)
		}
	case kindAccount:
		if a := c.accounts[label]; a != nil {
			return wire.Append(nil, a)
		}
	case kindNotice:
		if i, ok := slices.BinarySearchFunc(c.notices, n, func(x notice, n uint64) int { return cmp.Compare(x.serial, n) }); ok {
			return wire.Append(nil, &c.notices[i])
		}
	}
	return nil
}

// decode adds a record to the state. It reports false if no client could have written it.
func (c *Client) decode(record Record, legacy bool) bool {
	switch kind, n, label := splitKey(record.Key); kind {
	case kindFormat:
		return record.Key == recoveryKey && c.decodeRecovery(record.Value)
	case kindFormer:
		var value kt.Hash
		copy(value[:], record.Value)
		put(&c.recovery.former, label, value)
		return len(record.Value) == len(value) && len(label) <= api.MaxLabel && c.recovery.notice != nil
	case kindAddresses:
		c.network.AdoptAddresses(record.Value) // unless the app now ships later ones
		c.listed = c.network.Addresses()
		return label == ""
	case kindLog:
		return label == "" && c.decodeLog(n, record.Value)
	case kindContact:
		var known contact
		if n >= uint64(len(c.logs)) || len(label) > api.MaxLabel || wire.Parse(record.Value, &known) != nil {
			return false
		}
		put(&c.logs[n].contacts, label, known)
		return true
	case kindAccount:
		a := &account{label: []byte(label)}
		put(&c.accounts, label, a)
		if !legacy {
			return wire.Parse(record.Value, a) == nil && c.plausible(a)
		}
		old := &legacyAccount{account: a}
		err := wire.Parse(record.Value, old)
		old.migrate()
		return err == nil && c.plausible(a)
	case kindNotice:
		c.notices, c.lastNotice = append(c.notices, notice{serial: n}), n
		return label == "" && wire.Parse(record.Value, &c.notices[len(c.notices)-1]) == nil
	}
	return false
}

func (c *Client) decodeLog(index uint64, value []byte) bool {
	record := logRecord{state: &logState{endpoint: c.logs[0].endpoint}}
	if wire.Parse(value, &record) != nil {
		return false
	}
	if index == 0 {
		c.logs[0] = record.state
		return len(record.introduction) == 0 || c.recovery.first
	}
	var err error
	record.state.endpoint, err = c.introduced(len(c.logs), record.introduction)
	c.logs = append(c.logs, record.state)
	return err == nil && index == uint64(len(c.logs)-1)
}

// plausible checks what the rest of the package takes for granted about an account.
func (c *Client) plausible(a *account) bool {
	for i, t := range a.tracks {
		known := t.log < len(c.logs)
		if t.log > len(c.logs) || i > 0 && t.log <= a.tracks[i-1].log || t.owner != nil && !known ||
			t.log == 0 && t.arrival != (chain.Tombstone{}) || t.owner == nil && !t.proven() {
			return false
		}
	}
	return len(a.label) <= api.MaxLabel && a.last.Kind < update.Tombstone && a.writes.Latest.Log <= len(c.logs) &&
		(a.reserved() || len(a.tracks) > 0 && a.home().log <= a.writes.Latest.Log) &&
		(a.writes.Latest.Log > 0 || a.writes.Arrival == chain.Tombstone{})
}

type logRecord struct {
	introduction []byte
	state        *logState
}

func (r *logRecord) Code(c *wire.Codec) {
	l := r.state
	c.Bytes(&r.introduction)
	codeOptional(c, &l.view, (*kt.View).Encode, kt.ParseView)
	c.Bool(&l.since.Set)
	wire.Uint(c, &l.since.Value)
	c.Bool(&l.lived)
	codeOptional(c, &l.final, func(head *kt.SignedRoot) []byte { return chain.EncodeFinal(*head) }, parseHead)
	c.Fixed(l.heir[:])
	c.Bool(&l.confirmed)
	c.Bool(&l.retired)
	wire.Uint(c, &l.history)
	c.Require(l.history <= HistoryUnverified && (l.final != nil || !l.confirmed && !l.retired && l.history == HistoryOpen))
	if firstFormatEnds(c) {
		// The first format did not note how a log was sealed, and kept nothing unchecked of a retired one.
		l.sealJudged = l.history != HistoryOpen
		return
	}
	codeOptional(c, &l.recorded, func(head *kt.SignedRoot) []byte { return chain.EncodeFinal(*head) }, parseHead)
	wire.Uint(c, &l.recordedBy)
	for _, flag := range []*bool{&l.announced, &l.sealJudged, &l.receiptJudged, &l.orderJudged, &l.copyUnchecked} {
		c.Bool(flag)
	}
	if !firstFormatEnds(c) {
		wire.Uint(c, &l.compared)
	}
	if !firstFormatEnds(c) {
		l.passes.Code(c)
	}
}

// firstFormatEnds reports a record that was written before the fields that follow existed.
func firstFormatEnds(c *wire.Codec) bool { return c.Reading() && c.Unread() == 0 }

func parseHead(encoded []byte) (*kt.SignedRoot, error) {
	head, err := chain.ParseFinal(encoded)
	return &head, err
}

func (k *contact) Code(c *wire.Codec) {
	codeOptional(c, &k.watch, (*kt.Contact).Encode, kt.ParseContact)
	wire.Uint(c, &k.versions)
	codeTombstone(c, &k.tombstone)
	if !firstFormatEnds(c) && (c.Reading() || k.value != kt.Hash{} || k.checks != checks{}) {
		c.Fixed(k.value[:])
	}
	if !firstFormatEnds(c) && (c.Reading() || k.checks != checks{}) {
		k.checks.Code(c)
	}
}

func (a *account) Code(c *wire.Codec) {
	a.codeOwnership(c, (*track).Code)
	a.writes.Code(c)
}

func (a *account) codeOwnership(c *wire.Codec, codeTrack func(*track, *wire.Codec)) {
	wire.Slice(c, &a.tracks, codeTrack)
	wire.Uint(c, &a.last.Kind)
	c.Fixed(a.last.Digest[:])
	c.Bool(&a.settled)
}

func (t *track) Code(c *wire.Codec) {
	t.codeLegacy(c)
	c.Bool(&t.start.Set)
	wire.Uint(c, &t.start.Value)
}

func (t *track) codeLegacy(c *wire.Codec) {
	wire.Uint(c, &t.log)
	codeOptional(c, &t.owner, (*kt.Owner).Encode, kt.ParseOwner)
	c.Bool(&t.fromZero)
	codeTombstone(c, &t.arrival)
	wire.Uint(c, &t.copy)
	wire.Uint(c, &t.unproven)
}

func (n *notice) Code(c *wire.Codec) {
	wire.Uint(c, &n.Log.Index)
	c.Fixed(n.Log.ID[:])
	c.Bytes(&n.Label)
	wire.Uint(c, &n.Version)
	c.Bytes(&n.Value)
	c.Bool(&n.Erased)
	wire.String(c, &n.Lie)
	if !firstFormatEnds(c) {
		wire.String(c, &n.Caveat)
	}
	if n.Lie == LieFork {
		c.Bytes(&n.Evidence)
	}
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
