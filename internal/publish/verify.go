package publish

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const proofLimit = 4 * time.Second

// ProofError says that a replica claimed to have saved some rows, and that its proof of that is wrong.
type ProofError struct {
	Log string
	Err error
}

func (e *ProofError) Error() string {
	return fmt.Sprintf("log %s gave a wrong proof of some rows: %v", e.Log, e.Err)
}

func (e *ProofError) Unwrap() error { return e.Err }

// verify checks that a signed head includes each value that a replica says the log has, and returns that head's size.
func (p *Publisher) verify(ctx context.Context, log *layout.Log, replicas []string, rows []protocol.Row, answer *protocol.RowResults) (kt.Size, error) {
	leaves, err := claimedLeaves(log.Config(), rows, answer.Each)
	if err != nil {
		return 0, &ProofError{log.Name, err}
	} else if len(leaves) == 0 {
		return 0, nil
	}
	keys := protocol.Keys{MinSize: answer.Size, Keys: make([]kt.SearchKey, len(leaves))}
	for i := range leaves {
		keys.Keys[i] = leaves[i].Key
	}
	inclusion, err := askSome(ctx, p.Operator, replicas, func(replica string) (*protocol.Inclusion, error) {
		return protocol.Include.Call(ctx, p.Operator.Net, replica, &keys, proofLimit)
	})
	if err != nil {
		return 0, err
	}
	if err := operator.CheckInclusion(log.Config(), inclusion, leaves); err != nil {
		return 0, &ProofError{log.Name, err}
	}
	return inclusion.Head.Size, nil
}

// claimedLeaves returns the distinct leaves that the tree must have, if phones are to find the rows' values.
func claimedLeaves(config *kt.Configuration, rows []protocol.Row, results []protocol.RowResult) (leaves []kt.PrefixLookup, _ error) {
	keys, err := provenKeys(config, rows, results)
	if err != nil {
		return nil, err
	}
	seen := map[kt.SearchKey]kt.Hash{}
	for i, r := range results {
		if !r.Outcome.Current() {
			continue
		}
		key := keys[0]
		keys = keys[1:]
		commitment := kt.Commit(r.Opening, rows[i].Label, r.Versions-1, rows[i].Value)
		if earlier, repeated := seen[key]; !repeated {
			seen[key], leaves = commitment, append(leaves, kt.PrefixLookup{Leaf: kt.Leaf{Key: key, Commitment: commitment}, Included: true})
		} else if earlier != commitment {
			return nil, errors.New("one version is said to hold two values")
		}
	}
	return leaves, nil
}

var errWrongKey = errors.New("a value is not under its label's key")

// provenKeys returns the search key of each row whose value is said to be current, in order.
func provenKeys(config *kt.Configuration, rows []protocol.Row, results []protocol.RowResult) ([]kt.SearchKey, error) {
	vrf, err := kt.NewVRFVerifier(config)
	if err != nil {
		return nil, err
	}
	var claims []kt.VRFClaim
	for i, r := range results {
		if !r.Outcome.Current() {
			continue
		} else if r.Versions == 0 {
			return nil, errWrongKey
		}
		claims = append(claims, kt.VRFClaim{Label: rows[i].Label, Version: r.Versions - 1, Proof: r.Proof})
	}
	keys, err := vrf.VerifyAll(claims)
	if err != nil {
		return nil, errWrongKey
	}
	return keys, nil
}
