package kt

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt/internal/vectors"
)

// The project's own vectors, in the outside ones' format so that the same tests read both. This
// code made them, so they show that its bytes have not changed, and not that it reads the draft rightly.

type object = map[string]any

// ownVectors holds each file's cases.
type ownVectors map[string][]vectors.Case[any, any]

func (o ownVectors) add(file string, input, expect object) {
	o[file] = append(o[file], vectors.Case[any, any]{Name: fmt.Sprint("own-", len(o[file])), Input: input, Expect: expect})
}

func TestOwnVectorsAreUnchanged(t *testing.T) {
	own := ownVectors{}
	own.ladders()
	for _, size := range []Size{1, 2, 3, 7, 8, 13, 21} {
		own.implicitTree(size)
		own.logTree(size)
		own.prefixTree(int(size))
	}
	for _, version := range []Version{0, 1, 1<<32 - 1} {
		own.cryptography(version)
	}
	for file, cases := range own {
		vectors.Pin(t, file, cases)
	}
}

func arbitrary(kind string, i int) Hash { return sha256.Sum256(fmt.Append(nil, kind, i)) }

func hexOf(h Hash) hex { return h[:] }

func pointer[T any](v T, ok bool) *T {
	if !ok {
		return nil
	}
	return &v
}

func (o ownVectors) ladders() {
	versions := []Version{0, 1, 2, 6, 7, 20, 1000}
	for _, target := range versions {
		o.add("binary-ladder", object{"kind": "base", "greatest": target}, object{"versions": AppendLadder(nil, target)})
		o.add("binary-ladder", object{"kind": "monitoring", "target": target}, object{"versions": appendMonitoringLadder(nil, target)})
		for _, greatest := range versions {
			asked, result := ladderInput{Target: target, Greatest: greatest}.search()
			o.add("ladder-interpretation", object{"target": target, "greatest": greatest, "ladder": asked}, object{"verdict": result})
		}
	}
}

func ownLog(size Size) (log sliceLog) {
	for i := range int(size) {
		log = append(log, LogEntry{Timestamp(1000 + 7*i*i), arbitrary("prefix root", i)})
	}
	return log
}

func (o ownVectors) implicitTree(size Size) {
	var nodes []object
	for p := range Position(size) {
		nodes = append(nodes, object{"index": p, "left": pointer(p.left()), "right": pointer(size.right(p))})
	}
	o.add("ibst", object{"size": size}, object{"root": size.root(), "frontier": Frontier(size), "nodes": nodes})

	log := ownLog(size)
	timestamps := each(log, func(e LogEntry) Timestamp { return e.Timestamp })
	for _, window := range []int64{1, 300, 1200, 10_000} {
		var rightmost, previous *Position
		for p := range Position(size) {
			previous = rightmost
			if Distinguished(log, size, milliseconds(window), p) {
				rightmost = &p
			}
		}
		o.add("distinguished", object{"size": size, "window": window, "timestamps": timestamps},
			object{"rightmost": rightmost, "previous_rightmost": previous})
	}
}

func (o ownVectors) logTree(size Size) {
	log := ownLog(size)
	entries := each(log, func(e LogEntry) object { return object{"timestamp": e.Timestamp, "prefix_tree": hexOf(e.PrefixRoot)} })
	values := each(each(log, LogEntry.Value), hexOf)
	root, subtrees := hexOf(LogRoot(log, size)), each(ReadLogFrontier(log, size).Heads, hexOf)
	o.add("log-append", object{"size": size, "entries": entries, "leaves": values}, object{"root": root, "full_subtrees": subtrees})

	var requests, proofs []object
	leaves := slices.Compact([]Position{Position(size / 2), size.Last()})
	for _, retained := range slices.Compact([]Size{0, size / 3}) {
		var read nodeRecorder
		ProveLog(nil, &read, retained, size, leaves)
		o.add("log-math", object{"size": size, "retained_size": retained, "leaves": leaves}, object{"indices": read.indices})
		requests = append(requests, object{"proven_leaves": leaves, "retained_size": retained})
		proofs = append(proofs, object{"proof": hex(ProveLog(nil, log, retained, size, leaves))})
	}
	o.add("log-tree", object{"entries": entries, "requests": requests},
		object{"root": root, "full_subtrees": subtrees, "leaf_values": values, "proofs": proofs})
}

// prefixTree searches for the first leaf, and for two keys that are absent.
func (o ownVectors) prefixTree(count int) {
	var leaves []Leaf
	for i := range count {
		leaves = append(leaves, Leaf{SearchKey(arbitrary("key", i)), arbitrary("commitment", i)})
	}
	var (
		root     Hash
		searches []KeyPath
	)
	for _, i := range []int{0, -1, -2} {
		s := KeyPath{SearchKey(arbitrary("key", i)), new(Path)}
		root = searchLeaves(leaves, 0, &s.Key, s.Path)
		searches = append(searches, s)
	}
	o.add("prefix-tree", object{
		"entries":  each(leaves, func(l Leaf) object { return object{"vrf_output": hex(l.Key[:]), "commitment": hexOf(l.Commitment)} }),
		"searches": each(searches, func(s KeyPath) hex { return s.Key[:] }),
	}, object{"root": hexOf(root), "encoded": hex(ProvePrefix(nil, searches))})
}

func (o ownVectors) cryptography(version Version) {
	label, value, seed := hex("alice"), hex("a public key"), arbitrary("seed", int(version%100))
	opening, rejected := hex(seed[:len(Opening{})]), object{"error": true}
	commitment := hexOf(Commit(Opening(opening), label, version, value))
	o.add("commitment", object{"opening": opening, "label": label, "version": version, "update": object{"value": value}},
		object{"commitment": commitment})
	o.add("tampered", object{"kind": "commitment", "opening": opening, "label": label, "version": version ^ 1,
		"update": object{"value": value}, "commitment": commitment}, rejected)

	vrf := NewVRFKey(Ed25519, seed)
	step := vrf.Step(label, version)
	o.add("vrf", object{"private_key": hexOf(seed), "public_key": hex(vrf.Public()), "label": label, "version": version},
		object{"output": hex(step.Key[:]), "proof": hex(step.Proof)})
	o.add("tampered", object{"kind": "vrf", "public_key": hex(vrf.Public()), "label": label, "version": version ^ 1,
		"proof": hex(step.Proof)}, rejected)

	signer, size := NewSigningKey(Ed25519, seed), Size(version)+1
	config := &Configuration{Ed25519, signer.Public(), vrf.Public(), milliseconds(1000), milliseconds(2000), milliseconds(3000), nil}
	head := signer.Sign(config, size, arbitrary("root", 0))
	claimed := func(size Size) object {
		return object{"kind": "tree-head", "mode": contactMonitoringMode, "signature_public_key": hex(config.SignatureKey),
			"vrf_public_key": hex(config.VRFKey), "max_ahead": 1000, "max_behind": 2000, "reasonable_monitoring_window": 3000,
			"tree_size": size, "root": hexOf(head.Root), "signature": hex(head.Signature)}
	}
	o.add("tree-head", claimed(size), object{
		"signature": hex(head.Signature), "configuration": hex(config.Encode()), "tree_head_tbs": hex(config.treeHeadTBS(size, head.Root)),
		"full_tree_head_updated": hex(appendTreeHead([]byte{headUpdated}, head.TreeHead)), "full_tree_head_same": hex{headSame},
	})
	o.add("tampered", claimed(size+1), rejected)
}
