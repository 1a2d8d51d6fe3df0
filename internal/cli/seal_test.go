package cli_test

import (
	"context"

	"github.com/rogpeppe/go-internal/testscript"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// strand is "strand DIR LOG": it seals a log whose auditor has died just after the command's check.
func strand(ts *testscript.TestScript, _ bool, args []string) {
	c, err := local.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	defer c.Close()
	log, successor := c.Layout().Log(args[1]), c.Layout().Successor(args[1]).ID()
	o := operator.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}
	ts.Check(o.Announce(context.Background(), log))
	ts.Check(c.Kill(log.Auditor.Name))
	_, err = o.Put(context.Background(), log.Name, protocol.Seal, []protocol.Item{protocol.RecordItem(chain.TopicSealed, log.ID(), successor[:])})
	ts.Check(err)
}
