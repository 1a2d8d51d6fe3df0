package protocol

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/kt"
)

var (
	leaf      = kt.Leaf{Key: kt.SearchKey{1}, Commitment: kt.Hash{2}}
	item      = Item{[]byte("label"), []byte("value"), kt.Opening{1}, epoch.Publication{}}
	published = Item{item.Label, item.Value, item.Opening, epoch.Publication{Next: 2, Versions: 1}}
	state     = epoch.State{Root: epoch.Root{Population: 1, Hash: kt.Hash{3}, Lone: leaf}, Digest: kt.Hash{4}, Census: epoch.Census{Labels: 3, Live: 2, Versions: 5}}
	write     = epoch.Write{
		Hash: epoch.LabelHash{1}, Kind: epoch.Tombstone, Checked: 9, First: 2, Label: item.Label, Leaves: []kt.Leaf{leaf},
		Values: []epoch.OpenedValue{{Opening: kt.Opening{1}, Value: item.Value}}, Steps: []kt.Step{{Version: 3, Key: leaf.Key, Proof: []byte{1}}},
	}
	header = epoch.Header{Position: 7, Timestamp: 8, Previous: kt.Hash{1}, Writes: kt.Hash{2}, Final: true,
		Marks: epoch.Marks{Successor: kt.Hash{3}, Announced: 3, Fenced: 2, Swept: 1}}
	head = kt.TreeHead{Size: 3, Signature: []byte{1}}
)

// examples has every message, with every field set.
var examples = []wire.Message{
	&Page{[]Item{published}, true},
	&Puts{Copy, []Item{published}, true},
	&Writes{{Label: item.Label, Leaves: write.Leaves, Values: write.Values, Steps: write.Steps, Published: published.Published}},
	&RowBatch{[]Row{{item.Label, item.Value, MaxRevision, true, 2, 0}}, true},
	&RowResults{1, []RowResult{{RowRecovered, 2, 3, kt.Opening{4}, []byte("proof")}}, "busy", 5},
	&Keys{[]kt.SearchKey{leaf.Key}, 1},
	&Inclusion{head, []kt.Hash{{1}}, 2, []byte{3}},
	&Labels{[][]byte{item.Label}, true},
	&Flags{true, false},
	&PastHead{kt.Hash{1}, 2},
	&Question{api.Request{Op: api.OpSearch, Body: []byte{1}, MinSize: 2, Closing: true, Nonce: "n", Short: true, Tops: []byte{0}}, head, true, true, Fence{true, 3, 4}, tokenkey.Use{Revision: 5, Key: "k"}},
	&Answer{[]byte{1}, true, true, true, []byte("seal"), api.OutcomeMoved},
	&Puts{Erase, []Item{item}, true},
	&PutResults{1, []PutResult{{Differs, kt.Opening{1}, leaf, []byte("proof"), Moment{2, 3}}}},
	&Writes{write},
	&Verdicts{1, []Verdict{Fenced}},
	&Ballot{"a", kt.Hash{1}, epoch.Partition(1).Range(), []epoch.State{state}, incarnation.ID{Number: 1, Nonce: 3}},
	&PullRequest{epoch.Cursor{Epochs: 2, Heads: 1}, epoch.Partition(1).Range(), nil},
	&PullRequest{Share: &epoch.Share{Partitions: []epoch.Partition{1, 3}, Labels: []epoch.LabelHash{{7}}}},
	&Promise{1, 2, 3, 4, tokenkey.Set{Revision: 5, Keys: []tokenkey.ID{"k"}, Provider: "p"}, kt.Hash{6}, VoterSet{7, 8}},
	&Renewal{[]Leaseholder{{"a", 1, 6, 2, 3, true, incarnation.ID{Number: 4, Nonce: 5}}}},
	&Resignation{1, 2},
	&VotersFence{1, 2, 3},
	&Submission{TokenKeys: []tokenkey.Use{{Revision: 5, Key: "k"}}, Class: UserUpdates},
	&epoch.Feed{
		Epochs: []epoch.Epoch{{Header: header, Range: epoch.Partition(1).Range(), Slices: []epoch.Slice{{Writes: Writes{write}, Leaves: write.Leaves}}}},
		Heads:  []epoch.Head{{Header: header, States: []epoch.State{state}, Root: kt.Hash{1}, Signature: []byte{2}}},
	},
}

