package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

// ProveEnding returns a replica's proof of its log's seal, or of its successor record. It is for a viewer, which may not Ask.
var ProveEnding = rpc.Method[chain.Topic, Answer]{Name: "prove-ending", Callers: []layout.Role{layout.Viewer}}
