package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// proofsAtOnce is large because a server shows past values only after a round of calls, which requests share.
const proofsAtOnce = 128

// ErrUnproven is wrapped by the error for a history that a log's own proofs do not bear out.
var ErrUnproven = errors.New("the log's answer does not verify")

// History is what one log holds of a label.
type History struct {
	Log *layout.Log
	// Head is the signed head that has just these versions.
	Head     kt.SignedRoot
	Time     kt.Timestamp // of that head
	Versions []PastVersion
}

// PastVersion is one version of a label.
type PastVersion struct {
	protocol.VersionOrigin
	// Value is nil once it has been erased.
	Value   *chain.Value
	opening kt.Opening
	// ValueProven and TimeProven say that the head shows the value, and the entry that added it.
	ValueProven, TimeProven bool
	Attribution
}

// History reads and verifies every version of a label in one log, which may be sealed, and says who wrote each.
// before is the label's history in the previous log, or nil if that cannot be read.
// stamping says that no replica of release 0.6.1 can have served the log.
func (o Operator) History(ctx context.Context, log *layout.Log, label []byte, before *History, stamping bool) (*History, error) {
	found, err := o.Greatest(ctx, log, label)
	if err != nil {
		return nil, err
	}
	greatest := found[0]
	h := &History{Log: log, Head: greatest.View.Head(), Time: greatest.View.Timestamp()}
	if greatest.Absent {
		return h, nil
	}
	around := circumstances{before: before, stamping: stamping}
	for count := int(greatest.Version) + 1; len(h.Versions) < count; {
		page, err := insist(ctx, o, func() (*protocol.OriginPage, error) {
			from := protocol.LabelVersion{Label: label, Version: kt.Version(len(h.Versions)), Size: h.Head.Size}
			return ToAny(ctx, o.Net, protocol.Origins, InTurn(log.Cells, Draw()), &from, ReadLimit)
		})
		if err != nil {
			return nil, err
		} else if len(page.Versions) == 0 {
			return nil, fmt.Errorf("%w: a replica lacks version %d", ErrUnproven, len(h.Versions))
		}
		for _, added := range page.Versions[:min(len(page.Versions), count-len(h.Versions))] {
			h.Versions = append(h.Versions, PastVersion{VersionOrigin: added})
		}
		around.published, around.publishedAt = page.Published, page.PublishedAt
	}
	if err := o.proveHistory(ctx, h, greatest); err != nil {
		return nil, err
	}
	if around.arrival, err = o.arrivalAt(ctx, h); err != nil {
		return nil, err
	}
	attribute(h.Versions, around)
	return h, nil
}

// proveHistory reads the label as a new owner would. The entries are known already, so it can ask about many at once.
func (o Operator) proveHistory(ctx context.Context, h *History, greatest *kt.Found) error {
	verifier, err := kt.NewVerifier(h.Log.Config(), nil)
	if err != nil {
		return err
	}
	var firsts []kt.Version // of each entry
	for i, v := range h.Versions {
		if i == 0 || v.Entry != h.Versions[i-1].Entry {
			firsts = append(firsts, kt.Version(i))
		}
	}
	owner := greatest.Owner()
	for page := range slices.Chunk(firsts, 4*proofsAtOnce) {
		responses := make([][]byte, len(page))
		err := host.Each(o.Host, len(page), proofsAtOnce, func(i int) (err error) {
			next := kt.UpdateRequest{Label: owner.Label()} // with no values, it only asks
			if page[i] > 0 {
				next.Greatest = kt.Some(page[i] - 1)
			}
			responses[i], err = o.askAt(ctx, h, api.OpUpdate, next.Encode())
			return err
		})
		if err != nil {
			return err
		}
		for _, response := range responses {
			added, err := verifier.Update(kt.Basis{AnyAge: true}, owner, nil, response)
			if err == nil {
				err = h.take(added)
			}
			if err != nil {
				return fmt.Errorf("%w: %w", ErrUnproven, err)
			}
			if owner = added.Owner; !added.Proven {
				if err := o.proveValues(ctx, h, verifier, added); err != nil {
					return err
				}
			}
		}
	}
	if owner.Greatest() != kt.Some(greatest.Version) || owner.Commitment() != greatest.Commitment {
		return fmt.Errorf("%w: the versions do not end with the greatest", ErrUnproven)
	}
	return nil
}

// take notes the versions that one entry added.
func (h *History) take(added *kt.Updated) error {
	if added.View.Head().Root != h.Head.Root || int(added.First)+len(added.Values) > len(h.Versions) {
		return errors.New("it is not at the head that was asked for")
	}
	for i, stored := range added.Values {
		v := &h.Versions[int(added.First)+i]
		if v.Entry != added.Position || added.Proven && v.Time != added.Time {
			return fmt.Errorf("the replicas disagree on when version %d was added", int(added.First)+i)
		}
		v.opening, v.TimeProven, v.ValueProven = added.Openings[i], added.Proven, added.Proven && stored != nil
		if stored != nil {
			value, err := chain.ParseValue(slices.Clone(stored))
			if err != nil {
				return err
			}
			v.Value = &value
		}
	}
	return nil
}

// proveValues searches for the versions of a distinguished entry, which the answer to an update only claims.
func (o Operator) proveValues(ctx context.Context, h *History, verifier *kt.Verifier, added *kt.Updated) error {
	for i, stored := range added.Values {
		if stored == nil {
			continue
		}
		search := kt.SearchRequest{Label: added.Owner.Label(), Version: kt.Some(added.First + kt.Version(i))}
		response, err := o.askAt(ctx, h, api.OpSearch, search.Encode())
		if err != nil {
			return err
		}
		found, err := verifier.Search(kt.Basis{AnyAge: true}, search, response, false)
		if err == nil && (found.Commitment != added.Commitments[i] || found.View.Head().Root != h.Head.Root) {
			err = fmt.Errorf("a search shows another version %d", found.Version)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnproven, err)
		}
		h.Versions[found.Version].ValueProven = true
	}
	return nil
}

func (o Operator) askAt(ctx context.Context, h *History, op api.Op, body []byte) ([]byte, error) {
	question := protocol.Question{Request: api.Request{Op: op, Body: body}, At: h.Head.TreeHead}
	answer, err := insist(ctx, o, func() (*protocol.Answer, error) {
		return ToAny(ctx, o.Net, protocol.Ask, InTurn(h.Log.Cells, Draw()), &question, ReadLimit)
	})
	if err != nil {
		return nil, err
	}
	return answer.Body, nil
}

// arrivalAt places a label's first version among the log's own records of how it took over.
func (o Operator) arrivalAt(ctx context.Context, h *History) (arrival, error) {
	before := o.Layout().Log(h.Log.Predecessor)
	if before == nil {
		return inService, nil
	}
	for _, step := range []struct { // the latest first
		record []byte
		after  arrival
	}{
		{chain.TopicRecovery.Label(h.Log.ID()), inService},
		{protocol.TopicFilling.Label(h.Log.ID()), inRecovery},
		{chain.TopicFinal.Label(before.ID()), inService},
	} {
		recorded, err := o.EntryOf(ctx, h.Log, h.Head.Size, step.record, 0)
		if err == nil && recorded.Entry < h.Versions[0].Entry {
			return step.after, nil
		} else if err != nil && !api.Is(err, api.NotFound) {
			return 0, err
		}
	}
	return inMove, nil
}
