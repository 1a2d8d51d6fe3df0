package chain_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestDoubtsListTheirCommitmentsAndNoOthers(t *testing.T) {
	commitment := func(i int) kt.Hash { return sha256.Sum256(fmt.Append(nil, i)) }
	for _, n := range []int{0, 1, 256, 257, 70_000} {
		var listed []kt.Hash
		for i := range n {
			listed = append(listed, commitment(i))
		}
		records := map[string][]byte{}
		chain.EncodeDoubts(kt.Hash{1}, listed, func(label, record []byte) {
			if records[string(label)] = record; len(record) > 2049 || !chain.IsDoubtsLabel(kt.Hash{1}, label) {
				t.Fatalf("of %d, the record %x has %d bytes", n, label, len(record))
			}
		})
		for i := max(n-500, 0); i < n+500; i++ {
			doubted, needs := chain.Doubted(kt.Hash{1}, commitment(i), func(label []byte) ([]byte, bool) { return records[string(label)], true })
			if doubted != (i < n) || needs != nil {
				t.Fatalf("of %d, number %d gave %v and %x", n, i, doubted, needs)
			}
		}
	}
}

func TestARecordOfDoubtsThatMakesNoSenseListsEverything(t *testing.T) {
	for _, record := range [][]byte{{0}, {1, 0}, {2}, {2, 0}, {3}} {
		if doubted, _ := chain.Doubted(kt.Hash{}, kt.Hash{}, func([]byte) ([]byte, bool) { return record, true }); !doubted {
			t.Errorf("%x lists nothing", record)
		}
	}
}