func blank(like wire.Message) wire.Message {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(wire.Message)
}

// addedSince lists how many bytes end an example that each earlier release does not send.
func addedSince(example wire.Message) []int {
	switch example := example.(type) {
	case *PutResults:
		return []int{2, 2 + len(wire.Append(nil, new(Blob(example.Each[0].Proof))))}
	case *RowResults:
		return []int{1}
	case *Answer:
		return []int{1 + len(example.Outcome)}
	case *Ballot:
		return []int{len(wire.Append(nil, &example.Incarnation))}
	case *Question:
		const terms = 1 + api.TermsSize
		return []int{terms, terms + len(wire.Append(wire.Append(nil, &example.Fence), &example.TokenKey))}
	case *Promise:
		voters := len(wire.Append(nil, &example.Voters))
		return []int{voters, voters + len(example.Chain), voters + len(example.Chain) + len(wire.Append(nil, &example.TokenKeys))}
	case *Renewal:
		return []int{len(example.Leaseholders), len(wire.Append(nil, example))}
	case *Submission:
		return []int{1, 2 + len(wire.Append(nil, &example.TokenKeys[0]))}
	case *Page:
		return []int{3, 3 + 2 + len(kt.Opening{})}
	case *Puts:
		if !anyPublished(example.Items) {
			return []int{2 + len(kt.Opening{})}
		}
	}
	return nil
}

func TestMessagesArriveWholeOrNotAtAll(t *testing.T) {
	for _, sent := range examples {
		encoded, got := wire.Append(nil, sent), blank(sent)
		if err := wire.Parse(encoded, got); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v arrived as %+v, %v", sent, got, err)
		}
		for n := range encoded {
			if wire.Parse(encoded[:n], blank(sent)) == nil && !slices.Contains(addedSince(sent), len(encoded)-n) {
				t.Errorf("%T was accepted at %d of %d bytes", sent, n, len(encoded))
			}
		}
		if wire.Parse(append(encoded, 0), blank(sent)) == nil {
			t.Errorf("%T was accepted with a byte too many", sent)
		}
	}
}

func FuzzMessages(f *testing.F) {
	for i, m := range examples {
		f.Add(uint8(i), wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, kind uint8, in []byte) {
		first := blank(examples[int(kind)%len(examples)])
		if wire.Parse(in, first) != nil {
			return
		}
		encoded, second := wire.Append(nil, first), blank(first)
		if err := wire.Parse(encoded, second); err != nil || !bytes.Equal(wire.Append(nil, second), encoded) {
			t.Errorf("%+v does not survive being sent on: %v", first, err)
		}
	})
}

// A field that was left out when empty would have the next release's field read in its place.
func TestAnAddedFieldIsSentEvenWhenEmptyAndMayBeMissing(t *testing.T) {
	for sent, added := range map[wire.Message]int{
		&PutResults{1, []PutResult{{Outcome: Differs}, {Outcome: Saved}}}: 2 * (2 + len(wire.Append(nil, new(Blob)))),
		&Page{Items: []Item{{Label: []byte{1}}}}:                          1,
		&Puts{Items: []Item{{Label: []byte{1}}}}:                          1,
	} {
		encoded := wire.Append(nil, sent)
		fromLastRelease := blank(sent)
		if err := wire.Parse(encoded[:len(encoded)-added], fromLastRelease); err != nil || !bytes.Equal(wire.Append(nil, fromLastRelease), encoded) {
			t.Errorf("without its last %d bytes, %+v arrived as %+v, %v", added, sent, fromLastRelease, err)
		}
	}
}
