package api

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt"
)

// responseAt returns a response that begins with a long signature made of one byte.
func responseAt(signature byte, rest string) []byte {
	head := kt.TreeHead{Size: 7, Signature: bytes.Repeat([]byte{signature}, kt.MaxSignatureSize)}
	return append(kt.AppendBareHead(nil, head), rest...)
}

func TestABatchsAnswerHasEachLongSignatureOnce(t *testing.T) {
	results := []BatchResult{{Err: Errorf(Moved, "gone")}, {Reply: Reply{Body: []byte("\x01same head")}}}
	for i := range 500 {
		results = append(results, BatchResult{Reply: Reply{Body: responseAt(byte(i%2), "proof"), Absent: i%3 == 0}})
	}
	first := kt.UnverifiedHead(results[2].Body).Signature
	for _, held := range [][][]byte{nil, {first}} {
		answer := AppendBatchResults(nil, results, held...)
		if got := (len(answer) - 500*25) / kt.MaxSignatureSize; got != 2-len(held) {
			t.Errorf("with %d of 2 signatures held, the answer has room for %d", len(held), got)
		}
		if got, err := ParseBatchResults(answer, held...); err != nil || !reflect.DeepEqual(got, results) {
			t.Errorf("with %d signatures held, got other results: %v", len(held), err)
		}
	}
	if _, err := ParseBatchResults(AppendBatchResults(nil, results[2:3], first)); err == nil {
		t.Error("a result was accepted without its signature")
	}
}

func TestABatchMayHaveMoreSignaturesThanAreKept(t *testing.T) {
	var results []BatchResult
	for i := range 6 * heldSignatures {
		results = append(results, BatchResult{Reply: Reply{Body: responseAt(byte(i%(2*heldSignatures)), "proof")}})
	}
	if got, err := ParseBatchResults(AppendBatchResults(nil, results)); err != nil || !reflect.DeepEqual(got, results) {
		t.Errorf("got other results: %v", err)
	}
}

func TestAPipedReplyLacksJustTheSignaturesThatWereListed(t *testing.T) {
	var caller, server Signatures
	send := func(reply Reply, compact bool) (cut bool) {
		held := caller.Held()
		q, err := ParsePipedRequest((&PipedRequest{Op: OpSearch, Signatures: held.Names}).Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		shorter, flag := server.Cut(new([]byte), reply, q.Signatures)
		sent := pipedReply(shorter, compact)
		sent[0] |= flag
		got, err := ParsePipedReply(sent, held)
		if err != nil || !reflect.DeepEqual(*got, reply) {
			t.Fatalf("got another reply: %v", err)
		}
		caller.Learn(got)
		return len(shorter.Body)+len(shorter.Attached) < kt.MaxSignatureSize
	}
	for head := range byte(3 * heldSignatures) {
		reply := Reply{Body: responseAt(head, "proof"), Sealed: true}
		if head%3 == 0 {
			reply.Attached = responseAt(head, "record")
		}
		if got := []bool{send(reply, head%2 == 0), send(reply, head%2 == 0)}; !slices.Equal(got, []bool{false, true}) {
			t.Errorf("head %d: cut the first and second time: %v", head, got)
		}
	}
	if send(Reply{Body: responseAt(0, "proof")}, false) {
		t.Error("a signature that the caller has dropped was left out")
	}
	// One server's damaged copy must not get into the answers of others.
	damaged := responseAt(99, "")
	damaged[len(damaged)-1]++
	caller.Learn(&Reply{Body: damaged})
	if send(Reply{Body: responseAt(99, "")}, false) {
		t.Error("a damaged signature stood in for the true one")
	}
}

func FuzzCutResponses(f *testing.F) {
	signature := kt.UnverifiedHead(responseAt(1, "")).Signature
	f.Add(responseAt(1, "proof"), false)
	f.Add(appendCut(nil, responseAt(1, "proof"), []cut{{11, 0}}), true)
	f.Fuzz(func(t *testing.T, in []byte, short bool) {
		restoreCut(in, [][]byte{signature})
		sent := sentSignatures{signature}
		if got, ok := restoreCut(appendCut(nil, in, findCuts(nil, in, short, sent.index)), sent); !ok || !bytes.Equal(got, in) {
			t.Errorf("%x came back as %x", in, got)
		}
	})
}
