package api

import (
	"bytes"
	"testing"
)

func FuzzPipedMessages(f *testing.F) {
	f.Add((&PipedSearch{Body: []byte("search"), Token: []byte("token"), MinSize: 7, Compact: true}).Append(nil))
	f.Add((&PipedSearch{Body: []byte("search"), Short: true, Tops: []byte("tops")}).Append(nil))
	f.Add(AppendPipedReply(nil, Reply{Body: []byte("proof"), Absent: true, Sealed: true}, false))
	f.Add(AppendPipedReply(nil, Reply{Body: []byte("proof")}, true))
	f.Fuzz(func(t *testing.T, in []byte) {
		if s, err := ParsePipedSearch(in); err == nil && in[0]&flagPacked == 0 && (s.Len() != len(in) || !bytes.Equal(s.Append(nil), in)) {
			t.Errorf("%x was read as the search %+v", in, s)
		}
		if r, err := ParsePipedReply(in); err == nil && in[0]&flagCompact == 0 && !bytes.Equal(AppendPipedReply(nil, *r, false), in) {
			t.Errorf("%x was read as the reply %+v", in, r)
		}
	})
}
