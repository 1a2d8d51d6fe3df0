package api

import (
	"encoding/binary"

	"keyferry.example/keyferry/kt"
)

// EncodeReport returns the body of an OpReport request: the size in eight bytes, the root, and
// then the signature.
func EncodeReport(head kt.SignedRoot) []byte {
	body := binary.BigEndian.AppendUint64(nil, uint64(head.Size))
	return append(append(body, head.Root[:]...), head.Signature...)
}

// ParseReport is the inverse of EncodeReport. The head shares memory with the body.
func ParseReport(body []byte) (head kt.SignedRoot, err error) {
	const rootAt, signatureAt = 8, 8 + len(head.Root)
	if len(body) < signatureAt {
		return head, Errorf(Invalid, "a report holds a size, a root and a signature")
	}
	head.Size, head.Root = kt.Size(binary.BigEndian.Uint64(body)), kt.Hash(body[rootAt:signatureAt])
	head.Signature = body[signatureAt:]
	return head, nil
}
