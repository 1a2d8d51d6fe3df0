package local_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestCertificateDoesNotStandInForAToken(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Witnesses: 1})
	log := r.Layout().Logs[0]
	update := api.Request{Op: api.OpUpdate, Body: []byte("\x00\x03bea\x00\x01\x00\x00\x00\x04\x00key")}
	search := api.Request{Op: api.OpSearch, Body: []byte("\x00\x05alice\x00")}
	for node, requests := range map[string][]api.Request{log.Witnesses[0].Name: {update, search}, log.Sequencers[0].Name: {update}} {
		nodeDir, err := deploy.Open(deploy.NodeFolder(r.Dir, node))
		r.must(err)
		t.Cleanup(nodeDir.Close)
		for _, request := range requests {
			_, err := protocol.Ask.Call(t.Context(), nodeDir.Net(), log.Replicas()[0].Name, &protocol.Question{Request: request}, time.Minute)
			if !api.Is(err, api.Forbidden) {
				t.Errorf("%s asked for %s and got %v", node, request.Op, err)
			}
		}
	}
}
