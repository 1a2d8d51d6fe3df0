package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// recovery is what a device keeps of the notices that it has followed. Client.mu guards it.
type recovery struct {
	notice *chain.Notice // the last, or nil
	// first says that the notice's successor is the first of Client.logs, in place of the app's first log.
	first bool
	// compared says that the notice has been compared with its successor's record of it.
	compared bool
	heads    []leftHead
	// judged says that the archive has been asked about the heads. It is not saved.
	judged bool
	// former has the last value that the device verified of each label, until it is compared. See loss.go.
	former map[string]kt.Hash
}

// leftHead is the device's last head of a log that a notice ended, unless it is known to lead to that end.
type leftHead struct {
	end  chain.End
	head kt.SignedRoot
	lost bool // it does not lead there; otherwise that is not known yet
	told bool // of that doubt
}

func (r *recovery) number() uint64 {
	if r.notice == nil {
		return 0
	}
	return r.notice.Number
}

// lists reports whether the last notice ends a log.
func (r *recovery) lists(log kt.Hash) bool {
	return r.notice != nil && slices.ContainsFunc(r.notice.Ends, func(end chain.End) bool { return end.Log == log })
}

func (r *recovery) clone() recovery {
	return recovery{notice: r.notice, first: r.first, compared: r.compared, heads: slices.Clone(r.heads), former: maps.Clone(r.former)}
}

// leastSize returns the size below which a log may lack copies.
func (r *recovery) leastSize(log int) kt.Size {
	if log == 0 && r.first {
		return r.notice.FilledBy
	}
	return 0
}

func (c *Client) touchRecovery() { c.touch(func() string { return recoveryKey }) }

// LostHeads returns the heads that this device was given, and that a recovery has left out of the directory's
// history. Each is signed by its log, and so is evidence of the loss. Only Log.ID tells which log that was.
func (c *Client) LostHeads() (heads []Head) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, left := range c.recovery.heads {
		if left.lost {
			heads = append(heads, Head{Log: Log{ID: left.end.Log}, SignedRoot: left.head})
		}
	}
	return heads
}

// follow acts on a notice unless the device has before. If thorough, it asks again about heads in doubt.
func (c *Client) follow(ctx context.Context, notice *chain.Notice, thorough bool) error {
	c.mu.Lock()
	news, judged := notice.Number > c.recovery.number(), c.recovery.judged
	c.mu.Unlock()
	if !news && judged && !thorough {
		return nil
	}
	if news {
		if err := c.endCalls(ctx); err != nil {
			return err
		}
		if err := c.adopt(notice); err != nil {
			return err
		}
	}
	return worse(c.judgeHeads(ctx), c.flush(ctx))
}

// adopt makes the notice's successor the device's first log. Whatever the logs before it have said of
// their successors no longer counts, since a thief could have said it.
func (c *Client) adopt(notice *chain.Notice) error {
	successor, err := c.successorIn(notice)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	start := c.find(successor.ID)
	if start == nil {
		start = &logState{endpoint: successor}
		c.logs = append(c.logs, start)
	}
	left := c.logs[:slices.Index(c.logs, start)]
	c.rememberOwned(len(left))
	if err := c.startFrom(len(left), successor); err != nil {
		return err
	}
	c.rememberContacts()
	// A record that only those logs have shown may be a thief's.
	maps.DeleteFunc(c.accounts, func(_ string, a *account) bool { return len(a.tracks) == 0 })
	c.announce(notice, left)
	c.recovery.notice, c.recovery.first, c.recovery.compared = notice, true, false
	c.touchRecovery()
	return nil
}

func (c *Client) successorIn(notice *chain.Notice) (*endpoint, error) {
	record, err := notice.Successor.Encode()
	if err != nil {
		return nil, err
	}
	return c.supported(0, record)
}

// announce tells the user of a notice, and sets aside the device's heads of the logs that it has left.
// A device that has never used the directory has nothing to be told.
func (c *Client) announce(notice *chain.Notice, left []*logState) {
	used := c.logs[0].used()
	for _, l := range left {
		end, _ := notice.End(l.ID) // a log that is not listed is a thief's, and ends at nothing
		end.Log = l.ID
		if head := l.head().SignedRoot; head.Size > 0 {
			c.recovery.heads, used = append(c.recovery.heads, leftHead{end: end, head: head}), true
		}
	}
	switch {
	case !used:
	case notice.Stolen:
		c.notify(Change{Log: c.logs[0].Log, Caveat: CaveatStolen})
	default:
		c.notify(Change{Log: c.logs[0].Log, Caveat: CaveatRecovered})
	}
	// Even a new device could be given a key that was revoked in such a log.
	for _, end := range notice.Ends {
		if end.Size == 0 && !c.recovery.lists(end.Log) {
			c.notify(Change{Log: Log{ID: end.Log}, Caveat: CaveatRefilled})
		}
	}
}

