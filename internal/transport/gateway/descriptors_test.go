package gateway

import (
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

func TestIdleConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	r := newRigOver(t, true, 1, 1<<40, mirror)
	if most := r.connections.sockets.Swap(4); most >= int64(host.Descriptors()) {
		t.Fatalf("connections may take %d descriptors", most)
	}
	for range 20 {
		phone := api.NewHTTPTransport(api.HTTPOptions{Roots: r.credentials.Roots()})
		t.Cleanup(phone.Close)
		r.transport = phone
		if _, err := r.send(api.Request{Op: api.OpUpdate}); err != nil || r.connections.count() > 4 {
			t.Fatalf("%d connections are open, and the last got %v", r.connections.count(), err)
		}
	}
}
