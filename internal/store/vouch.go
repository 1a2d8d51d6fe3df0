package store

import (
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A replica vouches for partitions that another is about to drop. It goes by nothing that it remembers or
// has open: it opens its folder afresh, as a restart would, and checks them as Check does.
var vouchCall = rpc.Method[vouchRequest, rpc.None]{Name: "clone-vouch", Callers: replicas}

// A donor confirms partitions in the same way, for a replica that is about to discard copies which are in no store. The donor
// may be giving them up, since it drops nothing until a store of their new holder has vouched.
var confirmCall = rpc.Method[vouchRequest, rpc.None]{Name: "clone-confirm", Callers: replicas}

const (
	// vouchShare is the part of a replica's partitions that one call covers. Their changes take memory beyond its budget.
	vouchShare   = 8
	longestVouch = 15 * time.Minute
)

type vouchRequest struct {
	part  epoch.Range
	least kt.Size // the epochs that the asker has of them
	history
}

// history identifies the asker's log, as far as it can read that. The rest is zero.
type history struct {
	heads, epochs kt.Size
	root, chain   kt.Hash
}

func historyOf(head *epoch.Head, at epoch.Cursor, chain kt.Hash) history {
	h := history{epochs: at.Epochs, chain: chain}
	if head != nil {
		h.heads, h.root = head.Size(), head.Root
	}
	return h
}

func (q *vouchRequest) Code(c *wire.Codec) {
	q.part.Code(c)
	wire.Uint(c, &q.least)
	wire.Uint(c, &q.heads)
	wire.Uint(c, &q.epochs)
	c.Fixed(q.root[:])
	c.Fixed(q.chain[:])
}

// vouch looks at what the replica keeps before it looks at the files. So if it comes to give them up
// as well, it asks about them only after this call began, when the caller had stopped keeping them.
func vouch(d donor, q *vouchRequest) (*rpc.None, error) {
	have := d.stock()
	if !have.offers(q.part, q.least) {
		return nil, errors.New("it does not keep that much")
	}
	return checkAfresh(d, have, q)
}

func confirm(d donor, q *vouchRequest) (*rpc.None, error) {
	have := d.stock()
	if !have.has(q.part, q.least) {
		return nil, errors.New("it does not have that much")
	}
	return checkAfresh(d, have, q)
}

// checkAfresh fails unless a replica's folder bears out what the replica claims to have, and what another asks.
func checkAfresh(d donor, have *stock, q *vouchRequest) (*rpc.None, error) {
	check := func() error {
		found, err := d.reopen(q.part)
		if err != nil {
			return err
		}
		return errors.Join(found.bearsOut(have, q), found.Close())
	}
	err := check()
	if errors.Is(err, ErrDamaged) { // a sweep may have removed a file just as the check came to open it
		err = check()
	}
	if errors.Is(err, ErrNoStore) {
		err = errUnfinished
	}
	if errors.Is(err, ErrDamaged) {
		d.doubt(err)
	}
	return &rpc.None{}, err
}

// bearsOut checks a store that was just opened against what its replica claims, and what another asks.
func (s *Store) bearsOut(claimed *stock, q *vouchRequest) error {
	at := s.Cursor()
	if at.Epochs < claimed.epochs {
		return checked.Damaged("the end of the journal is missing")
	}
	if err := s.verify(); err != nil {
		return err
	}
	if 0 < q.heads && q.heads <= at.Heads && kt.LogRoot(s.Log(), q.heads) != q.root ||
		q.epochs == at.Epochs && q.chain != (kt.Hash{}) && q.chain != s.Chain() {
		return errors.Join(s.Err(), fmt.Errorf("its log is another by size %d", q.epochs))
	}
	return s.Err()
}

func (s *Store) reopen(part epoch.Range) (found *Store, err error) {
	err = s.withNames(func() (err error) {
		if !s.Range().Covers(part) { // which is no damage
			return errors.New("it has just given some of that up")
		}
		found, err = openReadOnly(s.host, s.disk, s.config.hashers(s.Head(), s.config.Workers), &part)
		return err
	})
	if err == nil {
		found.config.Pace = s.config.Pace
		for _, c := range found.partitions {
			c.pace = s.config.pace()
		}
	}
	return found, err
}

// doubt ends the store's use, so that a repair begins while the asker still has its copy.
func (s *Store) doubt(damage error) { _ = s.fail(damage) }

func (s *Salvage) reopen(part epoch.Range) (*Store, error) {
	return openReadOnly(s.host, s.disk, s.config.hashers(s.Head(), s.config.Workers), &part)
}

// doubt has a replica that was only waiting repair itself.
func (s *Salvage) doubt(error) { s.doubted.Store(true) }
