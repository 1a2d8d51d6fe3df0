package api

import (
	"bytes"
	"reflect"
	"testing"
)

func pipedReply(reply Reply, compact bool) []byte {
	flags, body := PipedReply(new([]byte), reply, compact)
	return append([]byte{flags}, body...)
}

func FuzzPipedMessages(f *testing.F) {
	f.Add((&PipedRequest{Op: OpSearch, Body: []byte("search"), Token: []byte("token"), MinSize: 7, Compact: true}).Append(nil))
	f.Add((&PipedRequest{Op: OpSearch, Body: []byte("search"), Short: true, Crossing: true, Tops: []byte("tops")}).Append(nil))
	f.Add((&PipedRequest{Op: OpUpdate, Body: []byte("update"), Nonce: "nonce", ThenSearch: true, Closing: true}).Append(nil))
	f.Add(pipedReply(Reply{Body: []byte("proof"), Absent: true, Sealed: true}, false))
	f.Add((&PipedRequest{Path: []byte("/old"), Op: OpHead, Body: []byte("head")}).Append(nil))
	f.Add((&PipedRequest{Path: []byte("/new"), Op: OpSearch, Signatures: []byte("a name!!")}).Append(nil))
	f.Add(pipedReply(Reply{Body: []byte("proof")}, true))
	f.Add([]byte{flagAttached, 0, 0, 0, 0, 'p'})
	f.Fuzz(func(t *testing.T, in []byte) {
		if q, err := ParsePipedRequest(in); err == nil {
			out := q.Append(nil)
			needless := in[0]&(flagCrossing|flagShort) == flagCrossing || in[0]&flagOperation > out[0]&flagOperation
			if again, _ := ParsePipedRequest(out); !reflect.DeepEqual(again, q) || !needless && !bytes.Equal(out, in) {
				t.Errorf("%x was read as the request %+v", in, q)
			}
		}
		if r, err := ParsePipedReply(in, HeldSignatures{}); err == nil && in[0]&(flagCompact|flagCut) == 0 {
			want := in
			if in[0]&flagAttached != 0 && len(r.Attached) == 0 { // an empty attachment is none
				want = append([]byte{in[0] &^ flagAttached}, in[5:]...)
			}
			if !bytes.Equal(pipedReply(*r, false), want) {
				t.Errorf("%x was read as the reply %+v", in, r)
			}
		}
	})
}
