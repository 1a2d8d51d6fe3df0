package protocol

import (
	"keyferry.example/keyferry/internal/transport/rpc"
)

// ProveSeal returns what a phone would get from a search for the record of a log's seal. It fails with api.NotFound
// if there is none, and with api.Unfinished while the log's auditor has not signed it. A replica of 0.4.0 lacks the call.
var ProveSeal = rpc.Method[rpc.None, Blob]{Name: "prove-seal", Foreign: true, Callers: replicas}