// judgeHeads decides whether each head that is in doubt leads to the end of its log.
func (c *Client) judgeHeads(ctx context.Context) error {
	c.mu.Lock()
	heads := slices.Clone(c.recovery.heads)
	c.mu.Unlock()
	verdicts := make([]error, len(heads))
	for i, left := range heads {
		verdicts[i] = c.leadsToEnd(ctx, left)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recovery.heads, c.recovery.judged = nil, true
	for i, left := range heads {
		about, before := Log{ID: left.end.Log}, left
		switch lost := errors.Is(verdicts[i], archive.ErrFork); {
		case verdicts[i] == nil:
			c.touchRecovery()
			continue
		case lost && !left.lost:
			left.lost = true
			c.notify(Change{Log: about, Caveat: CaveatLost})
		case !lost && !left.told:
			left.told = true
			c.notify(Change{Log: about, Caveat: CaveatUnproven})
		}
		c.recovery.heads = append(c.recovery.heads, left)
		if left.lost != before.lost || left.told != before.told {
			c.touchRecovery()
		}
	}
	c.forgetValuesUnlessInDoubt()
	return nil
}

var errCannotAsk = errors.New("the app names no archive")

// leadsToEnd returns archive.ErrFork for a head that is past the end or on another branch.
func (c *Client) leadsToEnd(ctx context.Context, left leftHead) error {
	switch end := (point{left.end.Size, left.end.Root}); {
	case pointOf(left.head) == end:
		return nil
	case left.head.Size >= end.size, left.lost:
		return archive.ErrFork
	case c.options.Archive == nil:
		return errCannotAsk
	}
	return archive.Ended(c.options.Archive, left.end.Log, left.end.Size, left.end.Root).Prove(ctx, left.head.Size, left.head.Root)
}

// checkNoticeRecorded holds the directory to the notice that this device followed. Were phones given
// different ones, the record would show it. Once read, it is monitored like any record.
func (c *Client) checkNoticeRecorded(ctx context.Context) error {
	c.mu.Lock()
	notice, due, log := c.recovery.notice, c.recovery.first && !c.recovery.compared, c.logs[0].Log
	c.mu.Unlock()
	if !due {
		return nil
	}
	answer, err := c.Record(ctx, chain.TopicRecovery, log.ID)
	if err != nil {
		return err
	}
	if !answer.Found {
		return &RefusedError{Log: log, RetryAfter: time.Second, Err: api.Errorf(api.Behind, "it has yet to record the notice that sent phones to it")}
	}
	recorded, err := chain.ParseNotice(answer.Value)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.recovery.compared && (err != nil || !recorded.Says(notice)) {
		c.notify(Change{Log: answer.Log, Lie: LieFinalHead})
	}
	c.recovery.compared = true
	c.touchRecovery()
	return nil
}

func (r *recovery) Code(c *wire.Codec) {
	encode := func(notice *chain.Notice) []byte {
		encoded, _ := notice.Encode() // it was parsed, so it fits
		return encoded
	}
	codeOptional(c, &r.notice, encode, chain.ParseNotice)
	c.Require(r.notice != nil)
	c.Bool(&r.first)
	wire.Slice(c, &r.heads, (*leftHead).Code)
	if !firstFormatEnds(c) {
		c.Bool(&r.compared)
	}
}

func (l *leftHead) Code(c *wire.Codec) {
	c.Fixed(l.end.Log[:])
	wire.Uint(c, &l.end.Size)
	c.Fixed(l.end.Root[:])
	wire.Uint(c, &l.head.Size)
	c.Fixed(l.head.Root[:])
	c.Bytes(&l.head.Signature)
	c.Bool(&l.lost)
	c.Bool(&l.told)
}

// decodeRecovery comes before the logs' records, since it says which log is the first.
func (c *Client) decodeRecovery(value []byte) bool {
	if wire.Parse(value, &c.recovery) != nil {
		return false
	}
	if !c.recovery.first {
		return true
	}
	successor, err := c.successorIn(c.recovery.notice)
	if err == nil {
		c.logs[0].endpoint = successor
	}
	return err == nil
}
