package gateway

import (
	"context"
	"fmt"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/token"
)

// A read of a TLS connection returns one record at most.
func TestALongReplyReachesAPhoneInShortRecords(t *testing.T) {
	const length = 200 << 10
	conn := newRig(t, 1<<30, func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
		return api.Reply{Body: make([]byte, length)}, nil
	}).dial()
	must(fmt.Fprintf(conn, "POST %s%s HTTP/1.1\r\nHost: log\r\nContent-Length: 0\r\n\r\n", api.PathPrefix, api.OpHead))
	for buffer, read := make([]byte, length), 0; read < length; {
		n := must(conn.Read(buffer))
		if read += n; n >= 2*api.ProgressStep {
			t.Fatalf("a record held %d bytes", n)
		}
	}
}
