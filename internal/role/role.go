// Package role holds what every kind of node is started with.
package role

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Env is a node's surroundings, real or simulated.
type Env struct {
	Self layout.Identity
	Host host.Host
	Disk host.Disk
	// SecondDisk, if it is not nil, is a lookup server's second folder. It may be on tmpfs, and so be empty after a reboot.
	SecondDisk host.Disk
	// CheckFolders, if it is not nil, fails while the node has a store's files outside Disk and SecondDisk, where no erasure reaches them.
	CheckFolders func() error
	// Witnessed, if it is not nil, is told the size of the latest head that a witness has synced.
	Witnessed func(kt.Size)
	// Stolen, if it is not nil, returns for how long the host has withheld the average processor of this machine since it booted.
	Stolen func() time.Duration
	// Connect, if it is not nil, starts to open the connection that Net would use for a call. It does not wait.
	Connect   func(node, method string)
	Net       rpc.Network
	Mux       *rpc.Mux
	Scheduler *admission.Scheduler
	Layout    layout.Source
	Revision  func() uint64 // of the deployment that Layout is from
	Logger    *slog.Logger
	Metrics   prometheus.Registerer // may be nil
	TokenKeys *tokenkey.Latest      // may be nil
}

// Peers returns a new record of other nodes' speeds, which prefers those of the node's own region.
func (e *Env) Peers() rpc.Peers {
	return rpc.Peers{Host: e.Host, Distant: e.Layout.DistantFrom(e.Self.Name)}
}

// Log returns the present layout of the node's own log.
func (e *Env) Log() *layout.Log { return e.Layout().Log(e.Self.Log) }
